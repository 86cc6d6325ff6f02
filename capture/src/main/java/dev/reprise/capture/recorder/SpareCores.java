package dev.reprise.capture.recorder;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Rations the processor time that nobody else wanted. A backlog does not show that the cores are
 * scarce: the limit may be a network, a store or one hot key. One thread uses it.
 */
final class SpareCores {
  static final long PERIOD_NANOS = 500_000_000;

  /** Saturated tasks leave about this much idle, in gaps too short to use. */
  private static final double RESERVE = 0.15;

  private static final int STALE_PERIODS = 4;
  private static final long TICK_NANOS = 10_000_000;

  private final int cores;
  private final LongSupplier clock;
  private final LongSupplier machineIdle;
  private final LongSupplier processBusy;
  private long sampledAt;
  private long idleThen;
  private long busyThen;
  private long allowed;
  private long spent;

  SpareCores() {
    this(
        Runtime.getRuntime().availableProcessors(),
        System::nanoTime,
        SpareCores::idleNanos,
        () -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
  }

  /**
   * Takes running totals, in nanoseconds.
   *
   * @param machineIdle shows other processes' use of the cores
   * @param processBusy shows a container's quota being reached while cores stand idle
   */
  SpareCores(int cores, LongSupplier clock, LongSupplier machineIdle, LongSupplier processBusy) {
    this.cores = cores;
    this.clock = clock;
    this.machineIdle = machineIdle;
    this.processBusy = processBusy;
    this.sampledAt = clock.getAsLong() - STALE_PERIODS * PERIOD_NANOS;
  }

  /** Whether any is left of what was spare in the last period. */
  boolean any() {
    long elapsed = clock.getAsLong() - sampledAt;
    if (elapsed >= PERIOD_NANOS) {
      long idleNow = machineIdle.getAsLong();
      long busyNow = processBusy.getAsLong();
      long idle = Math.min(idleNow - idleThen, cores * elapsed - (busyNow - busyThen));
      double spare = (double) (idle + spent) / elapsed - RESERVE * cores;
      allowed = elapsed < STALE_PERIODS * PERIOD_NANOS ? (long) (spare * PERIOD_NANOS) : 0;
      spent = 0;
      sampledAt += elapsed;
      idleThen = idleNow;
      busyThen = busyNow;
    }
    return spent < allowed;
  }

  void spend(long nanos) {
    spent += nanos;
  }

  /** Where Linux's counters are missing, no time is known to be spare. */
  private static long idleNanos() {
    try {
      return idleNanos(
          Files.readAllLines(Path.of("/proc/self/status")),
          Files.readAllLines(Path.of("/proc/stat")));
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return 0;
    }
  }

  /** The time that the process's cores have been idle, or waiting for a disk. */
  static long idleNanos(List<String> status, List<String> stat) {
    var ours = new BitSet();
    for (String line : status) {
      if (line.startsWith("Cpus_allowed_list:")) {
        for (String range : line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          ours.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    long ticks = 0;
    for (String line : stat) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.split(" ", -1); // cpuN user nice system idle iowait ...
        if (ours.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
          ticks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
        }
      }
    }
    return ticks * TICK_NANOS;
  }
}
