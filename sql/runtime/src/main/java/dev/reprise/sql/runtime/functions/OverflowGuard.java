package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Does one expression's arithmetic, and stops at a result that its type can't hold.
 *
 * @param target the type and the expression's place, in words. If it is null nothing stops: as in
 *     Flink, whole numbers wrap around and a decimal becomes NULL
 */
public record OverflowGuard(@Nullable String target) {
  public static final OverflowGuard SILENT = new OverflowGuard(null);

  public long add(long a, long b) {
    long sum = a + b;
    return carry(a, b, 1) == 0 ? sum : overflowed(sum, a + " + " + b);
  }

  public long subtract(long a, long b) {
    long difference = a - b;
    return carry(a, b, -1) == 0 ? difference : overflowed(difference, a + " - " + b);
  }

  public long multiply(long a, long b) {
    long product = a * b;
    return Math.multiplyHigh(a, b) == product >> 63 ? product : overflowed(product, a + " * " + b);
  }

  public long divide(long a, long b) {
    return a == Long.MIN_VALUE && b == -1 ? overflowed(a, a + " / " + b) : a / b;
  }

  /** The same number, which a whole number of so many bits must hold. */
  public long within(long value, int bits) {
    return fits(value, bits) ? value : overflowed(value, value);
  }

  /** The same, whatever its fraction. */
  public double within(double value, int bits) {
    return value >= -0x1p63 && value < 0x1p63 && fits((long) value, bits)
        ? value
        : overflowed(value, value);
  }

  public BigDecimal within(BigDecimal value, int bits) {
    return value.toBigInteger().bitLength() < bits ? value : overflowed(value, value);
  }

  /** Rounds a decimal half up to a type's scale. */
  public @Nullable BigDecimal fit(@Nullable BigDecimal value, int precision, int scale) {
    if (value == null) {
      return null;
    }
    BigDecimal fitted = DecimalMath.fit(value, precision, scale);
    return fitted != null ? fitted : this.<@Nullable BigDecimal>overflowed(null, value);
  }

  /** A running sum, which must be a BIGINT by now. */
  public long total(long sum, long carries) {
    return carries == 0 ? sum : overflowed(sum, exactly(sum, carries));
  }

  /** The average of whole numbers, which always fits their type. */
  public static long average(long sum, long carries, long count) {
    return carries == 0
        ? sum / count
        : exactly(sum, carries).divide(BigInteger.valueOf(count)).longValue();
  }

  /**
   * How many times 2^64 is lost when a value is added to a sum that wraps around, or with a
   * negative weight is taken from it: -1, 0 or 1.
   */
  public static long carry(long sum, long value, int weight) {
    long next = weight > 0 ? sum + value : sum - value;
    boolean wrapped = ((sum ^ next) & (weight > 0 ? value ^ next : value ^ sum)) < 0;
    return !wrapped ? 0 : next < 0 ? 1 : -1;
  }

  private static boolean fits(long value, int bits) {
    return value >> (bits - 1) == value >> 63;
  }

  /** What to tell the user of a value that does not fit a target. */
  public static String complaint(Object value, String target) {
    return value + " does not fit " + target + "; use a wider type";
  }

  private static BigInteger exactly(long sum, long carries) {
    return BigInteger.valueOf(carries).shiftLeft(Long.SIZE).add(BigInteger.valueOf(sum));
  }

  private <T extends @Nullable Object> T overflowed(T silently, Object value) {
    if (target != null) {
      throw new ArithmeticException(complaint(value, target));
    }
    return silently;
  }
}
