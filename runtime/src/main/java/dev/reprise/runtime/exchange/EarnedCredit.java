package dev.reprise.runtime.exchange;

import java.util.function.LongSupplier;

/**
 * What a node may send beyond its window, so that a quick one is not held to it. It may have in
 * flight what its consumer has lately handled in one period, so a barrier queues for about that
 * long.
 */
public final class EarnedCredit {
  private int mostInFlight;
  private final long periodNanos;
  private final LongSupplier clock;
  private long markedAt;
  private long handledThen;
  private int bytes;

  public EarnedCredit(int mostInFlight, long periodNanos, LongSupplier nanos) {
    this.mostInFlight = mostInFlight;
    this.periodNanos = periodNanos;
    this.clock = nanos;
    this.markedAt = nanos.getAsLong();
  }

  /** Takes the cost of all that the consumer has handled so far. */
  void review(long handled, int window) {
    long now = clock.getAsLong();
    if (now - markedAt >= periodNanos) {
      double inAPeriod = (double) (handled - handledThen) * periodNanos / (now - markedAt);
      bytes = Math.max(0, (int) Math.min(inAPeriod, mostInFlight) - window);
      markedAt = now;
      handledThen = handled;
    }
  }

  void allowInFlight(int most) {
    mostInFlight = most;
  }

  int bytes() {
    return bytes;
  }
}
