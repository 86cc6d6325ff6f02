package dev.reprise.replay;

import java.time.Clock;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads times as people type them. */
public final class Moments {
  private static final Pattern AGO = Pattern.compile("(\\d{1,6}) ?([smhd]) ago");
  private static final Pattern CLOCK =
      Pattern.compile(
          "(?:(\\d{4}-\\d\\d-\\d\\d)[T ])?(\\d\\d?)(:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?) ?(\\S+)?");

  private Moments() {}

  /**
   * Reads {@code now}, {@code 20m ago}, or a time of day with an optional date before it and an
   * optional zone after it. Without a date it is the last such time; without a zone, the clock's.
   */
  public static Instant parse(String typed, Clock clock) {
    String text = typed.strip();
    if (text.equals("now")) {
      return clock.instant();
    }
    Matcher ago = AGO.matcher(text);
    if (ago.matches()) {
      String unit = ago.group(2);
      return clock
          .instant()
          .minus(Duration.parse((unit.equals("d") ? "P" : "PT") + ago.group(1) + unit));
    }
    Matcher parts = CLOCK.matcher(text);
    if (!parts.matches()) {
      throw notATime(typed);
    }
    try {
      ZoneId zone = parts.group(4) == null ? clock.getZone() : ZoneId.of(parts.group(4));
      String time = (parts.group(2).length() == 1 ? "0" : "") + parts.group(2) + parts.group(3);
      if (parts.group(1) != null) {
        return LocalDateTime.parse(parts.group(1) + "T" + time).atZone(zone).toInstant();
      }
      ZonedDateTime now = clock.instant().atZone(zone);
      ZonedDateTime today = now.with(LocalTime.parse(time));
      return (today.isAfter(now) ? today.minusDays(1) : today).toInstant();
    } catch (DateTimeException e) {
      throw notATime(typed);
    }
  }

  private static IllegalArgumentException notATime(String typed) {
    return new IllegalArgumentException(
        "'%s' is not a time; try 03:00, '03:00 Europe/London', '20m ago' or 2027-01-05T03:00:00Z"
            .formatted(typed));
  }
}
