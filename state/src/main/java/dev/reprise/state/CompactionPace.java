package dev.reprise.state;

/**
 * Keeps a node's long merges to a share of its cores. After a fast load they have most of the state
 * to rewrite, and nothing waits for that. A task whose layers are piling up gets a larger share,
 * and all that it can use before it would have to stall. Times are {@link System#nanoTime}'s.
 */
final class CompactionPace {
  private static final double SHARE = 0.15;
  private static final int FEW_LAYERS = 8;
  private static final int MANY_LAYERS = CompactionPolicy.STALL_LAYERS - 8;

  private final int cores;
  private long paidUntil;

  CompactionPace(int cores, long now) {
    this.cores = cores;
    paidUntil = now;
  }

  /** Whether a task with so many layers beside its oldest merge's must not wait at all. */
  static boolean isUrgent(int layers) {
    return layers >= MANY_LAYERS;
  }

  /** Charges for the processor time used since {@code begunAt}, and says when to go on. */
  synchronized long charge(long begunAt, long usedNanos, int layers) {
    double urgency = Math.clamp((layers - FEW_LAYERS) / (double) (MANY_LAYERS - FEW_LAYERS), 0, 1);
    long cost = Math.round((1 - urgency) * usedNanos / (SHARE * cores));
    paidUntil = (paidUntil - begunAt > 0 ? paidUntil : begunAt) + cost;
    return paidUntil;
  }
}
