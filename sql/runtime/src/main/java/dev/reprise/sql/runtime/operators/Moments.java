package dev.reprise.sql.runtime.operators;

import org.jspecify.annotations.Nullable;

/**
 * What a variance is made from, by Welford's method.
 *
 * @param squares the sum of the squared distances from the mean
 */
public record Moments(long count, double mean, double squares) {
  public static final Moments NONE = new Moments(0, 0, 0);

  public Moments add(double value, int weight) {
    long total = count + weight;
    if (total <= 0) {
      return NONE;
    }
    double next = mean + weight * (value - mean) / total;
    return new Moments(
        total, next, total == 1 ? 0 : squares + weight * (value - mean) * (value - next));
  }

  /**
   * For whole numbers, the squares times the count are whole too. Without the error of rounding, a
   * result of 1 is not cut down to 0.
   */
  public Moments ofWholeNumbers() {
    return count == 0 ? this : new Moments(count, mean, Math.rint(squares * count) / count);
  }

  /** Null if there are too few values. */
  public @Nullable Double variance(boolean ofSample) {
    long freedom = ofSample ? count - 1 : count;
    return freedom <= 0 ? null : Math.max(squares, 0) / freedom;
  }

  /** Null if there are too few values. */
  public @Nullable Double deviation(boolean ofSample) {
    Double variance = variance(ofSample);
    return variance == null ? null : Math.sqrt(variance);
  }
}
