package dev.reprise.sql.runtime.functions;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;

/** Timestamps, which are microseconds since 1970 began: in UTC for TIMESTAMP_LTZ, else locally. */
public final class Micros {
  public static final long MILLI = 1000;
  public static final long SECOND = 1000 * MILLI;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final List<Integer> TICKS = List.of(1_000_000, 100_000, 10_000, 1000, 100, 10, 1);

  private Micros() {}

  public static long of(LocalDateTime time) {
    return Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), SECOND)
        + time.get(ChronoField.MICRO_OF_SECOND);
  }

  public static LocalDateTime toDateTime(long micros) {
    return LocalDateTime.ofEpochSecond(
        Math.floorDiv(micros, SECOND), (int) Math.floorMod(micros, SECOND) * 1000, ZoneOffset.UTC);
  }

  public static long toMillis(long micros) {
    return Math.floorDiv(micros, MILLI);
  }

  /** Drops the digits of a second that a type with this precision lacks. */
  public static long truncate(long micros, int precision) {
    return micros - Math.floorMod(micros, tick(precision));
  }

  /** The microseconds in the last digit of a type with this precision. */
  static long tick(int precision) {
    return TICKS.get(Math.min(precision, 6));
  }
}
