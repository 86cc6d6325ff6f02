package dev.reprise.store.upload;

import java.util.concurrent.TimeUnit;

/**
 * Judges from a node's own uploads how busy the store is, and so how much capture may send.
 *
 * <p>Nodes can't see each other's traffic, but they all feel it as delay. An upload is slow when it
 * takes several times what the best recent speed predicts. A slow upload halves capture's window,
 * and a prompt one widens it. Times are {@link System#nanoTime} readings. Not thread-safe.
 */
final class Congestion {
  static final int FIRST_CAPTURES = 8;

  /** One connection to S3 carries under 100 MB/s. */
  static final int MOST_CAPTURES = 32;

  private static final double SLOWDOWN = 3;

  /**
   * No upload is slow before this. Shorter stalls come from syncs, and backing off won't end them.
   */
  static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The best speed is that of this period and the last, so a store that stays slow is relearnt. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Smaller uploads need little bandwidth, and say little about it. */
  static final long SMALL_BYTES = 1 << 20;

  /** An aborted upload leaves bytes in the network's buffers, so tries must become rare. */
  private static final long FIRST_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LONGEST_HOLD_NANOS = TimeUnit.SECONDS.toNanos(32);

  /** A log that would take this long can only be aborted again. */
  private static final long HOPELESS_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** An upload of this size says something of a link that is narrow. */
  private static final long TELLING_BYTES = 16 << 10;

  /** An upload that lands within this met no queue. One of {@link #briefBytes} takes longer. */
  static final long BRISK_NANOS = GRACE_NANOS / 5;

  /** What a request takes without any bytes, by the last probe and every upload since. */
  private long requestNanos;

  /** How long the aborted log would take at the best speed seen with or after it, or else 0. */
  private double retryNanos;

  /** When the last telling upload landed, and at what speed. */
  private long toldAt;

  private double toldNanosPerByte;
  private boolean toldSinceAbort;
  private long restUntil;
  private long abortedBytes;
  private long holdNanos;
  private long abortedAt;
  private boolean leaving;
  private double window = FIRST_CAPTURES;

  /** How many captures may run while they start again, one more for each that lands. */
  private int restarted = MOST_CAPTURES;

  private double recentBytesPerNano = Double.POSITIVE_INFINITY;
  private long narrowedAt;
  private long periodStart;
  private double bestBytesPerNano;
  private double earlierBestBytesPerNano;

  Congestion(long now) {
    narrowedAt = now;
    restUntil = now;
    periodStart = now;
  }

  /** Takes the time of a request without bytes, which may explain the upload before it. */
  void probed(long nanos, long uploadNanos, long now) {
    boolean wasSlow = uploadNanos > graceNanos();
    requestNanos = Math.min(nanos, uploadNanos);
    if (wasSlow && uploadNanos <= graceNanos()) {
      restUntil = now;
      window = Math.max(window, FIRST_CAPTURES);
    }
  }

  long requestNanos() {
    return requestNanos;
  }

  /** No upload is slow before this. Backing off would not shorten what every request takes. */
  long graceNanos() {
    return Math.max(GRACE_NANOS, requestNanos * 3 / 2);
  }

  /** Whether an upload of this size should have ended by now. */
  boolean slow(long bytes, long elapsedNanos) {
    double best = Math.max(bestBytesPerNano, earlierBestBytesPerNano);
    return elapsedNanos > graceNanos()
        && (bytes < SMALL_BYTES || elapsedNanos * best > SLOWDOWN * bytes);
  }

  /** A window that is not in use says nothing of the store, so it drifts back to the first. */
  void landed(long bytes, long start, long now, int runningCaptures) {
    requestNanos = Math.min(requestNanos, now - start);
    if (!slow(bytes, now - start)) {
      boolean widen = window < FIRST_CAPTURES || 2 * runningCaptures >= window;
      window =
          widen
              ? Math.min(MOST_CAPTURES, window + 1 / Math.min(window, FIRST_CAPTURES))
              : Math.max(FIRST_CAPTURES, window - 1 / window);
    } else if (start - narrowedAt >= 0) { // Uploads that overlap report the same congestion.
      window = Math.max(1, window / 2);
      narrowedAt = now;
    }
    if (bytes >= TELLING_BYTES) {
      toldAt = now;
      toldNanosPerByte = (double) Math.max(1, now - start) / bytes;
      double atThisSpeed = abortedBytes * toldNanosPerByte;
      retryNanos = toldSinceAbort ? Math.min(retryNanos, atThisSpeed) : atThisSpeed;
      toldSinceAbort = true;
      if (Math.max(abortedBytes, SMALL_BYTES) * toldNanosPerByte < GRACE_NANOS) {
        holdNanos = Math.min(holdNanos, FIRST_HOLD_NANOS);
        restUntil = now;
      }
    }
    if (bytes >= SMALL_BYTES) {
      if (now - periodStart > PERIOD_NANOS) {
        periodStart = now;
        earlierBestBytesPerNano = bestBytesPerNano;
        bestBytesPerNano = 0;
      }
      double speed = (double) bytes / Math.max(1, now - start);
      bestBytesPerNano = Math.max(bestBytesPerNano, speed);
      recentBytesPerNano = 1 / (0.75 / recentBytesPerNano + 0.25 / speed);
    }
  }

  /** How many capture uploads may run at once. */
  int captures() {
    return Math.min((int) window, restarted);
  }

  /** Captures have been held back, and must not all start at once. */
  void restartCaptures() {
    restarted = 1;
  }

  /** Captures were in a checkpoint's way. They wait, and start again one at a time. */
  void capturesAborted(long bytes, long start, long now) {
    abortedBytes = bytes;
    retryNanos = toldAt - start > 0 ? bytes * toldNanosPerByte : 0;
    holdNanos = Math.clamp(4 * holdNanos, FIRST_HOLD_NANOS, LONGEST_HOLD_NANOS);
    abortedAt = now;
    window = 1;
  }

  /**
   * A log has landed, but took far longer than a commit can. If it was small, the link is so narrow
   * that logs must leave most of it alone, though no one of them is worth aborting.
   */
  void captureCrawled(long bytes, long start, long now) {
    if (bytes >= TELLING_BYTES && bytes < SMALL_BYTES) {
      restUntil = now + Math.min((long) (SLOWDOWN * (now - start)), HOPELESS_NANOS);
    }
  }

  /** A long hold would outlast the node, and its logs with it. */
  void leaving() {
    leaving = true;
  }

  /** The network will have accepted all of a small log, so that must drain before another goes. */
  boolean holdsCaptures(long now) {
    long draining = abortedBytes < SMALL_BYTES ? (long) (SLOWDOWN * retryNanos) : 0;
    long usual = retryNanos > HOPELESS_NANOS ? LONGEST_HOLD_NANOS : Math.max(holdNanos, draining);
    return (holdNanos > 0 && now - abortedAt < (leaving ? FIRST_HOLD_NANOS : usual))
        || (!leaving && now - restUntil < 0);
  }

  boolean lastCaptureWasAborted() {
    return holdNanos > 0;
  }

  void captureLanded() {
    holdNanos = 0;
    restarted = Math.min(MOST_CAPTURES, restarted + 1);
  }

  /** What one upload has lately carried in a quarter of the time that makes it slow. */
  long briefBytes() {
    return (long) (recentBytesPerNano * GRACE_NANOS / 4);
  }
}
