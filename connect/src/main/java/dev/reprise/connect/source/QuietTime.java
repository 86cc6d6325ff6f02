package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Status;

/**
 * How long a partition has been caught up since its last record with a time. That adds up across
 * backlogs of tombstones and across outages, but neither of those counts towards it.
 */
public final class QuietTime {
  private final long neededNanos;
  private long nanos;
  private boolean caughtUp;
  private long observedAt;

  /** The partition is idle once it has been quiet for {@code neededNanos}. */
  public QuietTime(long neededNanos) {
    this.neededNanos = neededNanos;
  }

  /** Takes how the partition stood after a read. */
  public void observe(Status status, long now) {
    if (caughtUp && status != Status.WAITING) {
      nanos += now - observedAt;
    }
    caughtUp = status != Status.MORE && status != Status.WAITING;
    observedAt = now;
  }

  long nanos() {
    return nanos;
  }

  /** Counts the time for which it was quiet on another node. */
  void add(long earlierNanos) {
    nanos += earlierNanos;
  }

  void restart() {
    nanos = 0;
  }

  /** Whether it has lasted as long as is needed, and at least {@code leastNanos}. */
  public boolean isEnough(long leastNanos) {
    return nanos >= Math.max(neededNanos, leastNanos);
  }
}
