package dev.reprise.console;

import java.text.NumberFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Quantities, as the console and status show them. */
public final class Words {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private Words() {}

  static String time(long millis) {
    return TIME.format(Instant.ofEpochMilli(millis));
  }

  public static String watermark(long millis) {
    return millis == Long.MIN_VALUE
        ? "none yet"
        : millis == Long.MAX_VALUE ? "ended" : time(millis);
  }

  /** How far a watermark is behind the clock, or nothing if it has no time. */
  static String lag(long watermark, long nowMillis) {
    if (watermark == Long.MIN_VALUE || watermark == Long.MAX_VALUE) {
      return "";
    }
    Duration lag = Duration.ofMillis(Math.max(0, nowMillis - watermark));
    return lag.toDays() > 1
        ? lag.toDays() + " d"
        : lag.toHours() > 1
            ? lag.toHours() + " h"
            : lag.toMinutes() > 1 ? lag.toMinutes() + " min" : lag.toSeconds() + " s";
  }

  public static String rate(double perSecond) {
    var format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
    format.setMaximumFractionDigits(1);
    return format.format(perSecond) + "/s";
  }

  public static String percent(double share) {
    return Math.round(share * 100) + "%";
  }

  static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
