package dev.reprise.flink;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.flink.FlinkFunctions.Rises;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.functions.RichFunction;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.Meter;
import org.apache.flink.metrics.MeterView;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.SimpleCounter;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.TimerService;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.BroadcastProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedBroadcastProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowStagger;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.Test;

/** What needs a clock that the test moves, and what is refused. */
@SuppressWarnings("SameNameButDifferent") // Each kind of function has its own Context.
class HostingTest {
  private static final FlinkType<String> TEXT = FlinkType.of(String.class);

  static TestPipeline hosting(Function<FlinkStream<String>, FlinkStream<String>> wiring) {
    return TestPipeline.of(wired(wiring)).partitions("in", 1);
  }

  static Supplier<PipelineDefinition> wired(
      Function<FlinkStream<String>, FlinkStream<String>> wiring) {
    return () ->
        pipeline ->
            wiring
                .apply(new FlinkJob(pipeline).read("in", TEXT, Format.text()).untimed())
                .writeTo("out", Format.text());
  }

  static FlinkKeyedStream<String, String> keyed(FlinkStream<String> in) {
    return in.keyBy(TEXT, _ -> "key");
  }

  /** Prints its states for "?", and otherwise writes the word to each. */
  static class Remember extends RichFlatMapFunction<String, String> {
    private final StateTtlConfig lifetime;
    private transient ValueState<String> last;
    private transient ListState<String> all;
    private transient MapState<String, String> seen;

    Remember(StateTtlConfig lifetime) {
      this.lifetime = lifetime;
    }

    @Override
    public void open(OpenContext context) {
      var value = new ValueStateDescriptor<>("last", String.class);
      var list = new ListStateDescriptor<>("all", String.class);
      var map = new MapStateDescriptor<>("seen", String.class, String.class);
      if (lifetime.isEnabled()) {
        List.of(value, list, map).forEach(it -> it.enableTimeToLive(lifetime));
      }
      last = getRuntimeContext().getState(value);
      all = getRuntimeContext().getListState(list);
      seen = getRuntimeContext().getMapState(map);
    }

    @Override
    public void flatMap(String word, Collector<String> out) throws Exception {
      if (word.equals("?")) {
        out.collect(
            last.value()
                + " "
                + all.get()
                + " "
                + new TreeSet<>(FlinkFunctions.listOf(seen.keys())));
      } else {
        last.update(word);
        all.add(word);
        seen.put(word, word.equals("a") ? null : word);
      }
    }
  }

  private static TestPipeline remembering(StateTtlConfig.UpdateType renewal) {
    StateTtlConfig lifetime =
        StateTtlConfig.newBuilder(ofSeconds(10)).setUpdateType(renewal).build();
    return hosting(in -> keyed(in).flatMap("op", TEXT, new Remember(lifetime)));
  }

  @Test
  void eachElementExpiresByItself() {
    try (var test = remembering(StateTtlConfig.UpdateType.OnCreateAndWrite)) {
      test.send("in", "a").run().advanceClock(ofSeconds(1));
      test.send("in", "b").run().advanceClock(Duration.ofMillis(8_999));
      test.send("in", "?").run().advanceClock(Duration.ofMillis(1));
      test.send("in", "?").run().advanceClock(ofSeconds(1));
      assertThat(test.send("in", "?").finish().lines("out"))
          .containsExactly("b [a, b] [a, b]", "b [b] [b]", "null [] []");
    }
  }

  @Test
  void readingMayRenewState() {
    try (var test = remembering(StateTtlConfig.UpdateType.OnReadAndWrite)) {
      test.send("in", "a", "b").run().advanceClock(ofSeconds(9));
      test.send("in", "?").run().advanceClock(ofSeconds(9));
      test.send("in", "?").run().advanceClock(ofSeconds(10));
      assertThat(test.send("in", "?").finish().lines("out"))
          .containsExactly("b [a, b] [a, b]", "b [a, b] [a, b]", "null [] []");
    }
  }

