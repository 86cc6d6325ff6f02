package dev.reprise.sql.runtime.tables;

import dev.reprise.sql.runtime.functions.Micros;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Reads timestamps as Flink's JSON and CSV have them. */
public final class TimestampReader {
  private static final String SHAPE = "0000-00-00 00:00:00.000000000";
  private static final int SECOND_END = SHAPE.indexOf('.');

  private final char beforeTime;
  private final String ending;

  private final DateTimeFormatter general;

  /**
   * Reads such as {@code 2027-01-31 03:00:00.25}.
   *
   * @param beforeTime a space or a T, though it takes either
   * @param ending a Z, for which it also takes an offset, or nothing
   */
  public TimestampReader(char beforeTime, String ending) {
    this.beforeTime = beforeTime;
    this.ending = ending;

    general =
        beforeTime == 'T' && ending.isEmpty()
            ? DateTimeFormatter.ISO_LOCAL_DATE_TIME
            : new DateTimeFormatterBuilder()
                .append(DateTimeFormatter.ISO_LOCAL_DATE)
                .appendLiteral(beforeTime)
                .append(DateTimeFormatter.ISO_LOCAL_TIME)
                .appendPattern(ending.isEmpty() ? "" : "XXXXX")
                .toFormatter(Locale.ROOT);
  }

  /** Returns microseconds. Digits past the sixth are dropped. */
  public long read(String text) {
    int length = text.length() - ending.length();
    if (length > SHAPE.length()
        || length < SECOND_END
        || !text.endsWith(ending)
        || !hasShape(text, length)) {
      return readAny(text);
    }
    int micros = 0;
    for (int i = SECOND_END + 1; i <= SECOND_END + 6; i++) {
      micros = micros * 10 + (i < length ? text.charAt(i) - '0' : 0);
    }
    try {
      int year = pair(text, 0) * 100 + pair(text, 2);
      return micros
          + Micros.of(
              LocalDateTime.of(
                  year,
                  pair(text, 5),
                  pair(text, 8),
                  pair(text, 11),
                  pair(text, 14),
                  pair(text, 17)));
    } catch (DateTimeException _) {
      return readAny(text);
    }
  }

  private boolean hasShape(String text, int length) {
    for (int i = 0; i < length; i++) {
      char found = text.charAt(i);
      boolean fits =
          switch (SHAPE.charAt(i)) {
            case '0' -> found >= '0' && found <= '9';
            case ' ' -> found == ' ' || found == 'T';
            default -> found == SHAPE.charAt(i);
          };
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  private long readAny(String text) {
    try {
      String spelt = text.trim().replace(' ', beforeTime).replace('T', beforeTime);
      return Micros.of(
          ending.isEmpty()
              ? LocalDateTime.parse(spelt, general)
              : LocalDateTime.ofInstant(general.parse(spelt, Instant::from), ZoneOffset.UTC));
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
