package dev.reprise.engine.upload;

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

  /** Below one, the window is the share of the time for which one upload may run. */
  private static final double LEAST_WINDOW = 0.25;

  private static final double WIDENING = 0.25;
  private static final double SLOWDOWN = 3;

  /** No upload is slow before this: small ones take a round trip and a sync, whatever the speed. */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);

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
      window = Math.min(MOST_CAPTURES, window + WIDENING);
    } else if (start - narrowedAt >= 0) { // Uploads that overlap report the same congestion.
      window = Math.max(LEAST_WINDOW, window / 2);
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
    return Math.max(1, (int) window);
  }

  /** How long capture leaves the store alone after an upload that took this long. */
  long restNanos(long tookNanos) {
    return window >= 1 ? 0 : Math.min(LONGEST_REST_NANOS, (long) (tookNanos * (1 / window - 1)));
  }
}
