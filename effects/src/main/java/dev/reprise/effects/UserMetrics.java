package dev.reprise.effects;

import dev.reprise.api.Counter;
import dev.reprise.api.Gauge;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What one running task has given its pipeline's counters and gauges. The task's thread writes, and
 * any may read. Replays, trials and calls that are run again give nothing.
 */
public final class UserMetrics {
  /** A gauge, over the tasks that have set it. */
  public record Level(double sum, double min, double max) {
    Level plus(Level other) {
      return new Level(sum + other.sum, Math.min(min, other.min), Math.max(max, other.max));
    }
  }

  /** The values of some tasks, by name. */
  public record Values(Map<String, Long> counters, Map<String, Level> gauges) {
    public static final Values NONE = new Values(Map.of(), Map.of());

    public Values plus(Values other) {
      if (other.equals(NONE)) {
        return this;
      }
      var both = new Values(new TreeMap<>(counters), new TreeMap<>(gauges));
      other.counters.forEach(
          (name, count) -> both.counters.merge(name, count, UserMetrics::saturatedSum));
      other.gauges.forEach((name, level) -> both.gauges.merge(name, level, Level::plus));
      return both;
    }
  }

  private final Map<String, AtomicLong> counts = new ConcurrentHashMap<>();
  private final Map<String, AtomicLong> levelBits = new ConcurrentHashMap<>();

  public static Counter counter(String name) {
    return amount -> {
      if (amount < 0) {
        throw new IllegalArgumentException(
            "can't add " + amount + " to the counter " + name + "; use a gauge");
      }
      UserMetrics task = ofThisCall();
      if (task != null) {
        AtomicLong count = task.counts.computeIfAbsent(name, _ -> new AtomicLong());
        count.setRelease(saturatedSum(count.getPlain(), amount));
      }
    };
  }

  public static Gauge gauge(String name) {
    return value -> {
      UserMetrics task = ofThisCall();
      if (task != null) {
        task.levelBits
            .computeIfAbsent(name, _ -> new AtomicLong())
            .setRelease(Double.doubleToRawLongBits(value));
      }
    };
  }

  /** Goes on from the values that the task had on another node. */
  public void takeOver(Values earlier) {
    earlier.counters.forEach((name, count) -> counts.put(name, new AtomicLong(count)));
    earlier.gauges.forEach((name, level) ->
        levelBits.put(name, new AtomicLong(Double.doubleToRawLongBits(level.sum))));
  }

  public Values read() {
    if (counts.isEmpty() && levelBits.isEmpty()) {
      return Values.NONE;
    }
    var values = new Values(new TreeMap<>(), new TreeMap<>());
    counts.forEach((name, count) -> values.counters.put(name, count.get()));
    levelBits.forEach((name, bits) -> {
      double value = Double.longBitsToDouble(bits.get());
      values.gauges.put(name, new Level(value, value, value));
    });
    return values;
  }

  private static @Nullable UserMetrics ofThisCall() {
    return Outside.current() instanceof LiveOutside live
            && live.tape.isFirstRun()
            && !live.initializing()
        ? live.metrics
        : null;
  }

  private static long saturatedSum(long one, long other) {
    return one + other < 0 ? Long.MAX_VALUE : one + other;
  }
}
