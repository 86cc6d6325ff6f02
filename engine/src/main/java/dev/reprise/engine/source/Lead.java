package dev.reprise.engine.source;

import java.util.Arrays;

/**
 * Keeps a source task from running far ahead of the others in event time, which would hold timers
 * back and swell the state downstream.
 *
 * <p>The lead is measured in bytes read, since any limit in event time is too tight for sparse data
 * and too loose for dense data. The task that is furthest behind never has a lead.
 */
public final class Lead {
  private static final long ALL_TASKS_BYTES = 128 << 20;
  private static final long LEAST_BYTES = 2 << 20;
  private static final int MARKS = 8;

  /** The task's watermark at even steps of its reading, as a ring. */
  private final long[] marks = new long[MARKS];

  private final long stepBytes;
  private long sinceMark;
  private int oldest;

  public Lead(int parallelism) {
    this.stepBytes = Math.max(LEAST_BYTES, ALL_TASKS_BYTES / parallelism) / MARKS;
    Arrays.fill(marks, Long.MIN_VALUE);
  }

  public void read(int bytes, long watermark) {
    sinceMark += bytes;
    if (sinceMark >= stepBytes) {
      sinceMark = 0;
      marks[oldest] = watermark;
      oldest = (oldest + 1) % MARKS;
    }
  }

  /** Whether the task must wait for its consumers' watermark to rise. */
  public boolean tooFar(long consumersWatermark) {
    return marks[oldest] > consumersWatermark;
  }
}
