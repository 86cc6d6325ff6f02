package dev.reprise.state;

/**
 * Keeps a node's long merges to a share of its cores, beyond what its new layers call for. After a
 * fast load they have most of the state to rewrite, and nothing waits for that; during one, holding
 * them back would hold the tasks back. Times are {@link System#nanoTime}'s.
 */
final class CompactionPace {
  private static final double SHARE = 0.15;

  /** More than tiered merges rewrite of each byte, so that they always keep up with flushes. */
  private static final int REWRITES = 8;

  private static final int MOST_RUNS_SAVED = 256;
  private static final int MANY_LAYERS = CompactionPolicy.STALL_LAYERS - 8;

  private final int cores;
  private final long runBytes;
  private long earnedBytes;
  private long paidUntil;

  CompactionPace(int cores, long runBytes, long now) {
    this.cores = cores;
    this.runBytes = runBytes;
    paidUntil = now;
  }

  /** Whether a task with so many layers beside its oldest merge's must not wait at all. */
  static boolean isUrgent(int layers) {
    return layers >= MANY_LAYERS;
  }

  synchronized void flushed(long bytes) {
    earnedBytes = Math.min(earnedBytes + REWRITES * bytes, MOST_RUNS_SAVED * runBytes);
  }

  /** Pays for one run out of what flushes have earned, if that is enough. */
  synchronized boolean spendEarned() {
    boolean enough = earnedBytes >= runBytes;
    earnedBytes -= enough ? runBytes : 0;
    return enough;
  }

  /** Charges for the processor time used since {@code begunAt}, and says when to go on. */
  synchronized long charge(long begunAt, long usedNanos) {
    paidUntil = paidUntil - begunAt > 0 ? paidUntil : begunAt;
    paidUntil += Math.round(usedNanos / (SHARE * cores));
    return paidUntil;
  }
}
