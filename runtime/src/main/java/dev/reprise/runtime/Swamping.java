package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Caution;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a task's records have turned slow after it was given many at their old speed. A
 * barrier can't pass those, so running the epoch again with {@link Caution} is quicker.
 *
 * <p>A task that does not move at all is stuck, and shorter queues would not help it. Nor would
 * they help one whose host is slow, so records are timed by its {@link OwnTime}.
 */
final class Swamping {
  private static final long LONGEST_QUEUE_NANOS = 8_000_000_000L;
  private static final long PATIENCE_NANOS = 3_000_000_000L;
  private static final int LEAST_LOOKS = 3;
  private static final int LEAST_RECORDS = 2 * Caution.FIRST_RECORDS;

  /** A task that moves finds a long queue and cold memory, and a restart would cool every task. */
  private static final long WARMING_NANOS = 30_000_000_000L;

  private volatile @Nullable Long warmAt;
  private long epoch = -1;
  private long done;
  private long movedAt;
  private long slowSince;
  private int slowLooks;

  /** Notes that the task has come from another node. Any thread may call it. */
  void movedIn(long now) {
    warmAt = now + WARMING_NANOS;
  }

  /**
   * Looks at a task that is handling records, and returns whether it is swamped.
   *
   * @param nowDone a count that rises with its work in the epoch
   * @param records how many it has been given, and has yet to finish
   * @param waitNanos how long records wait for other systems, which their queues allow for
   * @param own the reading of its {@link OwnTime}
   */
  boolean look(long nowEpoch, long nowDone, long records, long waitNanos, long own, long now) {
    if (nowEpoch == epoch && nowDone == done) {
      return false;
    }
    boolean slow =
        nowEpoch == epoch
            && records > LEAST_RECORDS
            && (double) records * (own - movedAt) / (nowDone - done)
                > LONGEST_QUEUE_NANOS + 10.0 * waitNanos;
    slowLooks = slow ? slowLooks + 1 : 0;
    slowSince = slowLooks > 1 ? slowSince : now;
    epoch = nowEpoch;
    done = nowDone;
    movedAt = own;
    Long warm = warmAt;
    return slowLooks >= LEAST_LOOKS
        && now - slowSince >= PATIENCE_NANOS
        && (warm == null || now - warm >= 0);
  }
}