  @Test
  void aQuietKeyIsSweptAndThenLeftAlone() {
    try (var test = remembering(StateTtlConfig.UpdateType.OnCreateAndWrite)) {
      long written = test.send("in", "a", "b").run().events();
      long swept = test.advanceClock(ofSeconds(10)).events();
      assertThat(swept).isGreaterThan(written);
      assertThat(test.advanceClock(ofSeconds(100)).events()).isEqualTo(swept);
    }
  }

  @Test
  void stateThatAnUpgradeGivesALifetimeStartsItsLifeWhenNextUsed() {
    try (var test =
        hosting(in -> keyed(in).flatMap("op", TEXT, new Remember(StateTtlConfig.DISABLED)))) {
      test.send("in", "a", "b").run().advanceClock(ofSeconds(60));
      test.keepState("op")
          .upgrade(
              wired(in ->
                  keyed(in)
                      .flatMap(
                          "op",
                          TEXT,
                          new Remember(StateTtlConfig.newBuilder(ofSeconds(10)).build()))));
      test.send("in", "?").run().advanceClock(ofSeconds(10));
      assertThat(test.send("in", "?").finish().lines("out"))
          .containsExactly("b [a, b] [a, b]", "null [] []");
    }
  }

  private static FlinkStream<String> joining(
      FlinkStream<String> in, FlinkType<Tuple1<String>> type) {
    return in.map(type, Tuple1::of)
        .keyBy(type, _ -> Tuple1.of("key"))
        .reduce("op", (all, next) -> Tuple1.of(all.f0 + next.f0))
        .map(TEXT, all -> all.f0);
  }

  @Test
  void genericStateSurvivesTheRenumberingOfItsAnonymousType() {
    try (var test = hosting(in -> joining(in, new FlinkType<>() {}))) {
      test.send("in", "a").run().upgrade(wired(in -> joining(in, new FlinkType<>() {})));
      assertThat(test.send("in", "b").finish().lines("out")).containsExactly("a", "ab");
    }
  }

  static class Remind extends KeyedProcessFunction<String, String, String> {
    @Override
    public void processElement(String seconds, Context context, Collector<String> out) {
      TimerService timers = context.timerService();
      long due = timers.currentProcessingTime() + 1000 * Math.abs(Long.parseLong(seconds));
      if (seconds.startsWith("-")) {
        timers.deleteProcessingTimeTimer(due);
      } else {
        timers.registerProcessingTimeTimer(due);
      }
      assertThat(context.timestamp()).isNull();
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<String> out) {
      out.collect(
          context.timeDomain() + " " + (context.timerService().currentProcessingTime() - time));
    }
  }

  @Test
  void clockTimersFireOnceWhenDueAndNotAtTheEnd() {
    try (var test = hosting(in -> keyed(in).process("op", TEXT, new Remind()))) {
      test.send("in", "1", "1", "2", "3", "-2", "60").run().advanceClock(ofSeconds(5));
      assertThat(test.finish().lines("out"))
          .containsExactly("PROCESSING_TIME 4000", "PROCESSING_TIME 2000");
    }
  }

  @Test
  void processingTimeWindowsFollowTheClock() {
    try (var test =
        hosting(in ->
            keyed(in)
                .window(TumblingProcessingTimeWindows.of(ofSeconds(10)))
                .reduce("op", String::concat))) {
      test.send("in", "a", "b").run().advanceClock(ofSeconds(10));
      test.send("in", "c").run().advanceClock(ofSeconds(10));
      assertThat(test.send("in", "unfinished").finish().lines("out")).containsExactly("ab", "c");
    }
  }

