package dev.reprise.store.upload;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * How many bytes of logs a node may have on their way. The link can narrow at any moment, and what
 * the network has accepted by then can't be taken back, so it delays the next checkpoint.
 *
 * <p>A link that still carries state and output drains one epoch's worth of those within an epoch,
 * so that much is <em>safe</em>. More is allowed only where each request takes so long that the
 * safe bytes could not keep up with the logs, and never more than have just landed. Times are
 * {@link System#nanoTime} readings. Not thread-safe.
 */
final class LogAllowance {
  /** Smaller objects would cost more in requests than they could save in delay. */
  static final long LEAST_BYTES = 128 << 10;

  /** What any link that carries a pipeline at all is taken to have for each node. */
  private static final double LEAST_BYTES_A_NANO = (64 << 10) / 1e9;

  private static final double HORIZON_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Logs wait for checkpoints, and must then catch up. */
  private static final int HEADROOM = 2;

  /** The manifest names each object, and sweeps list it, for as long as it is retained. */
  private static final int MOST_OBJECTS_A_SECOND = 48;

  /** Well within the time that a stopping node has for its logs. */
  private static final double SECONDS_TO_DRAIN = 5;

  private long safeBytes = Long.MAX_VALUE;

  // The bytes of logs that have been queued, and have landed, within about the horizon.
  private double queued;
  private double landed;
  private long fadedAt;

  private long waiting;

  /**
   * What the latest uploads took. The first slow ones on a narrowed link leave the median alone.
   */
  private final long[] latestNanos = new long[9];

  private int oldest;
  private long uploadNanos;
  private long requestNanos;

  LogAllowance(long now) {
    fadedAt = now;
  }

  /** Takes the shortest epoch that logs could delay, and the node's rate of state and output. */
  void protect(long epochNanos, double bytesANano) {
    safeBytes =
        Math.max(LEAST_BYTES, (long) (epochNanos * Math.max(bytesANano, LEAST_BYTES_A_NANO)));
  }

  void queued(long bytes, long now) {
    fade(now);
    queued += bytes;
  }

  void landed(long bytes, long start, long now) {
    fade(now);
    landed += bytes;
    latestNanos[oldest] = now - start;
    oldest = (oldest + 1) % latestNanos.length;
    uploadNanos = Arrays.stream(latestNanos).sorted().toArray()[latestNanos.length / 2];
  }

  /** Takes the bytes that wait for their turn, which must drain even if no more are logged. */
  void waiting(long bytes) {
    waiting = bytes;
  }

  /** Takes what a request to the store takes without any bytes. */
  void requestsTake(long nanos) {
    requestNanos = nanos;
  }

  void aborted() {
    landed = 0;
  }

  /** The most bytes in flight. One object may always go, whatever its size. */
  long bytes(long now) {
    return Math.max(safeBytes, needed(now));
  }

  /** The most bytes of a new object. Each costs a request, so it takes all that is safe. */
  long objectBytes(long now) {
    long share = needed(now) / Congestion.FIRST_CAPTURES;
    return Math.max(safeBytes, Math.max(share, (long) (landed / MOST_OBJECTS_A_SECOND)));
  }

  private long needed(long now) {
    fade(now);
    return (long)
        Math.min(
            landed, HEADROOM * (queued + waiting / SECONDS_TO_DRAIN) * uploadNanos / HORIZON_NANOS);
  }

  private void fade(long now) {
    queued *= Math.exp((fadedAt - now) / HORIZON_NANOS);
    // What one request landed must still count when the next does, or the limit could never rise.
    double longest = 2 * Math.max(HORIZON_NANOS, (double) requestNanos);
    landed *= Math.exp((fadedAt - now) / Math.clamp(2.0 * uploadNanos, HORIZON_NANOS, longest));
    fadedAt = now;
  }
}
