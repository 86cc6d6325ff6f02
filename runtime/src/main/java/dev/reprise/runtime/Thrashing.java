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
  private static final long CALM_MILLIS = 30_000;

  /** The most of the time that collecting may take unremarked, if other pipelines wait for it. */
  private static final double WITH_NEIGHBOURS = 2.0 / 3;

  /** A lone pipeline slows only itself, while the node has time to answer. */
  private static final double ALONE = 0.95;

  /** The time, and how much of it a collector has taken. */
  interface Clock {
    Clock REAL = new Clock() {};

    default long millis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    default long millisOf(GarbageCollectorMXBean collector) {
      return collector.getCollectionTime();
    }
  }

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

  private final Clock clock;
  private HeapTrend trend = new HeapTrend();
  private long countBefore;
  private long millisBefore;
  private long since;
  private long lastThrashed;

  Thrashing(Clock clock) {
    this.clock = clock;
    forget();
  }

  /** Whether the heap thrashes, and will not do as it is. The ballast is not counted as growth. */
  boolean worsens(long ballastBytes, boolean neighbours) {
    long count = count() - countBefore;
    if (count == 0) {
      since = clock.millis();
    }
    if (count < COLLECTIONS || collector == null) {
      return false;
    }
    long began = since;
    long elapsedMillis = clock.millis() - began;
    long collectingMillis = millis() - millisBefore;
    forget();
    if (collectingMillis <= elapsedMillis * (neighbours ? WITH_NEIGHBOURS : ALONE)) {
      return false;
    }
    if (began - lastThrashed > CALM_MILLIS) {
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
    since = clock.millis();
  }

  private long count() {
    return collector == null ? 0 : collector.getCollectionCount();
  }

  private long millis() {
    return collector == null ? 0 : clock.millisOf(collector);
  }
}
