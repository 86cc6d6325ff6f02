package dev.reprise.cluster.leader;

/**
 * Notices that the wall clock has run on without the leader, as when its machine is suspended. If
 * the whole cluster froze, no node takes that for a failure, but a script's state has aged while
 * its input waited. The next attempt's clock leaves that time out.
 */
final class Freezes {
  /** A shorter one is not worth a restart, and counts as running time. */
  private static final long LEAST_MILLIS = 3_000;

  private final long firstEpoch;
  private final long epochMillis;
  private long missedMillis;
  private long lastSpoilt;

  /** Watches an attempt that starts now. {@code awakeMillis} leaves out the node's pauses. */
  Freezes(long wallMillis, long awakeMillis, long firstEpoch, long epochMillis) {
    this.firstEpoch = firstEpoch;
    this.epochMillis = epochMillis;
    missedMillis = wallMillis - awakeMillis;
  }

  /** Whether there has been one, up to now, in an epoch that has not committed. */
  boolean spoil(long wallMillis, long awakeMillis, long openEpoch, long committedEpoch) {
    long missed = wallMillis - awakeMillis;
    // Or a node that pauses once in each long epoch would never commit.
    long least = committedEpoch < firstEpoch ? Math.max(LEAST_MILLIS, epochMillis) : LEAST_MILLIS;
    if (missed - missedMillis >= least) {
      lastSpoilt = openEpoch;
    }
    missedMillis = missed;
    return lastSpoilt > committedEpoch;
  }
}
