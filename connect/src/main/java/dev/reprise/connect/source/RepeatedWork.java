package dev.reprise.connect.source;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Repeats blocking work on a thread of its own: after a second, or two if it is costly. */
final class RepeatedWork {
  @FunctionalInterface
  interface Work {
    void run() throws IOException;
  }

  private static final long LEAST_PAUSE_NANOS = 1_000_000_000;

  /** A file that wakes must be seen well within the grace that idle partitions have. */
  static final long LONGEST_PAUSE_NANOS = 2_000_000_000;

  private final Work work;
  private final int pauseForEachOfWork;
  private final long periodMillis;
  private final Thread thread = Thread.ofVirtual().unstarted(this::repeat);
  private volatile @Nullable Exception failure;

  /**
   * With a longer period than its own, it works at each multiple of that by the clock, so that all
   * nodes do so together.
   */
  RepeatedWork(Work work, int pauseForEachOfWork, Duration period) {
    this.periodMillis = period.toNanos() > LEAST_PAUSE_NANOS ? period.toMillis() : 0;
    this.pauseForEachOfWork = pauseForEachOfWork;
    this.work = work;
  }

  void start() {
    thread.start();
  }

  private void repeat() {
    try {
      // One slow round, such as waits out an outage, says nothing of the work's cost.
      for (long took = 0, tookBefore = 0; ; ) {
        long pause = Math.min(took, tookBefore) * pauseForEachOfWork;
        Thread.sleep(
            periodMillis > 0
                ? Duration.ofMillis(periodMillis - System.currentTimeMillis() % periodMillis)
                : Duration.ofNanos(Math.clamp(pause, LEAST_PAUSE_NANOS, LONGEST_PAUSE_NANOS)));
        long start = System.nanoTime();
        work.run();
        tookBefore = took;
        took = System.nanoTime() - start;
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure = e;
    }
  }

  /** Throws what ended the rounds, if anything has. */
  void rethrow() throws IOException {
    Exception thrown = failure;
    if (thrown != null) {
      throw new IOException(thrown.getMessage(), thrown);
    }
  }

  void stop() {
    thread.interrupt();
  }
}
