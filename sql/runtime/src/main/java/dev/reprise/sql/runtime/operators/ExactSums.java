package dev.reprise.sql.runtime.operators;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * Totals of floating-point numbers that are never rounded, so that a number which is retracted
 * leaves no trace in them.
 *
 * @param sum that of the finite numbers
 * @param squares the sum of their squares, if a variance is wanted
 * @param highs how many numbers are positive infinity or NaN
 * @param lows how many are negative infinity or NaN
 */
public record ExactSums(BigDecimal sum, BigDecimal squares, long highs, long lows) {
  private static final ExactSums NONE = new ExactSums(BigDecimal.ZERO, BigDecimal.ZERO, 0, 0);

  /** Starts from a rounded sum. */
  public static ExactSums of(double sum) {
    return NONE.add(sum, 1);
  }

  /** Starts from rounded moments. */
  public static ExactSums of(Moments rounded) {
    if (!Double.isFinite(rounded.mean() + rounded.squares())) {
      return of(Double.NaN);
    }
    var mean = new BigDecimal(rounded.mean());
    BigDecimal sum = mean.multiply(BigDecimal.valueOf(rounded.count()));
    return new ExactSums(sum, new BigDecimal(rounded.squares()).add(sum.multiply(mean)), 0, 0);
  }

  public ExactSums add(double value, int weight) {
    return Double.isFinite(value)
        ? new ExactSums(sum.add(new BigDecimal(weight * value)), squares, highs, lows)
        : new ExactSums(
            sum, squares, value < 0 ? highs : highs + weight, value > 0 ? lows : lows + weight);
  }

  public ExactSums addWithSquare(double value, int weight) {
    ExactSums added = add(value, weight);
    return Double.isFinite(value)
        ? new ExactSums(
            added.sum,
            squares.add(new BigDecimal(weight * value).multiply(new BigDecimal(value))),
            highs,
            lows)
        : added;
  }

  public double rounded() {
    return highs > 0 || lows > 0
        ? (highs > 0 ? Double.POSITIVE_INFINITY : 0) + (lows > 0 ? Double.NEGATIVE_INFINITY : 0)
        : sum.doubleValue();
  }

  /** {@code count} is how many numbers there are. */
  public Moments moments(long count) {
    if (count <= 0) {
      return Moments.NONE;
    }
    var n = BigDecimal.valueOf(count);
    BigDecimal spread =
        squares.multiply(n).subtract(sum.multiply(sum)).divide(n, MathContext.DECIMAL128);
    return new Moments(
        count, rounded() / count, highs > 0 || lows > 0 ? Double.NaN : spread.doubleValue());
  }
}
