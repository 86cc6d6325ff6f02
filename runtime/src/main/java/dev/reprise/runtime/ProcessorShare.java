package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how much of the processor time that this process asks for it gets. Its own load makes no
 * difference: tasks that keep every core busy get all that they ask for.
 */
public final class ProcessorShare {
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long NAP_NANOS = MILLISECONDS.toNanos(10);
  private static final long OVERSLEPT_NANOS = MILLISECONDS.toNanos(50);
  private static final long SPIN_NANOS = MILLISECONDS.toNanos(100);

  /** Tasks that ask for fewer cores than this show too little, so it asks for some itself. */
  private static final double LEAST_CORES = 0.2;

  private ProcessorShare() {}

  /** Takes about a second, and returns a share from 0.001 to 1. */
  public static double measure() throws InterruptedException {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    Map<Object, Long> turnsBefore = Carriers.turns();
    Map<Object, Long> inTurn = new HashMap<>();
    long usedBefore = system.getProcessCpuTime();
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
    double used = (double) (system.getProcessCpuTime() - usedBefore);
    // Code that blocks for all of that time holds a carrier, and asks for nothing.
    Carriers.turns()
        .forEach((carrier, turns) -> {
          if (turns.equals(turnsBefore.get(carrier))) {
            inTurn.remove(carrier);
          }
        });
    long asked = inTurn.values().stream().mapToLong(nanos -> nanos).sum();
    double got = asked >= LEAST_CORES * (now - start) ? used / asked : spin();
    return Math.clamp(Math.min(got, (double) awake / (now - start)), 0.001, 1);
  }

  private static double spin() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long usedBefore = threads.getCurrentThreadCpuTime();
    long start = System.nanoTime();
    while (System.nanoTime() - start < SPIN_NANOS) {
      Thread.onSpinWait();
    }
    return (double) (threads.getCurrentThreadCpuTime() - usedBefore) / (System.nanoTime() - start);
  }
}
