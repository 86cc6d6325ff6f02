package dev.reprise.sql.runtime.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.sql.runtime.functions.Micros;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TimestampReaderTest {
  @Test
  void itAgreesWithTheJdkWhateverCameBefore() {
    var reader = new TimestampReader('T', "");
    var instants = new TimestampReader('T', "Z");
    var random = new Random(1);
    long micros = 0;
    for (int i = 0; i < 20_000; i++) {
      micros += random.nextLong() >> random.nextInt(16, 64);
      char[] chars =
          WireTimes.writeTimestamp(micros, random.nextBoolean() ? ' ' : 'T').toCharArray();
      assertThat(instants.read(new String(chars) + "Z")).isEqualTo(micros);
      chars[random.nextInt(chars.length)] = "01369:-.x".charAt(random.nextInt(9));
      String damaged = new String(chars);
      Long expected = orNull(() -> Micros.of(LocalDateTime.parse(damaged.replace(' ', 'T'))));
      assertThat(orNull(() -> reader.read(damaged))).as(damaged).isEqualTo(expected);
      assertThat(orNull(() -> reader.read(damaged))).as(damaged).isEqualTo(expected);
    }
  }

  private static Long orNull(Supplier<Long> reading) {
    try {
      return reading.get();
    } catch (IllegalArgumentException | DateTimeException _) {
      return null;
    }
  }

  @Test
  void anInstantMayHaveAnyOffset() {
    var reader = new TimestampReader(' ', "Z");
    assertThat(reader.read("1970-01-01T02:00:00.5+02:00")).isEqualTo(500_000);
  }
}
