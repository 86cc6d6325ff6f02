package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteWriter;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the commonest spelling of a time, many times faster than the JDK's formatters.
 */
final class UsualTimes {
  private static final String SHAPE = "0000-00-00T00:00:00.000000000";
  private static final int DATE_END = SHAPE.indexOf('T');
  private static final int SECOND_END = SHAPE.indexOf('.');

  private UsualTimes() {}

  /** Null if the text is spelt in another way, or is no date. */
  static @Nullable LocalDate parseDate(String text) {
    return text.length() == DATE_END && hasShape(text, DATE_END) ? date(text) : null;
  }

  /** The same for the time in the text's first {@code length} characters. */
  static @Nullable LocalDateTime parse(String text, int length) {
    if (length < SECOND_END
        || length == SECOND_END + 1
        || length > SHAPE.length()
        || !hasShape(text, length)) {
      return null;
    }
    LocalDate date = date(text);
    int hour = number(text, 11, 13);
    int minute = number(text, 14, 16);
    int second = number(text, 17, SECOND_END);
    long nanos = number(text, SECOND_END + 1, length) * JsonOutput.POWERS[SHAPE.length() - length];
    return date == null || hour > 23 || minute > 59 || second > 59
        ? null
        : date.atTime(hour, minute, second, (int) nanos);
  }

  private static boolean hasShape(String text, int length) {
    for (int i = 0; i < length; i++) {
      char found = text.charAt(i);
      if (SHAPE.charAt(i) == '0' ? (found < '0' || found > '9') : found != SHAPE.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable LocalDate date(String text) {
    try {
      return LocalDate.of(number(text, 0, 4), number(text, 5, 7), number(text, 8, DATE_END));
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static int number(String text, int from, int to) {
    int number = 0;
    for (int i = from; i < to; i++) {
      number = number * 10 + (text.charAt(i) - '0');
    }
    return number;
  }

  /** Writes it in quotes, with no zeros at the end of its fraction. */
  static void write(LocalDateTime time, ByteWriter out) {
    long seconds = time.toEpochSecond(ZoneOffset.UTC);
    if (!JsonOutput.hasUsualYear(seconds)) {
      JsonOutput.writeString(ScalarText.print(time), out);
      return;
    }
    byte[] to = out.reserve(2 * SHAPE.length());
    int nanos = time.get(ChronoField.NANO_OF_SECOND);
    int end = JsonOutput.putInstant(seconds, nanos, to, out.size()) - "Z\"".length();
    while (nanos > 0 && to[end - 1] == '0') {
      end--;
    }
    out.size(end);
    out.writeByte('"');
  }
}