  @Test
  void aProcessingTimeWindowHasOneResultThoughARecordComesInItsLastMillisecond() {
    try (var test =
        hosting(in ->
            keyed(in)
                .window(TumblingProcessingTimeWindows.of(ofSeconds(10)))
                .reduce("op", String::concat))) {
      test.send("in", "a").advanceClock(ofMillis(9_999));
      test.send("in", "b").advanceClock(ofSeconds(10));
      assertThat(test.finish().lines("out")).containsExactly("ab");
    }
  }

  @Test
  void aClockTimerFiresOnceThoughItIsSetAgainInItsOwnMillisecond() {
    try (var test = hosting(in -> keyed(in).process("op", TEXT, new Remind()))) {
      test.send("in", "1").advanceClock(ofSeconds(1));
      test.send("in", "0").advanceClock(ofSeconds(1));
      assertThat(test.finish().lines("out")).containsExactly("PROCESSING_TIME 1000");
    }
  }

  /** Adds each word to lists that it has read from state. */
  static class Gather extends RichMapFunction<String, String> {
    private transient ValueState<List<String>> all;
    private transient MapState<Integer, List<String>> byLength;

    @Override
    public void open(OpenContext context) {
      all = getRuntimeContext().getState(new ValueStateDescriptor<>("a", Types.LIST(Types.STRING)));
      byLength =
          getRuntimeContext()
              .getMapState(new MapStateDescriptor<>("b", Types.INT, Types.LIST(Types.STRING)));
    }

    @Override
    public String map(String word) throws Exception {
      if (all.value() == null) {
        all.update(new ArrayList<>());
      }
      if (!byLength.contains(word.length())) {
        byLength.put(word.length(), new ArrayList<>());
      }
      all.value().add(word);
      byLength.get(word.length()).add(word);
      return all.value() + " " + byLength.get(word.length());
    }
  }

  @Test
  void aListFromStateCanBeChanged() {
    try (var test = hosting(in -> keyed(in).map("op", TEXT, new Gather()))) {
      assertThat(test.send("in", "a", "bb", "c").finish().lines("out"))
          .containsExactly("[a] [a]", "[a, bb] [bb]", "[a, bb, c] [a, c]");
    }
  }

  static class Same extends RichMapFunction<String, String> {
    @Override
    public String map(String word) throws IOException {
      return word;
    }
  }

  static class Closing extends Same {
    @Override
    public void close() {}
  }

  static class Checkpointed extends Same implements CheckpointedFunction {
    @Override
    public void snapshotState(FunctionSnapshotContext context) {}

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }

  static class Opening extends Same {
    private final Consumer<RuntimeContext> opening;

    Opening(Consumer<RuntimeContext> opening) {
      this.opening = opening;
    }

    @Override
    public void open(OpenContext context) {
      opening.accept(getRuntimeContext());
    }
  }

  static class Clearing extends KeyedBroadcastProcessFunction<String, String, String, String> {
    @Override
    public void processElement(String word, ReadOnlyContext context, Collector<String> out) {}

    @Override
    public void processBroadcastElement(String word, Context context, Collector<String> out)
        throws Exception {
      context.applyToKeyedState(Rises.LAST, (_, state) -> state.clear());
    }
  }

  static class Translating extends BroadcastProcessFunction<String, String, String> {
    private static final MapStateDescriptor<String, String> WORDS =
        new MapStateDescriptor<>("words", String.class, String.class);

    @Override
    public void processElement(String word, ReadOnlyContext context, Collector<String> out)
        throws Exception {
      out.collect("" + context.getBroadcastState(WORDS).get(word));
    }

    @Override
    public void processBroadcastElement(String rule, Context context, Collector<String> out)
        throws Exception {
      if (rule.equals("?")) {
        out.collect("asked");
      }
      context.getBroadcastState(WORDS).put(rule.substring(0, 1), rule.substring(1));
    }
  }

