package dev.reprise.sql.runtime.tables;

import dev.reprise.sql.runtime.functions.Micros;
import dev.reprise.sql.runtime.functions.TimeText;
import java.time.LocalDate;
import java.time.LocalTime;

/** Times as Flink's JSON and CSV write them. */
public final class WireTimes {
  private static final String SHAPE = "0000-00-00 00:00:00.000000000";
  private static final int WHOLE_SECONDS = SHAPE.indexOf('.');

  private WireTimes() {}

  /**
   * Reads {@code 2027-01-31 03:00:00.25}, with a space or a T. Digits past the sixth are dropped.
   */
  public static long readTimestamp(String text) {
    return read(text, text.length(), "TIMESTAMP, such as 2027-01-31 03:00:00.25");
  }

  /** Reads a timestamp that ends in Z. */
  public static long readInstant(String text) {
    return read(
        text,
        text.endsWith("Z") ? text.length() - 1 : 0,
        "TIMESTAMP_LTZ, such as 2027-01-31 03:00:00.25Z");
  }

  private static long read(String text, int length, String expected) {
    boolean fits =
        length <= SHAPE.length() && (length >= WHOLE_SECONDS || length == WHOLE_SECONDS - 3);
    for (int i = 0; fits && i < length; i++) {
      char found = text.charAt(i);
      char wanted = SHAPE.charAt(i);
      fits =
          wanted == '0'
              ? found >= '0' && found <= '9'
              : found == wanted || (wanted == ' ' && found == 'T');
    }
    if (!fits) {
      throw new IllegalArgumentException("'" + text + "' is not a " + expected);
    }
    return LocalDate.of(
                    digits(text, 0, 4, length),
                    digits(text, 5, 7, length),
                    digits(text, 8, 10, length))
                .toEpochDay()
            * Micros.DAY
        + LocalTime.of(
                    digits(text, 11, 13, length),
                    digits(text, 14, 16, length),
                    digits(text, 17, 19, length))
                .toSecondOfDay()
            * Micros.SECOND
        + digits(text, 20, 26, length);
  }

  /** Places from {@code length} on count as zeros. */
  private static int digits(String text, int from, int to, int length) {
    int number = 0;
    for (int i = from; i < to; i++) {
      number = number * 10 + (i < length ? text.charAt(i) - '0' : 0);
    }
    return number;
  }

  /** The fraction has no zeros at its end, and is left out if it is zero. */
  public static String writeTimestamp(long micros, char beforeTime) {
    String text = TimeText.ofTimestamp(micros, 6);
    int end = text.length();
    while (text.charAt(end - 1) == '0') {
      end--;
    }
    return text.substring(0, text.charAt(end - 1) == '.' ? end - 1 : end).replace(' ', beforeTime);
  }

  /** Gives a date's month and day two digits each, which in CSV they need not have. */
  public static String padded(String date) {
    return date.length() >= SHAPE.indexOf(' ') ? date : date.replaceAll("-(?=\\d\\b)", "-0");
  }

  public static String writeTime(int millis) {
    return writeTimestamp(millis * Micros.MILLI, ' ').substring(SHAPE.indexOf(' ') + 1);
  }
}
