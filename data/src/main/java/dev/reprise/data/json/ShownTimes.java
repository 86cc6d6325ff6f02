package dev.reprise.data.json;

import dev.reprise.api.internal.ShownAs;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Prints and reads the numbers that are {@link ShownAs} times. */
final class ShownTimes {
  private ShownTimes() {}

  /** As JSON. A number that is no time of day stays a number. */
  static String print(ShownAs.Time kind, long number) {
    if (kind == ShownAs.Time.TIME && (number < 0 || number >= Duration.ofDays(1).toMillis())) {
      return Long.toString(number);
    }
    String text = Instant.EPOCH.plus(number, unit(kind)).toString().replace('T', ' ');
    return '"'
        + switch (kind) {
          case DATE -> text.substring(0, text.indexOf(' '));
          case TIME -> text.substring(text.indexOf(' ') + 1, text.length() - 1);
          case TIMESTAMP -> text.substring(0, text.length() - 1);
          case TIMESTAMP_LTZ -> text;
        }
        + '"';
  }

  static long parse(ShownAs.Time kind, String text) {
    String instant =
        switch (kind) {
          case DATE -> text + " 00:00:00Z";
          case TIME -> "1970-01-01 " + text + "Z";
          case TIMESTAMP -> text + "Z";
          case TIMESTAMP_LTZ -> text;
        };
    return Duration.between(
            Instant.EPOCH, Instant.parse(instant.replace(' ', 'T')).truncatedTo(unit(kind)))
        .dividedBy(unit(kind).getDuration());
  }

  private static ChronoUnit unit(ShownAs.Time kind) {
    return switch (kind) {
      case DATE -> ChronoUnit.DAYS;
      case TIME -> ChronoUnit.MILLIS;
      case TIMESTAMP, TIMESTAMP_LTZ -> ChronoUnit.MICROS;
    };
  }
}
