package dev.reprise.connect.source;

/** Spaces out lines evenly. Up to a second that was lost to a pause is made up afterwards. */
public final class RateLimit {
  private static final long CATCH_UP_NANOS = 1_000_000_000;
  private static final long STEP_NANOS = 1_000_000;

  private double nanosALine;
  private final long origin = System.nanoTime();
  private double nextNanos;

  /** A rate of 0 is no limit. */
  public void set(double linesASecond) {
    nanosALine = linesASecond == 0 ? 0 : 1e9 / linesASecond;
  }

  /** How many lines may be read now. */
  public int allowed(long now) {
    if (nanosALine == 0) {
      return Integer.MAX_VALUE;
    }
    nextNanos = Math.max(nextNanos, now - origin - Math.max(CATCH_UP_NANOS, 1.5 * nanosALine));
    double due = now - origin - nextNanos;
    return due < Math.max(STEP_NANOS, nanosALine) ? 0 : (int) (due / nanosALine);
  }

  /** Gives up the lines that are due, so that they are not made up later. */
  public void forgo(long now) {
    nextNanos = Math.max(nextNanos, (double) (now - origin));
  }

  public void spend(long lines) {
    nextNanos += lines * nanosALine;
  }

  /** How long until {@link #allowed} is more than 0. */
  public long waitNanos(long now) {
    return (long) (nextNanos + Math.max(STEP_NANOS, nanosALine)) - (now - origin) + 1;
  }
}
