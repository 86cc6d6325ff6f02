package dev.reprise.sql.runtime.functions;

import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Date;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Dates and times, to and from text. */
public final class TimeText {
  private static final String SECONDS = "yyyy-MM-dd HH:mm:ss";
  private static final TimeFormat TO_SECONDS = TimeFormat.of("uuuu-MM-dd HH:mm:ss");
  private static final Pattern DATE =
      Pattern.compile("(\\d{1,4})(?:-(\\d{1,9})(?:-(\\d{1,9}))?)?(?: .*)?");
  private static final Pattern TIME =
      Pattern.compile("(\\d{1,2})(?::(\\d{1,2})(?::(\\d{1,2})(?:\\.(\\d*))?)?)?");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(\\d{4})-(0?[1-9]|1[0-2])-(0?[1-9]|[12]\\d|3[01])(?:"
              + " (\\d{1,2}):(\\d{1,2}):(\\d{1,2})(?:\\.(\\d{0,9}))?)?");

  private TimeText() {}

  @SqlFunction("CAST(DATE) STRING")
  public static String ofDate(int date) {
    return LocalDate.ofEpochDay(date).toString();
  }

  /** Writes a TIME, with no zeros at the end of its fraction except a first digit. */
  public static String ofTime(int time, int precision) {
    String text =
        ofTimestamp(TimeFunctions.fromTime(time), precision).substring("1970-01-01 ".length());
    int end = text.length();
    while (end > "00:00:00.0".length() && text.charAt(end - 1) == '0') {
      end--;
    }
    return text.substring(0, end);
  }

  /** Writes a TIMESTAMP with exactly the digits of its type. */
  public static String ofTimestamp(long timestamp, int precision) {
    String seconds = TO_SECONDS.format(timestamp);
    String nanos = Long.toString((Micros.SECOND + Math.floorMod(timestamp, Micros.SECOND)) * 1000);
    return precision == 0 ? seconds : seconds + "." + nanos.substring(1, 1 + precision);
  }

  @SqlFunction("CAST(STRING) DATE")
  public static int castToDate(String text) {
    Integer date = toDate(text);
    if (date == null) {
      throw Casts.cannotCast(text, "DATE");
    }
    return date;
  }

  @SqlFunction("CAST(STRING) TIME")
  public static int castToTime(String text) {
    Matcher fields = TIME.matcher(text.trim());
    if (!fields.matches() || !isTimeOfDay(fields, 1)) {
      throw Casts.cannotCast(text, "TIME");
    }
    return (int) (timeOfDay(fields, 1) / Micros.MILLI);
  }

  /** A day past the end of its month, up to the 31st, is read as the last of that month. */
  @SqlFunction("CAST(STRING) TIMESTAMP")
  public static long castToTimestamp(String text) {
    Long timestamp = strictly(text);
    if (timestamp == null) {
      throw Casts.cannotCast(text, "TIMESTAMP");
    }
    return timestamp;
  }

  @SqlFunction("CAST(STRING) TIMESTAMP_LTZ")
  public static long castToInstant(String text, ZoneRules zone) {
    return Zones.toInstant(castToTimestamp(text), zone);
  }

  @SqlFunction("TO_DATE(STRING) DATE")
  public static @Nullable Integer toDate(String text) {
    Matcher fields = DATE.matcher(text.trim());
    if (!fields.matches()) {
      return null;
    }
    try {
      return (int)
          LocalDate.of(number(fields, 1, 0), number(fields, 2, 1), number(fields, 3, 1))
              .toEpochDay();
    } catch (DateTimeException e) {
      return null;
    }
  }

  @SqlFunction("TO_DATE(STRING, STRING) DATE")
  public static @Nullable Integer toDate(String text, String pattern) {
    Long millis = parseMillis(text, pattern, TimeZone.getTimeZone(ZoneOffset.UTC));
    return millis == null ? null : TimeFunctions.toDate(Math.multiplyExact(millis, Micros.MILLI));
  }

  @SqlFunction("TO_TIMESTAMP(STRING) TIMESTAMP")
  public static @Nullable Long toTimestamp(String text) {
    Long timestamp = strictly(text);
    return timestamp == null ? null : Micros.truncate(timestamp, 3);
  }

  /** As in Flink, text in SQL's own form is read even if the pattern is another. */
  @SqlFunction("TO_TIMESTAMP(STRING, STRING) TIMESTAMP")
  public static @Nullable Long toTimestamp(String text, TimeFormat format) {
    try {
      return format.parse(text);
    } catch (DateTimeException e) {
      Matcher fields = TIMESTAMP.matcher(text.trim());
      return fields.matches()
          ? (firstOfMonth(fields).toEpochDay() + number(fields, 3, 1) - 1) * Micros.DAY
              + timeOfDay(fields, 4)
          : null;
    }
  }

  @SqlFunction("DATE_FORMAT(TIMESTAMP, STRING) STRING")
  public static String format(long timestamp, TimeFormat format) {
    return format.format(timestamp);
  }

