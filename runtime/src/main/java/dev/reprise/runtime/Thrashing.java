package dev.reprise.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the JVM does little but collect the whole heap. It can go on like that for minutes
 * without running out, as long as each collection frees a little.
 */
final class Thrashing {
  private static final Set<String> FULL =
      Set.of("PS MarkSweep", "MarkSweepCompact", "G1 Old Generation");

  /** One or two long ones may be a pause of the machine. */
  private static final int COLLECTIONS = 3;

  /** Null with a collector that never stops the JVM for the whole heap. */
  private final @Nullable GarbageCollectorMXBean collector =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(it -> FULL.contains(it.getName()))
          .findFirst()
          .orElse(null);

  private long countBefore;
  private long millisBefore;
  private long since;

  Thrashing() {
    forget();
  }

  /** Whether the latest few took most of the time. It needs no heap. */
  boolean found() {
    long count = count() - countBefore;
    if (count == 0) {
      since = System.nanoTime();
    }
    if (count < COLLECTIONS) {
      return false;
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - since);
    boolean most = (millis() - millisBefore) * 3 > elapsedMillis * 2;
    forget();
    return most;
  }

  /** Leaves out the collections so far. */
  void forget() {
    countBefore = count();
    millisBefore = millis();
    since = System.nanoTime();
  }

  private long count() {
    return collector == null ? 0 : collector.getCollectionCount();
  }

  private long millis() {
    return collector == null ? 0 : collector.getCollectionTime();
  }
}
