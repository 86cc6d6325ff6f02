package dev.reprise.runtime;

import dev.reprise.runtime.exchange.RecentWork;
import java.util.function.LongSupplier;

/** Sizes slices of timers by the time that they take, since a barrier passes only between two. */
final class TimerSlices {
  private final RecentWork fired = new RecentWork();
  private final LongSupplier clock;
  private long markedAt;

  TimerSlices(LongSupplier nanos) {
    this.clock = nanos;
    this.markedAt = nanos.getAsLong();
  }

  /** Returns how many timers a slice that begins now may have. */
  int begin() {
    mark(0);
    return fired.limit();
  }

  /** {@code waitNanos} is as for {@link RecentWork#overlap}. */
  void end(long timers, long waitNanos) {
    fired.overlap(waitNanos);
    mark(timers);
  }

  private void mark(long timers) {
    long now = clock.getAsLong();
    fired.add(timers, now - markedAt);
    markedAt = now;
  }
}
