package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/** The parts of dates and times, and arithmetic on them. */
public final class TimeFunctions {
  private static final long FIRST = Micros.of(LocalDateTime.of(0, 1, 1, 0, 0));
  private static final long END = Micros.of(LocalDateTime.of(10_000, 1, 1, 0, 0));

  private TimeFunctions() {}

  @SqlFunction("CAST(TIMESTAMP) DATE")
  public static int toDate(long timestamp) {
    return (int) Math.floorDiv(timestamp, Micros.DAY);
  }

  @SqlFunction("CAST(TIMESTAMP_LTZ) DATE")
  public static int toDate(long instant, ZoneRules zone) {
    return toDate(Zones.toLocal(instant, zone));
  }

  @SqlFunction("CAST(TIMESTAMP) TIME")
  public static int toTime(long timestamp) {
    return (int) (Math.floorMod(timestamp, Micros.DAY) / Micros.MILLI);
  }

  @SqlFunction("CAST(TIMESTAMP_LTZ) TIME")
  public static int toTime(long instant, ZoneRules zone) {
    return toTime(Zones.toLocal(instant, zone));
  }

  @SqlFunction("CAST(DATE) TIMESTAMP")
  public static long fromDate(int date) {
    return Math.multiplyExact(Micros.DAY, date);
  }

  @SqlFunction("CAST(DATE) TIMESTAMP_LTZ")
  public static long fromDate(int date, ZoneRules zone) {
    return Zones.toInstant(fromDate(date), zone);
  }

  @SqlFunction("CAST(TIME) TIMESTAMP")
  public static long fromTime(int time) {
    return time * Micros.MILLI;
  }

  @SqlFunction("CAST(TIME) TIMESTAMP_LTZ")
  public static long fromTime(int time, ZoneRules zone) {
    return Zones.toInstant(fromTime(time), zone);
  }

  @SqlFunction("TO_TIMESTAMP_LTZ(BIGINT) TIMESTAMP_LTZ")
  public static @Nullable Long fromEpoch(long millis) {
    return fromEpoch(millis, 3);
  }

  /** Null outside the years 0 to 9999. */
  @SqlFunction("TO_TIMESTAMP_LTZ(BIGINT, INT) TIMESTAMP_LTZ")
  public static @Nullable Long fromEpoch(long ticks, int precision) {
    if (precision > 6 && precision <= 9) {
      return fromEpoch(Math.floorDiv(ticks, 10), precision - 1);
    }
    long tick = epochTick(precision);
    return ticks < FIRST / tick || ticks >= END / tick ? null : ticks * tick;
  }

  @SqlFunction("TO_TIMESTAMP_LTZ(DECIMAL, INT) TIMESTAMP_LTZ")
  public static @Nullable Long fromEpoch(BigDecimal ticks, int precision) {
    return ticks.toBigInteger().bitLength() < Long.SIZE
        ? fromEpoch(ticks.longValue(), precision)
        : null;
  }

  @SqlFunction("TO_TIMESTAMP_LTZ(DOUBLE, INT) TIMESTAMP_LTZ")
  public static @Nullable Long fromEpoch(double ticks, int precision) {
    return precision > 6
        ? fromEpoch((long) Math.floor(ticks), precision)
        : fromEpoch((long) Math.floor(ticks * epochTick(precision)), 6);
  }

  @SqlFunction("EXTRACT(SYMBOL, TIMESTAMP) BIGINT")
  public static long extract(TimePart part, long timestamp) {
    return switch (part) {
      case HOUR -> Math.floorMod(timestamp, Micros.DAY) / Micros.HOUR;
      case MINUTE -> Math.floorMod(timestamp, Micros.HOUR) / Micros.MINUTE;
      case SECOND -> Math.floorMod(timestamp, Micros.MINUTE) / Micros.SECOND;
      case MILLISECOND -> Math.floorMod(timestamp, Micros.SECOND) / Micros.MILLI;
      case MICROSECOND -> Math.floorMod(timestamp, Micros.SECOND);
      case NANOSECOND -> Math.floorMod(timestamp, Micros.SECOND) * 1000;
      case EPOCH -> timestamp / Micros.SECOND;
      case MILLENNIUM -> Math.ceilDiv(day(timestamp).getYear(), 1000);
      case CENTURY -> Math.ceilDiv(day(timestamp).getYear(), 100);
      case DECADE -> day(timestamp).getYear() / 10;
      case YEAR -> day(timestamp).getYear();
      case ISOYEAR -> day(timestamp).get(IsoFields.WEEK_BASED_YEAR);
      case QUARTER -> day(timestamp).get(IsoFields.QUARTER_OF_YEAR);
      case MONTH -> day(timestamp).getMonthValue();
      case WEEK -> day(timestamp).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case DAY -> day(timestamp).getDayOfMonth();
      case DOY -> day(timestamp).getDayOfYear();
      case DOW -> day(timestamp).getDayOfWeek().plus(1).getValue();
      case ISODOW -> day(timestamp).getDayOfWeek().getValue();
    };
  }

  @SqlFunction("EXTRACT(SYMBOL, TIMESTAMP_LTZ) BIGINT")
  public static long extract(TimePart part, long instant, ZoneRules zone) {
    return extract(part, Zones.toLocal(instant, zone));
  }

