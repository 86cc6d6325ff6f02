package dev.reprise.runtime;

import com.sun.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the JVM does little but collect the whole heap. It can go on like that for minutes
 * without running out, as long as each collection frees a little. It looks once in each round of a
 * few collections, and {@link HeapTrend} judges the rounds that were mostly spent on them.
 */
final class Thrashing {
  private static final Set<String> FULL =
      Set.of("PS MarkSweep", "MarkSweepCompact", "G1 Old Generation");

  /** One or two long ones may be a pause of the machine. */
  private static final int COLLECTIONS = 3;

  /** After so long without such a round, the heap may have other contents. */
  private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Null with a collector that never stops the JVM for the whole heap. */
  private final @Nullable GarbageCollectorMXBean collector =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(it -> FULL.contains(it.getName()))
          .findFirst()
          .orElse(null);

  private final Set<String> heapPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .collect(Collectors.toSet());

  private HeapTrend trend = new HeapTrend();
  private long countBefore;
  private long millisBefore;
  private long since;
  private long lastThrashed;

  Thrashing() {
    forget();
  }

  /** Whether the heap thrashes, and will not do as it is. The ballast is not counted as growth. */
  boolean worsens(long ballastBytes) {
    long count = count() - countBefore;
    if (count == 0) {
      since = System.nanoTime();
    }
    if (count < COLLECTIONS || collector == null) {
      return false;
    }
    long began = since;
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
    long collectingMillis = millis() - millisBefore;
    forget();
    if (collectingMillis * 3 <= elapsedMillis * 2) {
      return false;
    }
    if (began - lastThrashed > CALM_NANOS) {
      startAfresh();
    }
    lastThrashed = since;
    long live = 0;
    long capacity = 0;
    for (Map.Entry<String, MemoryUsage> pool :
        collector.getLastGcInfo().getMemoryUsageAfterGc().entrySet()) {
      if (heapPools.contains(pool.getKey())) {
        live += pool.getValue().getUsed();
        capacity += pool.getKey().contains("Survivor") ? 0 : Math.max(0, pool.getValue().getMax());
      }
    }
    return trend.isHopeless(live - ballastBytes, capacity - live, collectingMillis, elapsedMillis);
  }

  /** For when the heap has other contents. */
  void startAfresh() {
    trend = new HeapTrend();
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
