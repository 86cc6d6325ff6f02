package dev.reprise.data.codec;

import static dev.reprise.data.codec.RandomClasses.describe;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.RowPacker;
import dev.reprise.data.batch.RowWriter;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.types.RulesInForce;
import dev.reprise.types.StandIn;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With or without a stand-in between, a value has the same bytes, copies and errors. */
class OwnFormTest {
  private int stored;
  private int refused;
  private int straight;

  @Test
  @SuppressWarnings("unchecked")
  void randomClassesBehaveAsTheirStandInsDo(@TempDir Path folder) throws Exception {
    var classes = new RandomClasses(Long.getLong("fuzz.seed", 1), 80, folder);
    try {
      for (Class<?> type : classes.types) {
        StandIn standIn = StandIn.of(type);
        for (int i = 0; standIn != null && i < 60; i++) {
          classes.hostile = i % 2 == 0;
          RulesInForce.enter(i % 10 < 8);
          compare((Class<Object>) type, standIn, classes.value(type));
        }
      }
    } finally {
      RulesInForce.leave();
    }
    assertThat(stored).isGreaterThan(1000);
    assertThat(refused).isGreaterThan(100);
    assertThat(straight).isGreaterThan(500);
  }

  private void compare(Class<Object> type, StandIn standIn, Object value) {
    String before = describe(value);
    Codec<Object> codec = Codecs.of(type);
    Codec<Object> model = Codecs.byStandIn(standIn);
    String expected = outcome(() -> bytes(model, value));
    assertThat(outcome(() -> bytes(codec, value))).as(before).isEqualTo(expected);
    assertThat(outcome(() -> describe(StandIn.copier(type).apply(value))))
        .as(before)
        .isEqualTo(
            outcome(
                () -> describe(StandIn.isMutable(type) ? standIn.copyByStandIn(value) : value)));
    if (expected.contains("Exception") || expected.contains("WouldChange")) {
      refused++;
      assertThat(outcome(() -> describe(throughRows(type, value)))).isEqualTo(expected);
      return;
    }
    stored++;
    byte[] bytes = HexFormat.of().parseHex(expected);
    String decoded = outcome(() -> describe(model.read(new ByteReader(bytes))));
    assertThat(outcome(() -> describe(codec.read(new ByteReader(bytes))))).isEqualTo(decoded);
    assertThat(outcome(() -> describe(throughRows(type, value)))).isEqualTo(decoded);
    assertThat(outcome(() -> bytes(codec, codec.read(new ByteReader(bytes)))))
        .isEqualTo(outcome(() -> bytes(model, model.read(new ByteReader(bytes)))));
    assertThat(describe(value)).isEqualTo(before);

    // The codec would hide it if its generated code always gave up.
    var form = standIn.ownForm();
    if (form != null) {
      var out = new ByteWriter();
      Supplier<String> alone =
          () -> {
            RecordCodec.ofOwn(standIn.type(), form).write(value, out, 1);
            return HexFormat.of().formatHex(out.toArray());
          };
      straight += outcome(alone).equals(expected) ? 1 : 0;
    }
  }

  private static Object throughRows(Class<Object> type, Object value) {
    RowCodec<Object> codec = RowCodec.of(type, String.class);
    var key = new ByteWriter();
    Scalars.writeString("key", key);
    var written = new RowWriter(codec);
    for (int row = 0; row < 2; row++) {
      written.begin(row, key);
      codec.write(value, "key", written);
      written.end(1 << 20);
    }
    Bytes packed = new RowPacker().pack(written);
    var rows = new Rows();
    rows.load(packed, codec);
    rows.moveTo(1);
    return codec.read(rows);
  }

  private static String bytes(Codec<Object> codec, Object value) {
    var out = new ByteWriter(0);
    codec.write(value, out);
    return HexFormat.of().formatHex(out.toArray());
  }

  private static String outcome(Supplier<String> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      return e.toString();
    }
  }
}
