package dev.reprise.connect.source;

import java.util.Arrays;

/**
 * Keeps a source task from running far ahead of the others in event time, which would hold timers
 * back and swell the state downstream.
 *
 * <p>The lead is measured in bytes read, since any limit in event time is too tight for sparse data
 * and too loose for dense data. The task that is furthest behind never has a lead.
 */
public final class SourceLeadLimit {
  private static final long NODE_BYTES = 128 << 20;
  private static final long LEAST_BYTES = 4 << 20;
  private static final int MARKS = 8;
  private static final long TRIAL_NANOS = 250_000_000;
  private static final long AFTER_A_VAIN_WAIT_NANOS = 10_000_000_000L;

  /** The task's watermark at even steps of its reading, as a ring. */
  private final long[] marks = new long[MARKS];

  private final long stepBytes;
  private long sinceMark;
  private long markedAt;
  private int oldest;
  private boolean waiting;
  private long waitingSince;
  private long watermarkThen;
  private long notBefore = System.nanoTime();

  public SourceLeadLimit(int tasksOnNode) {
    this.stepBytes = Math.max(LEAST_BYTES, NODE_BYTES / tasksOnNode) / MARKS;
    Arrays.fill(marks, Long.MIN_VALUE);
  }

  /**
   * Notes a read. A fast task's lead grows to four times {@code newsNanos}, the time for which the
   * others may keep their watermarks to themselves, or it would wait for tasks that are not behind.
   */
  public void read(int bytes, long watermark, long now, long newsNanos) {
    sinceMark += bytes;
    if (sinceMark >= stepBytes && Math.abs(now - markedAt) >= 4 * newsNanos / MARKS) {
      sinceMark = 0;
      markedAt = now;
      marks[oldest] = watermark;
      oldest = (oldest + 1) % MARKS;
    }
  }

  /**
   * Whether the task must wait for its consumers' watermark to rise. An unbounded input's slowest
   * partition may be merely quiet, so there it waits only while that one is working off a backlog,
   * which shows as event time passing faster than real time.
   */
  public boolean mustWait(long consumersWatermark, boolean bounded, long now) {
    // Once it waits, half of its lead must go, or it would read and send in dribs.
    long mark = marks[(oldest + (waiting ? MARKS / 2 : 0)) % MARKS];
    if (mark <= consumersWatermark || (!bounded && now - notBefore < 0)) {
      waiting = false;
      return false;
    }
    if (waiting && !bounded && now - waitingSince >= TRIAL_NANOS) {
      waiting = false;
      if (consumersWatermark <= watermarkThen + 2 * (now - waitingSince) / 1_000_000) {
        notBefore = now + AFTER_A_VAIN_WAIT_NANOS;
        return false;
      }
    }
    if (!waiting) {
      waiting = true;
      waitingSince = now;
      watermarkThen = consumersWatermark;
    }
    return true;
  }
}
