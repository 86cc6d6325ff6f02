package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Replayable;
import dev.reprise.sql.runtime.functions.Micros;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/**
 * Reads timestamps as Flink's JSON and CSV have them. Most are in the same hour as the one before,
 * so it remembers that hour. One task owns each instance.
 */
@Replayable("what it remembers only saves work")
public final class TimestampReader {
  private static final String SHAPE = "0000-00-00 00:00:00.000000000";
  private static final int HOUR_END = SHAPE.indexOf(':');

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

  private final char beforeTime;
  private final String ending;
  private final boolean lenient;
  private final DateTimeFormatter general;
  private String last;
  private long lastHour;
  private long lastMicros;

  /**
   * Reads such as {@code 2027-01-31 03:00:00.25}.
   *
   * @param beforeTime a space or a T
   * @param ending a Z, or nothing
   * @param lenient whether to take either of a space and a T, and spaces around the text
   */
  public TimestampReader(char beforeTime, String ending, boolean lenient) {
    this.beforeTime = beforeTime;
    this.ending = ending;
    this.lenient = lenient;
    last = "1970-01-01" + beforeTime + "00:00:00" + ending;
    general =
        beforeTime == 'T' && ending.isEmpty()
            ? DateTimeFormatter.ISO_LOCAL_DATE_TIME
            : new DateTimeFormatterBuilder()
                .append(DateTimeFormatter.ISO_LOCAL_DATE)
                .appendLiteral(beforeTime)
                .append(
                    beforeTime == 'T' || lenient
                        ? DateTimeFormatter.ISO_LOCAL_TIME
                        : WireTimes.TIME)
                .appendLiteral(ending)
                .toFormatter(Locale.ROOT);
  }

  /** Returns microseconds. Digits past the sixth are dropped. */
  @SuppressWarnings("ReferenceEquality") // A record's event time is asked for twice.
  public long read(String text) {
    return text == last || readUsual(text) ? lastMicros : readAny(text);
  }

  private boolean readUsual(String text) {
    int length = text.length() - ending.length();
    if (length > SHAPE.length() || length < SECOND_END || !text.endsWith(ending)) {
      return false;
    }
    long hour = lastHour;
    if (!text.regionMatches(0, last, 0, HOUR_END)) {
      if (!startsWithHour(text)) {
        return false;
      }
      try {
        int year = pair(text, 0) * 100 + pair(text, 2);
        hour = Micros.of(LocalDateTime.of(year, pair(text, 5), pair(text, 8), pair(text, 11), 0));
      } catch (DateTimeException _) {
        return false;
      }
    }
    long micros = hour;
    for (int i = 0; i < length - HOUR_END; i++) {
      char found = text.charAt(HOUR_END + i);
      if (found < LOWEST[i] || found > HIGHEST[i]) {
        return false;
      }
      micros += (long) (found - '0') * WORTH[i];
    }
    last = text;
    lastHour = hour;
    lastMicros = micros;
    return true;
  }

  private boolean startsWithHour(String text) {
    for (int i = 0; i < HOUR_END; i++) {
      char found = text.charAt(i);
      boolean fits =
          switch (SHAPE.charAt(i)) {
            case '0' -> found >= '0' && found <= '9';
            case ' ' -> lenient ? found == ' ' || found == 'T' : found == beforeTime;
            default -> found == '-';
          };
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  private long readAny(String text) {
    try {
      return Micros.of(
          LocalDateTime.parse(
              lenient ? text.trim().replace(' ', beforeTime).replace('T', beforeTime) : text,
              general));
    } catch (DateTimeException _) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a timestamp such as 2027-01-31"
              + beforeTime
              + "03:00:00.25"
              + ending);
    }
  }

  private static int pair(String text, int at) {
    return (text.charAt(at) - '0') * 10 + text.charAt(at + 1) - '0';
  }
}
