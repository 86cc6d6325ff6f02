package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Replayable;
import dev.reprise.sql.runtime.functions.Micros;
import java.time.LocalDateTime;

/**
 * Reads timestamps as Flink's JSON and CSV have them. Most are in the same hour as the one before,
 * so it remembers that hour. One task owns each instance.
 */
@Replayable("what it remembers only saves work")
public final class TimestampReader {
  private static final String SHAPE = "0000-00-00 00:00:00.000000000";
  private static final int HOUR_END = SHAPE.indexOf(':');
  private static final int MINUTE_END = SHAPE.lastIndexOf(':');
  private static final int SECOND_END = SHAPE.indexOf('.');

  /** The microseconds that a digit in each place is worth, from the end of the hour on. */
  private static final int[] WORTH = {
    0,
    600_000_000,
    60_000_000,
    0,
    10_000_000,
    1_000_000,
    0,
    100_000,
    10_000,
    1000,
    100,
    10,
    1,
    0,
    0,
    0
  };

  private static final byte[] LOWEST = SHAPE.substring(HOUR_END).getBytes(UTF_8);
  private static final byte[] HIGHEST = ":59:59.999999999".getBytes(UTF_8);

  private String last = "1970-01-01 00:00";
  private int lastLength = MINUTE_END;
  private long lastHour;
  private long lastMicros;

  /**
   * Reads {@code 2027-01-31 03:00:00.25}, with a space or a T. Digits past the sixth are dropped.
   */
  public long timestamp(String text) {
    return read(text, text.length(), "");
  }

  /** Reads a timestamp that ends in Z. */
  public long instant(String text) {
    return read(text, text.endsWith("Z") ? text.length() - 1 : 0, "Z");
  }

  @SuppressWarnings("ReferenceEquality") // A record's event time is asked for twice.
  private long read(String text, int length, String ending) {
    if (text == last && length == lastLength) {
      return lastMicros;
    } else if (length > SHAPE.length() || (length < SECOND_END && length != MINUTE_END)) {
      throw refusal(text, ending);
    }
    long hour = text.regionMatches(0, last, 0, HOUR_END) ? lastHour : hour(text, ending);
    long micros = hour;
    for (int i = 0; i < length - HOUR_END; i++) {
      char found = text.charAt(HOUR_END + i);
      if (found < LOWEST[i] || found > HIGHEST[i]) {
        throw refusal(text, ending);
      }
      micros += (long) (found - '0') * WORTH[i];
    }
    last = text;
    lastLength = length;
    lastHour = hour;
    lastMicros = micros;
    return micros;
  }

  private static long hour(String text, String ending) {
    for (int i = 0; i < HOUR_END; i++) {
      char found = text.charAt(i);
      char wanted = SHAPE.charAt(i);
      if (wanted == '0'
          ? (found < '0' || found > '9')
          : (found != wanted && (wanted != ' ' || found != 'T'))) {
        throw refusal(text, ending);
      }
    }
    return Micros.of(
        LocalDateTime.of(
            pair(text, 0) * 100 + pair(text, 2), pair(text, 5), pair(text, 8), pair(text, 11), 0));
  }

  private static int pair(String text, int at) {
    return (text.charAt(at) - '0') * 10 + text.charAt(at + 1) - '0';
  }

  private static IllegalArgumentException refusal(String text, String ending) {
    return new IllegalArgumentException(
        "'" + text + "' is not a timestamp such as 2027-01-31 03:00:00.25" + ending);
  }
}
