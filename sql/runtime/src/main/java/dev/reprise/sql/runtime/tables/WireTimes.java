package dev.reprise.sql.runtime.tables;

import dev.reprise.sql.runtime.functions.Micros;
import dev.reprise.sql.runtime.functions.TimeText;
import dev.reprise.sql.runtime.values.TimeObjects;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times as Flink's JSON and CSV write them. */
public final class WireTimes {
  private static final int DATE_LENGTH = "0000-00-00".length();

  private static final Pattern CSV_DATE = Pattern.compile("(\\d{4})-(\\d\\d?)-(\\d\\d?)");

  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.ROOT);

  private WireTimes() {}

  /** The fraction has no zeros at its end, and is left out if it is zero. */
  public static String writeTimestamp(long micros, char beforeTime) {
    String text = TimeText.ofTimestamp(micros, 6);
    int end = text.length();
    while (text.charAt(end - 1) == '0') {
      end--;
    }
    return text.substring(0, text.charAt(end - 1) == '.' ? end - 1 : end).replace(' ', beforeTime);
  }

  /** Milliseconds of a day, as JSON has them. */
  public static int readTime(String text) {
    return TimeObjects.from(LocalTime.parse(text.trim(), TIME));
  }

  /** In CSV, a month or a day may have one digit, and days past a month's end run into the next. */
  public static int readCsvDate(String text) {
    Matcher date = CSV_DATE.matcher(text.trim());
    if (!date.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a date such as 2027-01-31");
    }
    return TimeObjects.from(
            LocalDate.of(Integer.parseInt(date.group(1)), Integer.parseInt(date.group(2)), 1))
        + ChronoField.DAY_OF_MONTH.checkValidIntValue(Integer.parseInt(date.group(3)))
        - 1;
  }

  public static String writeTime(int millis) {
    return writeTimestamp(millis * Micros.MILLI, ' ').substring(DATE_LENGTH + 1);
  }

  /** A timestamp in ISO 8601, less the Z that says that it is in UTC. */
  public static String withoutZ(String text) {
    return text.endsWith("Z") ? text.substring(0, text.length() - 1) : text;
  }
}
