package dev.reprise.replay;

import java.time.Clock;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads times as people type them. */
public final class TimeParser {
  private static final Pattern AMOUNT =
      Pattern.compile(
          "(\\d{1,6}) ?(s(?:ec(?:ond)?s?)?|m(?:in(?:ute)?s?)?|h(?:(?:ou)?rs?)?|d(?:ays?)?) ?");
  private static final Pattern AGO = Pattern.compile("(?:" + AMOUNT.pattern() + "){1,4}ago");
  private static final Pattern CLOCK =
      Pattern.compile(
          "(?:(?<day>\\d{4}-\\d\\d-\\d\\d|today|yesterday)[T ])?(?<hour>\\d\\d?)(?=:\\d| ?[ap]m\\b)"
              + "(?<rest>:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?)?(?: ?(?<half>[ap])m\\b)? ?(?<zone>\\S+)?",
          Pattern.CASE_INSENSITIVE);

  /** In hours from UTC. Those with several meanings, such as CST and IST, are left out. */
  private static final Map<String, Integer> ABBREVIATIONS =
      Map.ofEntries(
          Map.entry("Z", 0),
          Map.entry("UTC", 0),
          Map.entry("GMT", 0),
          Map.entry("CET", 1),
          Map.entry("CEST", 2),
          Map.entry("EET", 2),
          Map.entry("EEST", 3),
          Map.entry("JST", 9),
          Map.entry("EST", -5),
          Map.entry("EDT", -4),
          Map.entry("MST", -7),
          Map.entry("MDT", -6),
          Map.entry("PST", -8),
          Map.entry("PDT", -7));

  /** People round times up, and their clocks differ, so one that is this far ahead is today's. */
  private static final Duration SLACK = Duration.ofMinutes(10);

  private TimeParser() {}

  /**
   * Reads {@code now}, {@code 1h 20m ago}, or a time of day with an optional day before it and an
   * optional zone after it. Without a day it is the last such time up to ten minutes from now;
   * without a zone, the clock's.
   */
  public static Instant parse(String typed, Clock clock) {
    String text = typed.strip();
    if (text.equals("now")) {
      return clock.instant();
    }
    if (AGO.matcher(text).matches()) {
      return clock
          .instant()
          .minus(
              AMOUNT
                  .matcher(text)
                  .results()
                  .map(it ->
                      Duration.parse(
                          (it.group(2).startsWith("d") ? "P" : "PT")
                              + it.group(1)
                              + it.group(2).charAt(0)))
                  .reduce(Duration.ZERO, Duration::plus));
    }
    Matcher parts = CLOCK.matcher(text);
    if (!parts.matches()) {
      throw notATime(typed);
    }
    try {
      ZonedDateTime now =
          clock
              .instant()
              .atZone(parts.group("zone") == null ? clock.getZone() : zone(parts.group("zone")));
      LocalTime time = timeOfDay(parts);
      LocalDate today = now.toLocalDate();
      ZonedDateTime latest = now.plus(SLACK);
      LocalDate day =
          switch (Objects.toString(parts.group("day"), "").toLowerCase(Locale.ROOT)) {
            case "" -> latest.toLocalDate().minusDays(latest.with(time).isAfter(latest) ? 1 : 0);
            case "today" -> today;
            case "yesterday" -> today.minusDays(1);
            case String date -> LocalDate.parse(date);
          };
      return day.atTime(time).atZone(now.getZone()).toInstant();
    } catch (DateTimeException e) {
      throw notATime(typed);
    }
  }

  private static ZoneId zone(String name) {
    Integer hours = ABBREVIATIONS.get(name.toUpperCase(Locale.ROOT));
    return hours == null ? ZoneId.of(name) : ZoneOffset.ofHours(hours);
  }

  private static LocalTime timeOfDay(Matcher parts) {
    int hour = Integer.parseInt(parts.group("hour"));
    if (parts.group("half") != null) {
      hour =
          ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
              + (parts.group("half").equalsIgnoreCase("p") ? 12 : 0);
    }
    return LocalTime.parse("00" + Objects.toString(parts.group("rest"), ":00")).withHour(hour);
  }

  private static IllegalArgumentException notATime(String typed) {
    return new IllegalArgumentException(
        "'%s' is not a time; try 03:00, '03:00 Europe/London', '20m ago' or 2027-01-05T03:00:00Z"
            .formatted(typed));
  }
}
