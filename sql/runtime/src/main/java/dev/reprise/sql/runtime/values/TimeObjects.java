package dev.reprise.sql.runtime.values;

import dev.reprise.sql.runtime.functions.Micros;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;

/** Converts between SQL's times, which are numbers, and the classes of java.time. */
public final class TimeObjects {
  private static final long NANOS_A_MILLI = 1_000_000;

  private TimeObjects() {}

  public static LocalDate toLocalDate(int days) {
    return LocalDate.ofEpochDay(days);
  }

  public static LocalTime toLocalTime(int millis) {
    return LocalTime.ofNanoOfDay(millis * NANOS_A_MILLI);
  }

  public static LocalDateTime toLocalDateTime(long micros) {
    return Micros.toDateTime(micros);
  }

  public static Instant toInstant(long micros) {
    return Micros.toDateTime(micros).toInstant(ZoneOffset.UTC);
  }

  public static int from(LocalDate date) {
    return Math.toIntExact(date.toEpochDay());
  }

  public static int from(LocalTime time) {
    return (int) (time.toNanoOfDay() / NANOS_A_MILLI);
  }

  public static long from(LocalDateTime timestamp) {
    return Micros.of(timestamp);
  }

  public static long from(Instant instant) {
    return Micros.of(LocalDateTime.ofInstant(instant, ZoneOffset.UTC));
  }
}
