package dev.reprise.cli;

import java.time.Duration;

/** Whether this process is busy. One thread asks. */
final class OwnLoad {
  private static final double BUSY = 0.5;

  private long askedAt = System.nanoTime();
  private long cpuThen = cpuNanos();

  /** Whether it has used half of its cores since it was last asked. */
  boolean busy() {
    long now = System.nanoTime();
    long cpu = cpuNanos();
    double load = (double) (cpu - cpuThen) / (now - askedAt);
    askedAt = now;
    cpuThen = cpu;
    return load > BUSY * Runtime.getRuntime().availableProcessors();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
