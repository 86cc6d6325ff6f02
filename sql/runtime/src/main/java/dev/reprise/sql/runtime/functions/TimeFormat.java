package dev.reprise.sql.runtime.functions;

import dev.reprise.api.Replayable;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A compiled pattern of {@link DateTimeFormatter}. Names of months and days are in English. */
@Replayable("what it remembers only saves work")
public final class TimeFormat {
  private final DateTimeFormatter formatter;

  /** The pattern gives the same text all through each period of so many microseconds. */
  private final long period;

  private long lastStart;
  private @Nullable String last;

  private TimeFormat(String pattern) {
    formatter = DateTimeFormatter.ofPattern(pattern, Locale.US);
    period = pattern.chars().mapToLong(TimeFormat::periodOf).min().orElse(1);
  }

  private static long periodOf(int letter) {
    return switch (letter) {
      case 'S', 'n', 'N', 'A' -> 1;
      case 's' -> Micros.SECOND;
      case 'm', 'B', 'H', 'h', 'K', 'k', 'a' -> Micros.MINUTE;
      default -> Micros.DAY;
    };
  }

  /** One task owns each instance. */
  public static TimeFormat of(String pattern) {
    return new TimeFormat(pattern);
  }

  String format(long timestamp) {
    if (last == null || Long.compareUnsigned(timestamp - lastStart, period) >= 0) {
      last = formatter.format(Micros.toDateTime(timestamp));
      lastStart = timestamp - Math.floorMod(timestamp, period);
    }
    return last;
  }

  /** Fields that the pattern lacks are those of the first moment of 1970. */
  long parse(String text) {
    TemporalAccessor fields = formatter.parse(text);
    return Micros.of(
        LocalDateTime.of(
            field(fields, ChronoField.YEAR, 1970),
            field(fields, ChronoField.MONTH_OF_YEAR, 1),
            field(fields, ChronoField.DAY_OF_MONTH, 1),
            field(fields, ChronoField.HOUR_OF_DAY, 0),
            field(fields, ChronoField.MINUTE_OF_HOUR, 0),
            field(fields, ChronoField.SECOND_OF_MINUTE, 0),
            field(fields, ChronoField.NANO_OF_SECOND, 0)));
  }

  private static int field(TemporalAccessor fields, ChronoField field, int otherwise) {
    return fields.isSupported(field) ? fields.get(field) : otherwise;
  }
}
