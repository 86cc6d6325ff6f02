package dev.reprise.flink;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.flink.HostingTest.Opening;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.BitSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.co.BroadcastProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An upgrade passes hosted state on only if both versions mean the same by it. */
@SuppressWarnings({"serial", "NullAway"})
class HostedUpgradeTest {
  private static final FlinkType<String> TEXT = FlinkType.of(String.class);

  interface Wiring extends Function<FlinkStream<String>, FlinkStream<String>> {}

  record Change(String named, Wiring before, Wiring after) {
    @Override
    public String toString() {
      return named;
    }
  }

  static Stream<Change> changes() {
    var minutes = TumblingEventTimeWindows.of(ofSeconds(60));
    return Stream.of(
        windows(minutes, TumblingEventTimeWindows.of(ofSeconds(120))),
        windows(minutes, TumblingEventTimeWindows.of(ofSeconds(60), ofSeconds(5))),
        windows(
            SlidingEventTimeWindows.of(ofSeconds(60), ofSeconds(10)),
            SlidingEventTimeWindows.of(ofSeconds(60), ofSeconds(20))),
        windows(
            EventTimeSessionWindows.withGap(ofSeconds(9)),
            EventTimeSessionWindows.withGap(ofSeconds(8))),
        windows(
            EventTimeSessionWindows.withDynamicGap(_ -> 9_000),
            EventTimeSessionWindows.withDynamicGap(_ -> 8_000)),
        new Change(
            "lateness",
            in -> keyed(in).window(minutes).reduce("op", String::concat),
            in ->
                keyed(in)
                    .window(minutes)
                    .allowedLateness(ofSeconds(1))
                    .reduce("op", String::concat)),
        new Change(
            "aggregate",
            in -> keyed(in).window(minutes).aggregate("op", TEXT, TEXT, new Fold(String::concat)),
            in -> keyed(in).window(minutes).aggregate("op", TEXT, TEXT, new Fold((a, b) -> b + a))),
        new Change(
            "aggregate",
            in -> keyed(in).reduce("op", String::concat),
            in -> keyed(in).reduce("op", (a, b) -> b + a)),
        new Change("time to live", keeping(TreeSet.class, false), keeping(TreeSet.class, true)),
        new Change("java.util.BitSet", keeping(TreeSet.class, false), keeping(BitSet.class, false)),
        new Change(
            "state kept",
            keeping(TreeSet.class, false),
            in ->
                keyed(in)
                    .map(
                        "op",
                        TEXT,
                        new Opening(it ->
                            it.getMapState(
                                new MapStateDescriptor<>("kept", Long.class, Long.class))))),
        new Change(
            "broadcast state rules",
            in -> in.connectBroadcast(in).process("op", TEXT, new Rules<>(Long.class, 1L)),
            in -> in.connectBroadcast(in).process("op", TEXT, new Rules<>(Integer.class, 1))));
  }

  private static FlinkKeyedStream<String, String> keyed(FlinkStream<String> in) {
    return HostingTest.keyed(in);
  }

  private static Change windows(
      WindowAssigner<Object, TimeWindow> before, WindowAssigner<Object, TimeWindow> after) {
    return new Change(
        "its window",
        in -> keyed(in).window(before).reduce("op", String::concat),
        in -> keyed(in).window(after).reduce("op", String::concat));
  }

  private static <T> Wiring keeping(Class<T> type, boolean expires) {
    return in -> {
      var descriptor = new ValueStateDescriptor<>("kept", type);
      if (expires) {
        descriptor.enableTimeToLive(StateTtlConfig.newBuilder(ofSeconds(9)).build());
      }
      Supplier<T> make = () -> UserCode.get(() -> type.getConstructor().newInstance());
      return keyed(in).map("op", TEXT, new KeptWholeTest.Keep<>(descriptor, make, it -> it));
    };
  }

  /** As many do, it can't merge. */
  record Fold(BinaryOperator<String> step) implements AggregateFunction<String, String, String> {
    @Override
    public String createAccumulator() {
      return "";
    }

    @Override
    public String add(String record, String total) {
      return step.apply(total, record);
    }

    @Override
    public String getResult(String total) {
      return total;
    }

    @Override
    public String merge(String one, String other) {
      throw new UnsupportedOperationException();
    }
  }

  static final class Rules<K> extends BroadcastProcessFunction<String, String, String> {
    private final MapStateDescriptor<K, String> rules;
    private final K key;

    Rules(Class<K> keys, K key) {
      this.rules = new MapStateDescriptor<>("rules", keys, String.class);
      this.key = key;
    }

    @Override
    public void processElement(String word, ReadOnlyContext context, Collector<String> out) {
      out.collect(word);
    }

    @Override
    public void processBroadcastElement(String rule, Context context, Collector<String> out)
        throws Exception {
      context.getBroadcastState(rules).put(key, rule);
    }
  }

  private static Supplier<PipelineDefinition> wired(Wiring wiring) {
    return () ->
        pipeline ->
            wiring
                .apply(
                    new FlinkJob(pipeline)
                        .read("in", TEXT, Format.text())
                        .eventTime(_ -> 1_000, Duration.ZERO))
                .writeTo("out", Format.text());
  }

  private static TestPipeline started(Wiring wiring) {
    return TestPipeline.of(wired(wiring)).partitions("in", 1).send("in", "a", "b", "c").run();
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aChangeOfMeaningIsRefusedAndNamed(Change change) {
    try (var test = started(change.before)) {
      assertThatThrownBy(() -> test.upgrade(wired(change.after)))
          .hasMessageContainingAll(change.named, "--keep-state op");
    }
  }

  @ParameterizedTest
  @MethodSource("changes")
  void theSameMeaningCarriesOn(Change change) {
    try (var upgraded = started(change.before).upgrade(wired(change.before));
        var same = started(change.before)) {
      assertThat(upgraded.send("in", "d").finish().lines("out"))
          .isNotEmpty()
          .isEqualTo(same.send("in", "d").finish().lines("out"));
    }
  }
}