  @SqlFunction("DATE_FORMAT(TIMESTAMP_LTZ, STRING) STRING")
  public static String format(long instant, TimeFormat format, ZoneRules zone) {
    return format.format(Zones.toLocal(instant, zone));
  }

  @SqlFunction("DATE_FORMAT(STRING, STRING) STRING")
  public static @Nullable String format(String text, String pattern) {
    TimeZone utc = TimeZone.getTimeZone(ZoneOffset.UTC);
    Long millis = parseMillis(text, SECONDS, utc);
    return millis == null ? null : lenient(pattern, utc).format(millis);
  }

  @SqlFunction("FROM_UNIXTIME(BIGINT) STRING")
  public static String fromUnixTime(long seconds, ZoneRules zone, OverflowGuard overflow) {
    return fromUnixTime(seconds, SECONDS, zone, TimeZone.getTimeZone(ZoneOffset.UTC), overflow);
  }

  @SqlFunction("FROM_UNIXTIME(BIGINT, STRING) STRING")
  public static String fromUnixTime(
      long seconds, String pattern, ZoneRules zone, TimeZone named, OverflowGuard overflow) {
    long millis = overflow.multiply(seconds, 1000);
    TimeZone stored = TimeZone.getTimeZone(zone.getOffset(Instant.ofEpochMilli(millis)));
    // The JDK's zone has the names, but the stored rules decide the time.
    return lenient(pattern, named.getOffset(millis) == stored.getRawOffset() ? named : stored)
        .format(millis);
  }

  @SqlFunction("UNIX_TIMESTAMP(STRING) BIGINT")
  public static long unixTimestamp(String text, ZoneRules zone) {
    return unixTimestamp(text, SECONDS, zone);
  }

  /**
   * As in Flink, bad text gives the lowest BIGINT, and a repeated time is its second occurrence.
   */
  @SqlFunction("UNIX_TIMESTAMP(STRING, STRING) BIGINT")
  public static long unixTimestamp(String text, String pattern, ZoneRules zone) {
    Long local = parseMillis(text, pattern, TimeZone.getTimeZone(ZoneOffset.UTC));
    if (local == null) {
      return Long.MIN_VALUE;
    }
    LocalDateTime time = Micros.toDateTime(local * Micros.MILLI);
    ZoneOffsetTransition change = zone.getTransition(time);
    ZoneOffset offset =
        change != null && change.isOverlap() ? change.getOffsetAfter() : zone.getOffset(time);
    // It is read again, and not just shifted, because the text may have an offset of its own.
    return Objects.requireNonNull(parseMillis(text, pattern, TimeZone.getTimeZone(offset))) / 1000;
  }

  /** Goes by the rules of the JDK that it runs on. */
  @SqlFunction("CONVERT_TZ(STRING, STRING, STRING) STRING")
  public static @Nullable String convertZone(String text, String from, String to) {
    Long millis = parseMillis(text, SECONDS, TimeZone.getTimeZone(from));
    return millis == null ? null : lenient(SECONDS, TimeZone.getTimeZone(to)).format(millis);
  }

  private static @Nullable Long strictly(String text) {
    Matcher fields = TIMESTAMP.matcher(text);
    if (!fields.matches() || !(isTimeOfDay(fields, 4) || text.matches(".* 24:0+:0+(\\.0*)?"))) {
      return null;
    }
    LocalDate first = firstOfMonth(fields);
    int day = Math.min(number(fields, 3, 1), first.lengthOfMonth());
    return first.withDayOfMonth(day).toEpochDay() * Micros.DAY + timeOfDay(fields, 4);
  }

  private static LocalDate firstOfMonth(Matcher fields) {
    return LocalDate.of(number(fields, 1, 0), number(fields, 2, 1), 1);
  }

  private static boolean isTimeOfDay(Matcher fields, int hourGroup) {
    return number(fields, hourGroup, 0) < 24
        && number(fields, hourGroup + 1, 0) < 60
        && number(fields, hourGroup + 2, 0) < 60;
  }

  private static long timeOfDay(Matcher fields, int hourGroup) {
    String fraction = Objects.requireNonNullElse(fields.group(hourGroup + 3), "");
    return number(fields, hourGroup, 0) * Micros.HOUR
        + number(fields, hourGroup + 1, 0) * Micros.MINUTE
        + number(fields, hourGroup + 2, 0) * Micros.SECOND
        + Integer.parseInt(fraction + "000000", 0, 6, 10);
  }

  private static int number(Matcher fields, int group, int otherwise) {
    String digits = fields.group(group);
    return digits == null ? otherwise : Integer.parseInt(digits);
  }

  private static @Nullable Long parseMillis(String text, String pattern, TimeZone zone) {
    Date date = lenient(pattern, zone).parse(text, new ParsePosition(0));
    return date == null ? null : date.toInstant().toEpochMilli();
  }

  /** Several of Flink's functions are defined by this class's patterns and its lenience. */
  private static SimpleDateFormat lenient(String pattern, TimeZone zone) {
    SimpleDateFormat format = new SimpleDateFormat(pattern, Locale.US);
    format.setTimeZone(zone);
    return format;
  }
}
