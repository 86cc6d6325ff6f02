package dev.reprise.data.json;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.internal.ShownAs;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShownTimesTest {
  record Times(
      @ShownAs(ShownAs.Time.DATE) int day,
      @ShownAs(ShownAs.Time.TIME) int time,
      @ShownAs(ShownAs.Time.TIMESTAMP) @Nullable Long local,
      List<@ShownAs(ShownAs.Time.TIMESTAMP_LTZ) Long> instants) {}

  record Key(@Nullable String shop) {}

  private static final Codec<Times> CODEC = Codecs.of(Times.class);

  @Test
  void numbersArePrintedAsTimes() {
    assertThat(print(new Times(1, 1500, -1L, List.of(1_799_057_820_000_000L))))
        .isEqualTo(
            """
            {"day":"1970-01-02","time":"00:00:01.500","local":"1969-12-31 23:59:59.999999","instants":["2027-01-04 10:17:00Z"]}\
            """);
  }

  @Test
  void anyNumberIsReadBackAsItWas() {
    var random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      var times =
          new Times(
              random.nextInt() >> i,
              random.nextInt() >> i,
              random.nextLong() >> i,
              List.of(Long.MIN_VALUE, Long.MAX_VALUE));
      assertThat(CODEC.read(new ByteReader(SchemaJson.encode(CODEC.schema(), print(times)))))
          .isEqualTo(times);
    }
  }

  @Test
  void aRecordOfOneFieldMayBeTypedAsThatField() {
    Codec<Key> codec = Codecs.of(Key.class);
    assertThat(codec.read(new ByteReader(SchemaJson.encode(codec.schema(), "york"))))
        .isEqualTo(new Key("york"));
  }

  private static String print(Times times) {
    var bytes = new ByteWriter();
    CODEC.write(times, bytes);
    return SchemaJson.print(CODEC.schema(), new ByteReader(bytes.toArray()));
  }
}
