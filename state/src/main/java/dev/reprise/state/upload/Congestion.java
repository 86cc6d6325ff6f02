package dev.reprise.state.upload;

import java.util.concurrent.TimeUnit;

/**
 * Judges from a node's own uploads how busy the store is, and so how much capture may send.
 *
 * <p>Nodes can't see each other's traffic, but they all feel it as delay. An upload is slow when it
 * takes several times what the best recent speed predicts. A slow upload halves capture's window,
 * and a prompt one widens it. Times are {@link System#nanoTime} readings. Not thread-safe.
 */
final class Congestion {
  static final int MOST_CAPTURES = 8;

  private static final double SLOWDOWN = 3;

  /**
   * No upload is slow before this. Shorter stalls come from syncs, and backing off won't end them.
   */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The best speed is that of this period and the last, so a store that stays slow is relearnt. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Smaller uploads need little bandwidth, and say little about it. */
  static final long SMALL_BYTES = 1 << 20;

  private double window = MOST_CAPTURES;
  private long narrowedAt;
  private long periodStart;
  private double bestBytesPerNano;
  private double earlierBestBytesPerNano;

  Congestion(long now) {
    narrowedAt = now;
    periodStart = now;
  }

  /** Whether an upload of this size should have ended by now. */
  boolean slow(long bytes, long elapsedNanos) {
    double best = Math.max(bestBytesPerNano, earlierBestBytesPerNano);
    return elapsedNanos > GRACE_NANOS
        && (bytes < SMALL_BYTES || elapsedNanos * best > SLOWDOWN * bytes);
  }

  void landed(long bytes, long start, long now) {
    if (!slow(bytes, now - start)) {
      window = Math.min(MOST_CAPTURES, window + 1 / window);
    } else if (start - narrowedAt >= 0) { // Uploads that overlap report the same congestion.
      window = Math.max(1, window / 2);
      narrowedAt = now;
    }
    if (bytes >= SMALL_BYTES) {
      if (now - periodStart > PERIOD_NANOS) {
        periodStart = now;
        earlierBestBytesPerNano = bestBytesPerNano;
        bestBytesPerNano = 0;
      }
      bestBytesPerNano = Math.max(bestBytesPerNano, (double) bytes / Math.max(1, now - start));
    }
  }

  /** How many capture uploads may run at once. */
  int captures() {
    return (int) window;
  }
}
