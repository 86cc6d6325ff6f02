package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.store.manifest.Entry;

/**
 * Lets a commit and a capture's verdict wait briefly for each other, so that they share one write.
 */
final class SharedChange {
  private static final long VERDICT_WAIT_MILLIS = 1_000;

  /** Small logs land within a request or two of the state. */
  private static final long COMMIT_WAIT_MILLIS = 100;

  /** A shorter epoch has no time to spare. */
  private static final long UNHURRIED_EPOCH_MILLIS = 5_000;

  private final Context context;
  private final Runnable wake;
  private long readyEpoch;
  private long commitAt;

  SharedChange(Context context, Runnable wake) {
    this.context = context;
    this.wake = wake;
  }

  /** Whether verdicts should wait, as a commit will soon be written anyway. */
  boolean verdictsWait(Attempt attempt, long wroteAt) {
    long left = wroteAt + VERDICT_WAIT_MILLIS - context.now();
    return left > 0 && !context.storeFull() && attempt.commitsWithin(left);
  }

  /** Whether a commit whose logs have yet to land should wait for them. */
  boolean commitWaits(Attempt attempt, Entry.EpochCommitted commit) {
    long now = context.env.monotonicMillis();
    if (readyEpoch != commit.epoch()) {
      readyEpoch = commit.epoch();
      commitAt = now;
      if (context.env.wallMillis() - commit.startMillis() >= UNHURRIED_EPOCH_MILLIS) {
        commitAt += COMMIT_WAIT_MILLIS;
        context.env.schedule(COMMIT_WAIT_MILLIS, wake);
      }
    }
    return now < commitAt && attempt.commitsWithin(Long.MAX_VALUE);
  }
}
