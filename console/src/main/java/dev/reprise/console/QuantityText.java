package dev.reprise.console;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Setbacks;
import java.text.NumberFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Quantities, as the console and status show them. */
public final class QuantityText {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private QuantityText() {}

  public static String time(long millis) {
    return TIME.format(Instant.ofEpochMilli(millis));
  }

  public static String watermark(long millis) {
    return millis == Long.MIN_VALUE
        ? "none yet"
        : millis == Long.MAX_VALUE ? "ended" : time(millis);
  }

  public static String length(long millis) {
    Duration length = Duration.ofMillis(millis);
    return length.toDays() > 1
        ? length.toDays() + " d"
        : length.toHours() > 1
            ? length.toHours() + " h"
            : length.toMinutes() > 1 ? length.toMinutes() + " min" : length.toSeconds() + " s";
  }

  /** What follows the word "behind". */
  public static String behind(PipelineStatus.Behind behind) {
    Long by = behind.byMillis();
    Long catchUp = behind.catchUpMillis();
    if (by != null && behind.watermarkStands()) {
      return "since %s, by up to %s: its watermark stands, so nothing shows if it is catching up"
          .formatted(time(behind.sinceMillis()), length(by));
    }
    return "since "
        + time(behind.sinceMillis())
        + (by == null ? "" : ", by " + length(by) + ", ")
        + (by == null
            ? ""
            : catchUp == null ? "and not catching up" : "catching up in about " + length(catchUp));
  }

  /** Likewise, for a spell that has ended. */
  public static String behind(Setbacks.Spell spell) {
    return "from %s for %s%s"
        .formatted(
            time(spell.fromMillis()),
            length(spell.toMillis() - spell.fromMillis()),
            spell.worstMillis() == 0 ? "" : ", by up to " + length(spell.worstMillis()));
  }

  public static String rate(double perSecond) {
    var format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
    format.setMaximumFractionDigits(1);
    return format.format(perSecond) + "/s";
  }

  public static String percent(double share) {
    return Math.round(share * 100) + "%";
  }

  public static String busiest(OperatorGauge gauge) {
    return "busiest task %s at %s".formatted(gauge.busiestTask(), percent(gauge.busiest()));
  }

  static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /** For a text that stands whole elsewhere. */
  public static String shortened(String text) {
    return text.replaceFirst("(?s)^(.{200}).{4,}", "$1...");
  }
}
