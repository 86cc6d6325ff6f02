package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Functions of numbers. A result for a narrower argument is narrowed again by the caller. */
public final class MathFunctions {
  /** Rounding to more places than this, on either side of the point, is like rounding to this. */
  private static final int MAX_PLACES = 400;

  private MathFunctions() {}

  @SqlFunction("ABS(BIGINT) BIGINT")
  public static long abs(long x, OverflowGuard overflow) {
    return x < 0 ? overflow.subtract(0, x) : x;
  }

  @SqlFunction("ABS(DECIMAL) DECIMAL")
  public static BigDecimal abs(BigDecimal x) {
    return x.abs();
  }

  @SqlFunction("ABS(DOUBLE) DOUBLE")
  public static double abs(double x) {
    return Math.abs(x);
  }

  @SqlFunction("SIGN(BIGINT) BIGINT")
  public static long sign(long x) {
    return Long.signum(x);
  }

  @SqlFunction("SIGN(DECIMAL) DECIMAL")
  public static BigDecimal sign(BigDecimal x) {
    return BigDecimal.valueOf(x.signum());
  }

  @SqlFunction("SIGN(DOUBLE) DOUBLE")
  public static double sign(double x) {
    return Math.signum(x);
  }

  @SqlFunction("FLOOR(BIGINT) BIGINT")
  @SqlFunction("CEIL(BIGINT) BIGINT")
  @SqlFunction("ROUND(BIGINT) BIGINT")
  @SqlFunction("TRUNCATE(BIGINT) BIGINT")
  public static long whole(long x) {
    return x;
  }

  @SqlFunction("FLOOR(DECIMAL) DECIMAL")
  public static BigDecimal floor(BigDecimal x) {
    return x.setScale(0, RoundingMode.FLOOR);
  }

  @SqlFunction("FLOOR(DOUBLE) DOUBLE")
  public static double floor(double x) {
    return Math.floor(x);
  }

  @SqlFunction("CEIL(DECIMAL) DECIMAL")
  public static BigDecimal ceil(BigDecimal x) {
    return x.setScale(0, RoundingMode.CEILING);
  }

  @SqlFunction("CEIL(DOUBLE) DOUBLE")
  public static double ceil(double x) {
    return Math.ceil(x);
  }

  @SqlFunction("ROUND(DECIMAL) DECIMAL")
  public static BigDecimal round(BigDecimal x) {
    return round(x, 0);
  }

  @SqlFunction("ROUND(DOUBLE) DOUBLE")
  public static double round(double x) {
    return round(x, 0);
  }

  @SqlFunction("ROUND(BIGINT, INT) BIGINT")
  public static long round(long x, int places, OverflowGuard overflow) {
    return overflow.within(round(BigDecimal.valueOf(x), places), Long.SIZE).longValue();
  }

  @SqlFunction("ROUND(DECIMAL, INT) DECIMAL")
  public static BigDecimal round(BigDecimal x, int places) {
    return toPlaces(x, places, RoundingMode.HALF_UP);
  }

  @SqlFunction("ROUND(DOUBLE, INT) DOUBLE")
  public static double round(double x, int places) {
    return Double.isFinite(x) ? round(BigDecimal.valueOf(x), places).doubleValue() : x;
  }

  @SqlFunction("TRUNCATE(DECIMAL) DECIMAL")
  public static BigDecimal truncate(BigDecimal x) {
    return truncate(x, 0);
  }

  @SqlFunction("TRUNCATE(DOUBLE) DOUBLE")
  public static double truncate(double x) {
    return truncate(x, 0);
  }

  @SqlFunction("TRUNCATE(BIGINT, INT) BIGINT")
  public static long truncate(long x, int places) {
    return truncate(BigDecimal.valueOf(x), places).longValue();
  }

  @SqlFunction("TRUNCATE(DECIMAL, INT) DECIMAL")
  public static BigDecimal truncate(BigDecimal x, int places) {
    return toPlaces(x, places, RoundingMode.DOWN);
  }

  @SqlFunction("TRUNCATE(DOUBLE, INT) DOUBLE")
  public static double truncate(double x, int places) {
    return Double.isFinite(x) ? truncate(BigDecimal.valueOf(x), places).doubleValue() : x;
  }

  @SqlFunction("POWER(DOUBLE, DOUBLE) DOUBLE")
  @SqlFunction("POW(DOUBLE, DOUBLE) DOUBLE")
  public static double power(double x, double y) {
    return Math.pow(x, y);
  }

  @SqlFunction("SQRT(DOUBLE) DOUBLE")
  public static double sqrt(double x) {
    return Math.sqrt(x);
  }

  @SqlFunction("EXP(DOUBLE) DOUBLE")
  public static double exp(double x) {
    return Math.exp(x);
  }

  @SqlFunction("LN(DOUBLE) DOUBLE")
  @SqlFunction("LOG(DOUBLE) DOUBLE")
  public static double ln(double x) {
    return Math.log(x);
  }

  @SqlFunction("LOG(DOUBLE, DOUBLE) DOUBLE")
  public static double log(double base, double x) {
    return ln(x) / ln(base);
  }

  @SqlFunction("LOG2(DOUBLE) DOUBLE")
  public static double log2(double x) {
    return log(2, x);
  }

  @SqlFunction("LOG10(DOUBLE) DOUBLE")
  public static double log10(double x) {
    return Math.log10(x);
  }

  @SqlFunction("SIN(DOUBLE) DOUBLE")
  public static double sin(double x) {
    return Math.sin(x);
  }

  @SqlFunction("COS(DOUBLE) DOUBLE")
  public static double cos(double x) {
    return Math.cos(x);
  }

  @SqlFunction("TAN(DOUBLE) DOUBLE")
  public static double tan(double x) {
    return Math.tan(x);
  }

  @SqlFunction("COT(DOUBLE) DOUBLE")
  public static double cot(double x) {
    return 1 / Math.tan(x);
  }

  @SqlFunction("ASIN(DOUBLE) DOUBLE")
  public static double asin(double x) {
    return Math.asin(x);
  }

  @SqlFunction("ACOS(DOUBLE) DOUBLE")
  public static double acos(double x) {
    return Math.acos(x);
  }

  @SqlFunction("ATAN(DOUBLE) DOUBLE")
  public static double atan(double x) {
    return Math.atan(x);
  }

  @SqlFunction("ATAN2(DOUBLE, DOUBLE) DOUBLE")
  public static double atan2(double y, double x) {
    return Math.atan2(y, x);
  }

  @SqlFunction("SINH(DOUBLE) DOUBLE")
  public static double sinh(double x) {
    return Math.sinh(x);
  }

  @SqlFunction("COSH(DOUBLE) DOUBLE")
  public static double cosh(double x) {
    return Math.cosh(x);
  }

  @SqlFunction("TANH(DOUBLE) DOUBLE")
  public static double tanh(double x) {
    return Math.tanh(x);
  }

  @SqlFunction("DEGREES(DOUBLE) DOUBLE")
  public static double degrees(double x) {
    return Math.toDegrees(x);
  }

  @SqlFunction("RADIANS(DOUBLE) DOUBLE")
  public static double radians(double x) {
    return Math.toRadians(x);
  }

  @SqlFunction("PI() DOUBLE")
  public static double pi() {
    return Math.PI;
  }

  @SqlFunction("E() DOUBLE")
  public static double e() {
    return Math.E;
  }

  private static BigDecimal toPlaces(BigDecimal x, int places, RoundingMode mode) {
    return places >= x.scale() ? x : x.setScale(Math.max(places, -MAX_PLACES), mode);
  }
}