  @Test
  void anUntimedBroadcastStreamHoldsNoLaterWindowBack() {
    PipelineDefinition wiring =
        pipeline -> {
          var job = new FlinkJob(pipeline);
          keyed(
                  job.read("in", TEXT, Format.text())
                      .eventTime(_ -> 5, Duration.ZERO)
                      .connectBroadcast(job.read("rules", TEXT, Format.text()).untimed())
                      .process("translate", TEXT, new Translating()))
              .window(TumblingEventTimeWindows.of(ofSeconds(1)))
              .reduce("op", String::concat)
              .writeTo("out", Format.text());
        };
    try (var test = TestPipeline.of(() -> wiring).partitions("in", 1)) {
      test.send("rules", "aX").run().send("in", "a", "b").advanceWatermark("in", 2_000);
      assertThat(test.lines("out")).containsExactly("Xnull");
      assertThatThrownBy(() -> test.send("rules", "?").run())
          .hasStackTraceContaining("emittingOnBroadcast()");
    }
  }

  static class Counting extends RichMapFunction<String, String> {
    private final List<String> names;
    private final Map<String, ValueState<Long>> counts = new TreeMap<>();

    Counting(String... names) {
      this.names = List.of(names);
    }

    @Override
    public void open(OpenContext context) {
      names.forEach(it ->
          counts.put(it, getRuntimeContext().getState(new ValueStateDescriptor<>(it, Long.class))));
    }

    @Override
    public String map(String name) throws IOException {
      ValueState<Long> count = Objects.requireNonNull(counts.get(name));
      count.update(count.value() == null ? 1 : count.value() + 1);
      return name + count.value();
    }
  }

  @Test
  void anUpgradeMatchesValueStatesByName() {
    try (var test = hosting(in -> keyed(in).map("op", TEXT, new Same()))) {
      test.send("in", "none")
          .run()
          .upgrade(wired(in -> keyed(in).map("op", TEXT, new Counting("m"))));
      test.send("in", "m", "m")
          .run()
          .upgrade(wired(in -> keyed(in).map("op", TEXT, new Counting("a", "m"))));
      assertThat(test.send("in", "a", "m").finish().lines("out"))
          .containsExactly("none", "m1", "m2", "a1", "m3");
    }
  }

  private static Function<FlinkStream<String>, FlinkStream<String>> totalling(
      FlinkType<Tuple1<Long>> type) {
    return in ->
        in.map(type, _ -> Tuple1.of(1L))
            .keyBy(TEXT, _ -> "key")
            .reduce("op", (all, next) -> Tuple1.of(all.f0 + next.f0))
            .map(TEXT, Tuple1::toString);
  }

  @Test
  void anUpgradeThatWouldStoreStateAsTextOrStopDoingSoIsRefused() {
    var plain = new FlinkType<Tuple1<Long>>() {};
    for (var types : List.of(List.of(plain.asText(), plain), List.of(plain, plain.asText()))) {
      try (var test = hosting(totalling(types.getFirst()))) {
        test.send("in", "a").run();
        assertThatThrownBy(() -> test.upgrade(wired(totalling(types.getLast()))))
            .hasMessageContaining("flink_reduced");
      }
    }
  }

  private static void assertRefused(
      Function<FlinkStream<String>, FlinkStream<String>> wiring, String words) {
    assertThatThrownBy(
            () -> {
              try (var test = hosting(wiring)) {
                test.run();
              }
            })
        .hasStackTraceContaining(words);
  }

