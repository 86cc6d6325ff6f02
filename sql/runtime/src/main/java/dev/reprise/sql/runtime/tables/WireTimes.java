package dev.reprise.sql.runtime.tables;

import dev.reprise.sql.runtime.functions.Micros;
import dev.reprise.sql.runtime.functions.TimeText;

/** Times as Flink's JSON and CSV write them. */
public final class WireTimes {
  private static final int DATE_LENGTH = "0000-00-00".length();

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

  /** Gives a date's month and day two digits each, which in CSV they need not have. */
  public static String padded(String date) {
    return date.length() >= DATE_LENGTH ? date : date.replaceAll("-(?=\\d\\b)", "-0");
  }

  public static String writeTime(int millis) {
    return writeTimestamp(millis * Micros.MILLI, ' ').substring(DATE_LENGTH + 1);
  }
}
