package dev.reprise.runtime;

/**
 * The part of a task's time that its records are to blame for: the processor time that it gets, the
 * time for which its code blocks, and its waits for a consumer as far as those are that one's own
 * time. What a host withholds, here or further down the pipeline, is left out.
 */
final class OwnTime {
  /** One look says little about code that blocks in only a part of each event. */
  private static final double WEIGHT_OF_A_LOOK = 0.25;

  /**
   * Readings of clocks that each go on counting.
   *
   * @param core is the {@link CoreClock}'s
   */
  record Totals(long wall, long core, long busy, long backPressured) {}

  private Totals last;
  private double blocked;
  private double share;
  private long nanos;

  OwnTime(Totals start) {
    last = start;
  }

  /**
   * Counts the time since the last look.
   *
   * @param blocks whether the task's code is waiting for something now
   * @param shareOfWaits how much of its back-pressure counts
   */
  void look(Totals now, boolean blocks, double shareOfWaits) {
    blocked += WEIGHT_OF_A_LOOK * ((blocks ? 1 : 0) - blocked);
    long busy = now.busy - last.busy;
    double working = Math.min((double) busy, now.core - last.core + blocked * busy);
    // The meter may give time that it had counted to another activity.
    double own = Math.max(0, working + shareOfWaits * (now.backPressured - last.backPressured));
    share = Math.min(1, own / Math.max(1, now.wall - last.wall));
    nanos += (long) own;
    last = now;
  }

  /** Whether the task has been at work for much longer than it can have computed. */
  boolean lacksProcessorTime(Totals now) {
    return now.busy - last.busy > 2 * (now.core - last.core);
  }

  long nanos() {
    return nanos;
  }

  /** How much of the time between the last two looks it was. */
  double share() {
    return share;
  }
}