  @Test
  void whatIsNotHostedIsRefusedBeforeAnyRecord() {
    assertRefused(in -> in.map(TEXT, new Closing()), "neverClosing(Closing.class)");
    assertRefused(in -> in.map(TEXT, new Checkpointed()), "CheckpointedFunction, which");
    assertRefused(
        in -> in.map(TEXT, new Opening(it -> it.getLongCounter("n"))),
        "RuntimeContext.getLongCounter");
    assertRefused(
        in -> in.map(TEXT, new Opening(RuntimeContext::getTaskInfo)), "RuntimeContext.getTaskInfo");
    assertRefused(
        in -> in.map(TEXT, new Opening(it -> it.getState(Rises.LAST))), "straight after keyBy");
    assertRefused(
        in -> keyed(in).storing("typo", TEXT).map("op", TEXT, new Same()), "storing names 'typo'");
    assertRefused(
        in -> keyed(in).connectBroadcast(in).process("op", TEXT, new Clearing()),
        "applyToKeyedState, which " + Clearing.class.getName());
    assertRefused(
        in ->
            keyed(in)
                .window(TumblingEventTimeWindows.of(ofSeconds(1)))
                .reduce("op", String::concat),
        "untimed");
    assertRefused(
        in ->
            keyed(in)
                .window(
                    TumblingProcessingTimeWindows.of(
                        ofSeconds(1), Duration.ZERO, WindowStagger.RANDOM))
                .reduce("op", String::concat),
        "WindowStagger");
    assertRefused(in -> in.getSideOutput(FlinkFunctions.ASIDE), "straight from the results");
    assertRefused(
        in -> {
          var twice = new Same();
          return in.map(TEXT, twice).map(TEXT, twice);
        },
        "already in use");
  }

  /** As a function that was built for Flink 1.20 has it. */
  static class OldOpen extends Same {
    private transient String suffix;

    @SuppressWarnings("MissingOverride")
    public void open(Configuration parameters) {
      suffix = "!";
    }

    @Override
    public String map(String word) {
      return word + suffix;
    }
  }

  @Test
  void theOldOpenIsCalledOrElseRefused() {
    if (Stream.of(RichFunction.class.getMethods())
        .anyMatch(it -> List.of(it.getParameterTypes()).contains(Configuration.class))) {
      try (var test = hosting(in -> in.map(TEXT, new OldOpen()))) {
        assertThat(test.send("in", "a").finish().lines("out")).containsExactly("a!");
      }
    } else {
      assertRefused(in -> in.map(TEXT, new OldOpen()), "open(Configuration)");
    }
  }

  @Test
  void aNullThatNoFilterDropsFailsItsEvent() {
    try (var test = hosting(in -> in.map(TEXT, _ -> null).filter(_ -> true))) {
      assertThatThrownBy(() -> test.send("in", "a").run())
          .hasStackTraceContaining("the null record that");
    }
  }

  @Test
  void aCheckedExceptionIsTheFailuresOwnCause() {
    MapFunction<String, String> failing =
        _ -> {
          throw new IOException("no such word");
        };
    try (var test = hosting(in -> keyed(in).map("op", TEXT, failing))) {
      assertThatThrownBy(() -> test.send("in", "a").run())
          .rootCause()
          .isInstanceOf(IOException.class)
          .hasMessage("no such word");
    }
  }

  @Test
  void metricsBecomeThePipelinesCountersAndGauges() {
    Map<String, Double> reported = new TreeMap<>();
    @SuppressWarnings({"EffectivelyPrivate", "UnusedMethod"}) // A proxy calls them.
    record Metrics(Map<String, Double> values) {
      public dev.reprise.api.Counter counter(String name) {
        return amount -> values.merge(name, (double) amount, Double::sum);
      }

      public dev.reprise.api.Gauge gauge(String name) {
        return level -> values.put(name, level);
      }
    }
    var metrics = new HostedMetrics(NotHosted.beyond(Pipeline.class, new Metrics(reported)));
    MetricGroup group = metrics.root().addGroup("shop", "a.b");
    group.counter("sales").inc(2);
    Counter own = group.counter("own", new SimpleCounter());
    Meter rate = metrics.root().meter("rate", new MeterView(60));
    group.gauge("level", own::getCount);
    for (int call = 0; call < 3; call++) {
      own.inc(5);
      rate.markEvent();
      metrics.publish();
    }
    assertThat(reported)
        .isEqualTo(
            Map.of(
                "shop_a_b_sales", 2.0, "shop_a_b_own", 15.0, "shop_a_b_level", 15.0, "rate", 3.0));
  }
}
