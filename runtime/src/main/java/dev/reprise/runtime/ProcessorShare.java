package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * How much of the processor time that this process asks for it gets. Its own load makes no
 * difference: tasks that keep every core busy get all that they ask for.
 *
 * @param awake the share of the time in which it ran at all
 * @param got the share that it got, which is no more than {@code awake}
 * @param cores is equal for processes that take turns on the same cores of one machine
 */
public record ProcessorShare(double awake, double got, String cores) {
  /** With over a third of what it asks for, a node does good with the few tasks that it is left. */
  public static final double SLOW = 1 / 3.0;

  private static final long WATCH_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long NAP_NANOS = MILLISECONDS.toNanos(10);
  private static final long OVERSLEPT_NANOS = MILLISECONDS.toNanos(50);
  static final double LEAST_SHARE = 0.001;
  private static final long SPIN_NANOS = MILLISECONDS.toNanos(100);

  /** Tasks that ask for fewer cores than this show too little, so it asks for some itself. */
  static final double LEAST_CORES = 0.2;

  /** Takes about a second, and finds shares from 0.001 to 1. */
  public static ProcessorShare measure() throws InterruptedException, IOException {
    Map<Object, Long> turnsBefore = Carriers.turns();
    Map<Object, Long> inTurn = new HashMap<>();
    long usedBefore = usedNanos();
    long start = System.nanoTime();
    long now = start;
    long awake = 0;
    while (now - start < WATCH_NANOS) {
      Thread.sleep(NAP_NANOS / 1_000_000);
      long slept = System.nanoTime() - now;
      now += slept;
      awake += slept > OVERSLEPT_NANOS ? NAP_NANOS : slept;
      Carriers.turns()
          .forEach((carrier, turns) -> inTurn.merge(carrier, turns % 2 * slept, Long::sum));
    }
    double used = (double) (usedNanos() - usedBefore);
    // Code that blocks for all of that time holds a carrier, and asks for nothing.
    Carriers.turns()
        .forEach((carrier, turns) -> {
          if (turns.equals(turnsBefore.get(carrier))) {
            inTurn.remove(carrier);
          }
        });
    long asked = inTurn.values().stream().mapToLong(nanos -> nanos).sum();
    double got = asked >= LEAST_CORES * (now - start) ? used / asked : 0;
    // Code that blocks again and again also uses little of its time, but a busy thread then gets
    // all.
    got = got < SLOW ? Math.max(got, spin()) : got;
    double ran = Math.clamp((double) awake / (now - start), LEAST_SHARE, 1);
    return new ProcessorShare(ran, Math.clamp(got, LEAST_SHARE, ran), allowedCores());
  }

  /** This process's {@link #cores}. */
  public static String allowedCores() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
        + Files.readString(Path.of("/proc/sys/kernel/hostname")).strip()
        + Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("Cpus_allowed_list:"))
            .toList();
  }

  static long usedNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  static double spin() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long usedBefore = threads.getCurrentThreadCpuTime();
    long start = System.nanoTime();
    while (System.nanoTime() - start < SPIN_NANOS) {
      Thread.onSpinWait();
    }
    return (double) (threads.getCurrentThreadCpuTime() - usedBefore) / (System.nanoTime() - start);
  }
}
