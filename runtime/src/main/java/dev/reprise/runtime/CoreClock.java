package dev.reprise.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Counts the processor time that each core with a task gets, so it stands still while the host runs
 * something else. The node's own load does not slow it. The watchdog winds it.
 */
final class CoreClock {
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private static long used = SYSTEM.getProcessCpuTime();
  private static long nanos;

  private CoreClock() {}

  static synchronized void wind() {
    long before = used;
    used = SYSTEM.getProcessCpuTime();
    long inTurn = Carriers.turns().values().stream().filter(turns -> turns % 2 == 1).count();
    nanos += (used - before) / Math.clamp(inTurn, 1, Carriers.CORES);
  }

  static synchronized long nanos() {
    return nanos;
  }
}
