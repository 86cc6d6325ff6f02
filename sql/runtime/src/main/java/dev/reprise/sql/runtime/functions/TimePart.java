package dev.reprise.sql.runtime.functions;

/** A unit of EXTRACT, FLOOR, CEIL or TIMESTAMPDIFF. */
public enum TimePart {
  MILLENNIUM,
  CENTURY,
  DECADE,
  YEAR,
  ISOYEAR,
  QUARTER,
  MONTH,
  WEEK,
  DAY,
  DOY,
  DOW,
  ISODOW,
  HOUR,
  MINUTE,
  SECOND,
  MILLISECOND,
  MICROSECOND,
  NANOSECOND,
  EPOCH;

  /** Whether FLOOR and CEIL take it. */
  public boolean isRoundingUnit() {
    return switch (this) {
      case ISOYEAR, DOY, DOW, ISODOW, MICROSECOND, NANOSECOND, EPOCH -> false;
      default -> true;
    };
  }
}
