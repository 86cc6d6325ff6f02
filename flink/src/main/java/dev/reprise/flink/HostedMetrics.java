package dev.reprise.flink;

import dev.reprise.api.Pipeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.Gauge;
import org.apache.flink.metrics.Histogram;
import org.apache.flink.metrics.HistogramStatistics;
import org.apache.flink.metrics.Meter;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.groups.OperatorMetricGroup;

/** One function's or schema's metrics, as the pipeline's counters and gauges. */
final class HostedMetrics {
  /** A histogram's statistics may sort a sample, so they are read only once in so many updates. */
  private static final int UPDATES_PER_READING = 256;

  /** A longer name is cut, and ends with its hash. */
  private static final int LONGEST_NAME = 48;

  private final Pipeline pipeline;

  /** Each reports one of the job's own metric objects. */
  private final Map<String, Runnable> readings = new LinkedHashMap<>();

  HostedMetrics(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  OperatorMetricGroup root() {
    return group(List.of());
  }

  /** Follows each call of the function. */
  void publish() {
    if (readings.isEmpty()) {
      return;
    }
    for (Runnable reading : readings.values()) {
      try {
        reading.run();
      } catch (RuntimeException _) {
        // As on Flink, where only a reporter reads it, the metric just has no new value.
      }
    }
  }

  private OperatorMetricGroup group(List<String> path) {
    return NotHosted.beyond(OperatorMetricGroup.class, new Group(path));
  }

  private Runnable rises(String name, LongSupplier count) {
    dev.reprise.api.Counter counter = pipeline.counter(name);
    long[] reported = {0};
    return () -> {
      long now = count.getAsLong();
      counter.add(now - reported[0]);
      reported[0] = now;
    };
  }

  /** The hosted methods of {@link MetricGroup}. */
  final class Group {
    private final List<String> path;

    Group(List<String> path) {
      this.path = path;
    }

    public MetricGroup addGroup(String name) {
      return group(with(name));
    }

    public MetricGroup addGroup(String key, String value) {
      return addGroup(key + "_" + value);
    }

    public Counter counter(String name) {
      return new Forwarded(pipeline.counter(getMetricIdentifier(name)));
    }

    public Counter counter(String name, Counter counter) {
      register(name, id -> rises(id, counter::getCount));
      return counter;
    }

    public Meter meter(String name, Meter meter) {
      register(name, id -> rises(id, meter::getCount));
      return meter;
    }

    public Gauge<?> gauge(String name, Gauge<?> gauge) {
      register(
          name,
          id -> {
            dev.reprise.api.Gauge level = pipeline.gauge(id);
            return () -> {
              switch (gauge.getValue()) {
                case Number number -> level.set(number.doubleValue());
                case Boolean truth -> level.set(truth ? 1 : 0);
                case null,
                    default -> {} // Flink's own reporter for Prometheus passes over these too.
              }
            };
          });
      return gauge;
    }

    public Histogram histogram(String name, Histogram histogram) {
      register(
          name,
          id -> {
            Runnable count = rises(id + "_count", histogram::getCount);
            dev.reprise.api.Gauge median = pipeline.gauge(id + "_p50");
            dev.reprise.api.Gauge tail = pipeline.gauge(id + "_p99");
            long[] nextReading = {1};
            return () -> {
              count.run();
              if (histogram.getCount() >= nextReading[0]) {
                nextReading[0] = histogram.getCount() + UPDATES_PER_READING;
                HistogramStatistics statistics = histogram.getStatistics();
                median.set(statistics.getQuantile(0.5));
                tail.set(statistics.getQuantile(0.99));
              }
            };
          });
      return histogram;
    }

    public String getMetricIdentifier(String name) {
      String whole = String.join("_", with(name));
      String id = whole.replaceAll("[^A-Za-z0-9_-]", "_").replaceFirst("^(?![A-Za-z])", "m_");
      return id.length() <= LONGEST_NAME ? id : "%.39s_%08x".formatted(id, whole.hashCode());
    }

    /** As in Flink, the first metric of a name is the one that is reported. */
    private void register(String name, Function<String, Runnable> reading) {
      readings.computeIfAbsent(getMetricIdentifier(name), reading);
    }

    private List<String> with(String name) {
      return Stream.concat(path.stream(), Stream.of(name)).toList();
    }
  }

  private static final class Forwarded implements Counter {
    private final dev.reprise.api.Counter counter;
    private long count;

    Forwarded(dev.reprise.api.Counter counter) {
      this.counter = counter;
    }

    @Override
    public void inc() {
      inc(1);
    }

    @Override
    public void inc(long amount) {
      counter.add(amount);
      count += amount;
    }

    @Override
    public void dec() {
      dec(1);
    }

    @Override
    public void dec(long amount) {
      throw NotHosted.because("Counter.dec", "use a gauge");
    }

    @Override
    public long getCount() {
      return count;
    }
  }
}