  @SqlFunction("EXTRACT(SYMBOL, DATE) BIGINT")
  public static long extractFromDate(TimePart part, int date) {
    return extract(part, fromDate(date));
  }

  @SqlFunction("EXTRACT(SYMBOL, TIME) BIGINT")
  public static long extractFromTime(TimePart part, int time) {
    return extract(part, fromTime(time));
  }

  /** Weeks start on Sunday. */
  @SqlFunction("FLOOR(TIMESTAMP, SYMBOL) TIMESTAMP")
  public static long floor(long timestamp, TimePart unit) {
    int months = monthsIn(unit);
    if (months == 0) {
      long firstSunday = 3 * Micros.DAY;
      return timestamp - Math.floorMod(timestamp - firstSunday, microsIn(unit));
    }
    LocalDate day = day(timestamp);
    int firstYear = unit == TimePart.CENTURY || unit == TimePart.MILLENNIUM ? 1 : 0;
    int month = (day.getYear() - firstYear) * 12 + day.getMonthValue() - 1;
    return day.withDayOfMonth(1).minusMonths(Math.floorMod(month, months)).toEpochDay()
        * Micros.DAY;
  }

  /**
   * As in Flink, the result keeps the argument's offset even if the clocks changed between them.
   */
  @SqlFunction("FLOOR(TIMESTAMP_LTZ, SYMBOL) TIMESTAMP_LTZ")
  public static long floor(long instant, TimePart unit, ZoneRules zone) {
    long local = Zones.toLocal(instant, zone);
    return instant + floor(local, unit) - local;
  }

  @SqlFunction("FLOOR(DATE, SYMBOL) DATE")
  public static int floorDate(int date, TimePart unit) {
    return toDate(floor(fromDate(date), unit));
  }

  @SqlFunction("FLOOR(TIME, SYMBOL) TIME")
  public static int floorTime(int time, TimePart unit) {
    return toTime(floor(fromTime(time), unit));
  }

  /** As in Flink, units longer than a day ignore the time of day. */
  @SqlFunction("CEIL(TIMESTAMP, SYMBOL) TIMESTAMP")
  public static long ceil(long timestamp, TimePart unit) {
    long floor = floor(timestamp, unit);
    int months = monthsIn(unit);
    if (timestamp - floor < (months > 0 || unit == TimePart.WEEK ? Micros.DAY : Micros.MILLI)) {
      return floor;
    }
    return months > 0 ? addMonths(floor, months) : floor + microsIn(unit);
  }

  @SqlFunction("CEIL(TIMESTAMP_LTZ, SYMBOL) TIMESTAMP_LTZ")
  public static long ceil(long instant, TimePart unit, ZoneRules zone) {
    long local = Zones.toLocal(instant, zone);
    return instant + ceil(local, unit) - local;
  }

  @SqlFunction("CEIL(DATE, SYMBOL) DATE")
  public static int ceilDate(int date, TimePart unit) {
    return toDate(ceil(fromDate(date), unit));
  }

  @SqlFunction("CEIL(TIME, SYMBOL) TIME")
  public static int ceilTime(int time, TimePart unit) {
    return toTime(ceil(fromTime(time), unit));
  }

  /** A day that the resulting month lacks becomes its last. */
  public static long addMonths(long timestamp, int months) {
    return Micros.of(Micros.toDateTime(timestamp).plusMonths(months));
  }

  public static int addMonthsToDate(int date, int months) {
    return toDate(addMonths(fromDate(date), months));
  }

  /**
   * Whole months between the dates, less one if they are exactly that far apart and the second time
   * of day is earlier.
   */
  public static int monthsBetween(long from, long to) {
    LocalDate earlier = day(Math.min(from, to));
    LocalDate later = day(Math.max(from, to));
    int apart = (int) ChronoUnit.MONTHS.between(earlier.withDayOfMonth(1), later);
    int months =
        Long.signum(to - from) * (earlier.plusMonths(apart).isAfter(later) ? apart - 1 : apart);
    long reached = addMonths(from, months);
    return toDate(reached) == toDate(to) && Micros.toMillis(reached) > Micros.toMillis(to)
        ? months - 1
        : months;
  }

  private static long epochTick(int precision) {
    if (precision < 0 || precision > 6) {
      throw new IllegalArgumentException(
          "TO_TIMESTAMP_LTZ takes a precision from 0 to 9, not " + precision);
    }
    return Micros.tick(precision);
  }

  private static LocalDate day(long timestamp) {
    return LocalDate.ofEpochDay(toDate(timestamp));
  }

  private static int monthsIn(TimePart unit) {
    return switch (unit) {
      case MILLENNIUM -> 12_000;
      case CENTURY -> 1200;
      case DECADE -> 120;
      case YEAR -> 12;
      case QUARTER -> 3;
      case MONTH -> 1;
      default -> 0;
    };
  }

  private static long microsIn(TimePart unit) {
    return switch (unit) {
      case WEEK -> 7 * Micros.DAY;
      case DAY -> Micros.DAY;
      case HOUR -> Micros.HOUR;
      case MINUTE -> Micros.MINUTE;
      case SECOND -> Micros.SECOND;
      case MILLISECOND -> Micros.MILLI;
      default -> throw new IllegalArgumentException("a time can't be rounded to " + unit);
    };
  }
}
