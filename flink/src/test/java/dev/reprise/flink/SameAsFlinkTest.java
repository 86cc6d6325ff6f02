package dev.reprise.flink;

import static dev.reprise.flink.FlinkFunctions.ASIDE;
import static dev.reprise.flink.FlinkFunctions.LATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.flink.FlinkFunctions.AddPairs;
import dev.reprise.flink.FlinkFunctions.Balance;
import dev.reprise.flink.FlinkFunctions.Churn;
import dev.reprise.flink.FlinkFunctions.Describe;
import dev.reprise.flink.FlinkFunctions.Largest;
import dev.reprise.flink.FlinkFunctions.Limits;
import dev.reprise.flink.FlinkFunctions.Mean;
import dev.reprise.flink.FlinkFunctions.Rename;
import dev.reprise.flink.FlinkFunctions.Repeat;
import dev.reprise.flink.FlinkFunctions.Rises;
import dev.reprise.flink.FlinkFunctions.Running;
import dev.reprise.flink.FlinkFunctions.Sale;
import dev.reprise.flink.FlinkFunctions.SaleSchema;
import dev.reprise.flink.FlinkFunctions.Scale;
import dev.reprise.flink.FlinkFunctions.Sides;
import dev.reprise.flink.FlinkFunctions.Sorted;
import dev.reprise.flink.FlinkFunctions.Split;
import dev.reprise.flink.FlinkFunctions.Stamp;
import dev.reprise.flink.FlinkFunctions.Timeouts;
import dev.reprise.flink.LooseFunctions.Both;
import dev.reprise.flink.LooseFunctions.BothTimes;
import dev.reprise.flink.LooseFunctions.Compare;
import dev.reprise.flink.LooseFunctions.Count;
import dev.reprise.flink.LooseFunctions.Event;
import dev.reprise.flink.LooseFunctions.Extremes;
import dev.reprise.flink.LooseFunctions.Longer;
import dev.reprise.flink.LooseFunctions.Loosen;
import dev.reprise.flink.LooseFunctions.Mark;
import dev.reprise.flink.LooseFunctions.Tally;
import dev.reprise.flink.LooseFunctions.WithEnd;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.BoundedOutOfOrdernessWatermarks;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs each kind of function on Flink and on Reprise, over the same random sales, some of which are
 * late. {@code -Dflink.seeds=N} tries more.
 */
class SameAsFlinkTest {
  private static final long LAG = 40;
  private static final FlinkType<String> TEXT = FlinkType.of(String.class);
  private static final FlinkType<Sale> SALE = FlinkType.of(Sale.class);
  private static final FlinkType<Tuple2<String, Long>> PAIR = new FlinkType<>() {};
  private static final FlinkType<Tuple2<Long, Long>> TOTAL = new FlinkType<>() {};
  private static final FlinkType<Event> EVENT = FlinkType.of(Event.class);
  private static final FlinkType<Row> ROW = FlinkType.of(Row.class);

  private record Case(
      String name,
      Function<DataStream<Sale>, DataStream<?>> onFlink,
      Function<FlinkStream<Sale>, FlinkStream<?>> onReprise) {}

  private static final List<Case> CASES =
      List.of(
          new Case(
              "own fields, and a result that the next function changes",
              in -> in.filter(it -> it.amount > 9).map(new Scale(3)).map(new Rename()),
              in -> in.filter(it -> it.amount > 9).map(SALE, new Scale(3)).map(TEXT, new Rename())),
          new Case(
              "two branches that change their records",
              in -> in.map(new Rename()).union(in.map(new Rename())),
              in -> in.map(TEXT, new Rename()).union(in.map(TEXT, new Rename()))),
          new Case(
              "a null that a filter drops",
              in -> in.map(it -> it.amount % 2 == 0 ? null : it).filter(Objects::nonNull),
              in -> in.map(SALE, it -> it.amount % 2 == 0 ? null : it).filter(Objects::nonNull)),
          new Case(
              "reduce of tuples",
              in -> pairs(in).reduce(new AddPairs()),
              in -> pairs(in).reduce("op", new AddPairs())),
          new Case(
              "process with no key",
              in -> both(in.process(new Split())),
              in -> both(in.process(TEXT, new Split()))),
          new Case(
              "state that is asked for late",
              in -> shops(in).filter(new Rises()),
              in -> shops(in).keeping(Rises.LAST).filter("op", new Rises())),
          new Case(
              "every kind of state",
              in -> shops(in).flatMap(new Churn(null)),
              in -> shops(in).flatMap("op", TEXT, new Churn(null))),
          new Case(
              "every kind of state, with a lifetime",
              in -> shops(in).flatMap(new Churn(Duration.ofDays(1))),
              in -> shops(in).flatMap("op", TEXT, new Churn(Duration.ofDays(1)))),
          new Case(
              "state that is emitted",
              in -> shops(in).map(new Running()).map(new Rename()),
              in -> shops(in).map("op", SALE, new Running()).map(TEXT, new Rename())),
          new Case(
              "timers",
              in -> both(shops(in).process(new Timeouts())),
              in -> both(shops(in).process("op", TEXT, new Timeouts()))),
          new Case(
              "timers at the first and the last of all times",
              in -> shops(in).process(new Extremes()),
              in -> shops(in).process("op", TEXT, new Extremes())),
          new Case(
              "co-process",
              in -> shops(in).connect(pairs(in)).process(new Balance()),
              in -> shops(in).connect(pairs(in)).process("op", TEXT, new Balance())),
          new Case(
              "co-map",
              in -> shops(in).connect(pairs(in)).map(new Sides()),
              in -> shops(in).connect(pairs(in)).map("op", TEXT, new Sides())),
          new Case(
              "tumbling windows with lateness",
              in ->
                  shops(in)
                      .window(tumbling())
                      .allowedLateness(ofMillis(60))
                      .process(new Describe<>())
                      .process(new Stamp()),
              in ->
                  shops(in)
                      .keeping(Describe.RESULTS)
                      .window(tumbling())
                      .allowedLateness(ofMillis(60))
                      .process("op", TEXT, new Describe<>())
                      .process(TEXT, new Stamp())),
          new Case(
              "late records",
              in ->
                  shops(in)
                      .window(sliding())
                      .sideOutputLateData(LATE)
                      .reduce(new Largest())
                      .getSideOutput(LATE),
              in ->
                  shops(in)
                      .window(sliding())
                      .sideOutputLateData(LATE)
                      .reduce("op", new Largest())
                      .getSideOutput(LATE)),
          new Case(
              "sliding aggregate",
              in -> shops(in).window(sliding()).aggregate(new Mean(), new Describe<>()),
              in ->
                  shops(in)
                      .keeping(Describe.RESULTS)
                      .window(sliding())
                      .aggregate("op", TOTAL, TEXT, new Mean(), new Describe<>())),
          new Case(
              "sliding reduce with lateness",
              in ->
                  shops(in)
                      .window(sliding())
                      .allowedLateness(ofMillis(45))
                      .reduce(new Largest(), new Sorted()),
              in ->
                  shops(in)
                      .window(sliding())
                      .allowedLateness(ofMillis(45))
                      .reduce("op", TEXT, new Largest(), new Sorted())),
          new Case(
              "sessions' records",
              in -> shops(in).window(sessions()).apply(new Sorted()),
              in -> shops(in).window(sessions()).apply("op", TEXT, new Sorted())),
          new Case(
              "sessions' totals with lateness",
              in ->
                  shops(in)
                      .window(sessions())
                      .allowedLateness(ofMillis(50))
                      .aggregate(new Mean())
                      .process(new Stamp()),
              in ->
                  shops(in)
                      .window(sessions())
                      .allowedLateness(ofMillis(50))
                      .aggregate("op", TOTAL, TEXT, new Mean())
                      .process(TEXT, new Stamp())),
          new Case(
              "broadcast",
              in -> shops(in).connect(in.broadcast(Limits.LIMITS)).process(new Limits()),
              in -> shops(in).connectBroadcast(in).process("op", TEXT, new Limits())),
          new Case(
              "two broadcast states with no key",
              in -> in.connect(in.broadcast(Tally.FIRST, Tally.SEEN)).process(new Tally()),
              in -> in.connectBroadcast(in).process("op", TEXT, new Tally())),
          new Case(
              "subclasses, maps of anything, and rows",
              in ->
                  in.flatMap(new Loosen())
                      .map(new Mark())
                      .keyBy(it -> it.shop)
                      .map(
                          new Compare(),
                          Types.ROW(Types.STRING, Types.LONG, Types.STRING, Types.STRING))
                      .keyBy(it -> Row.of(it.getField(0)), Types.ROW(Types.STRING))
                      .reduce(new Longer()),
              in ->
                  in.flatMap(EVENT, new Loosen())
                      .map(EVENT, new Mark())
                      .keyBy(TEXT, it -> it.shop)
                      .map("op", ROW, new Compare())
                      .keyBy(ROW, it -> Row.of(it.getField(0)))
                      .reduce("longer", new Longer())),
          new Case(
              "sums and extremes",
              in -> pairs(in).sum(1).keyBy(it -> it.f0, Types.STRING).window(tumbling()).maxBy(1),
              in ->
                  pairs(in)
                      .reduce("sum", FlinkAggregations.sum(PAIR, "f1"))
                      .keyBy(TEXT, it -> it.f0)
                      .window(tumbling())
                      .reduce("op", FlinkAggregations.maxBy(PAIR, "f1"))),
          new Case(
              "the least of a field",
              in -> shops(in).min("amount"),
              in -> shops(in).reduce("op", FlinkAggregations.min(SALE, "amount"))),
          new Case(
              "co-flat-map with no key",
              in -> in.connect(in.flatMap(new Repeat())).flatMap(new Both()),
              in -> in.connect(in.flatMap(PAIR, new Repeat())).flatMap("op", TEXT, new Both())),
          new Case(
              "keyed co-flat-map",
              in -> shops(in).connect(pairs(in)).flatMap(new Both()),
              in -> shops(in).connect(pairs(in)).flatMap("op", TEXT, new Both())),
          new Case(
              "co-process with no key",
              in -> both(in.connect(in.flatMap(new Repeat())).process(new BothTimes())),
              in ->
                  both(
                      in.connect(in.flatMap(PAIR, new Repeat()))
                          .process("op", TEXT, new BothTimes()))),
          new Case(
              "windows of all records",
              in -> both(in.windowAll(sliding()).process(new Count())),
              in -> both(in.windowAll(sliding()).process("op", TEXT, new Count()))),
          new Case(
              "totals of all records",
              in -> in.windowAll(tumbling()).aggregate(new Mean(), new WithEnd()),
              in ->
                  in.windowAll(tumbling())
                      .aggregate("op", TOTAL, TEXT, new Mean(), new WithEnd())));

  @TestFactory
  Stream<DynamicTest> eachFunctionGivesWhatItDoesOnFlink() {
    return IntStream.rangeClosed(1, Integer.getInteger("flink.seeds", 1))
        .boxed()
        .flatMap(seed -> {
          List<Sale> sales = sales(new Random(seed));
          Map<Integer, List<String>> expected = UserCode.get(() -> onFlink(sales));
          return IntStream.range(0, CASES.size())
              .mapToObj(i ->
                  DynamicTest.dynamicTest(
                      CASES.get(i).name + ", seed " + seed,
                      () ->
                          assertThat(onReprise(CASES.get(i), sales, seed))
                              .as("%s, seed %s", CASES.get(i).name, seed)
                              .isNotEmpty()
                              .containsExactlyInAnyOrderElementsOf(expected.get(i))));
        });
  }

  @TestFactory
  Stream<DynamicTest> eachRandomProgramGivesWhatItDoesOnRocksDb() throws Exception {
    int programs = 42 * Integer.getInteger("flink.seeds", 1);
    List<String> seeds = new Random(programs).longs(40).mapToObj(String::valueOf).toList();
    var settings = Configuration.fromMap(Map.of("state.backend.type", "rocksdb"));
    DataStream<String> in =
        StreamExecutionEnvironment.createLocalEnvironment(1, settings).fromData(seeds);
    Map<Integer, List<String>> expected =
        results(programs, i -> in.keyBy(_ -> "", Types.STRING).map(new RandomProgram(i)));
    return IntStream.range(0, programs)
        .mapToObj(i ->
            DynamicTest.dynamicTest(
                "program " + i,
                () -> {
                  try (var test =
                      HostingTest.hosting(
                          it -> it.keyBy(TEXT, _ -> "").map("op", TEXT, new RandomProgram(i)))) {
                    seeds.forEach(seed -> test.send("in", seed));
                    assertThat(test.finish().lines("out")).isEqualTo(expected.get(i));
                  }
                }));
  }

  private static List<Sale> sales(Random random) {
    return IntStream.range(0, 400)
        .mapToObj(i ->
            Sale.of(
                "shop" + random.nextInt(1 + random.nextInt(5)),
                1_000 + 5L * (2 * i - random.nextInt(random.nextInt(6) == 0 ? 60 : 8)),
                random.nextInt(100)))
        .toList();
  }

  private static List<String> onReprise(Case tested, List<Sale> sales, int seed) {
    PipelineDefinition wiring =
        pipeline -> {
          var job = new FlinkJob(pipeline);
          var in =
              job.read("sales", SALE, new SaleSchema()).eventTime(sale -> sale.time, ofMillis(LAG));
          tested.onReprise.apply(in).writeTo("out", it -> it.toString().getBytes(UTF_8));
        };
    try (var test = TestPipeline.of(() -> wiring).seed(seed).partitions("sales", 1)) {
      long highest = 0;
      for (Sale sale : sales) {
        if (sale.time > highest) {
          highest = sale.time;
          test.advanceWatermark("sales", highest - LAG - 1);
        }
        test.sendLines("sales", sale + "\n");
        test.run();
      }
      return test.sendLines("sales", "no sale\n").finish().lines("out");
    }
  }

  private static Map<Integer, List<String>> onFlink(List<Sale> sales) throws Exception {
    // Both must raise the watermark just before each sale. Here a record of the same time does so.
    List<Sale> heralded =
        sales.stream().flatMap(sale -> Stream.of(Sale.of("", sale.time, -1), sale)).toList();
    var flink = StreamExecutionEnvironment.createLocalEnvironment(1);
    DataStream<Sale> in =
        flink
            .fromData(heralded)
            .assignTimestampsAndWatermarks(
                WatermarkStrategy.<Sale>forGenerator(_ -> new AfterEachRecord())
                    .withTimestampAssigner((sale, _) -> sale.time))
            .filter(sale -> sale.amount >= 0);
    return results(CASES.size(), i -> CASES.get(i).onFlink.apply(in));
  }

  /** Runs so many streams as one job. */
  private static Map<Integer, List<String>> results(int count, IntFunction<DataStream<?>> streams)
      throws Exception {
    DataStream<Tuple2<Integer, String>> all =
        IntStream.range(0, count)
            .mapToObj(i -> numbered(i, streams.apply(i)))
            .reduce(DataStream::union)
            .orElseThrow();
    return all.executeAndCollect(Integer.MAX_VALUE >> 10).stream()
        .collect(
            Collectors.groupingBy(
                it -> it.f0, Collectors.mapping(it -> it.f1, Collectors.toList())));
  }

  private static DataStream<Tuple2<Integer, String>> numbered(int number, DataStream<?> results) {
    return results.map(
        it -> Tuple2.of(number, it.toString()), Types.TUPLE(Types.INT, Types.STRING));
  }

  /** Flink's usual generator waits for a timer, which would make lateness a matter of chance. */
  private static final class AfterEachRecord extends BoundedOutOfOrdernessWatermarks<Sale> {
    AfterEachRecord() {
      super(ofMillis(LAG));
    }

    @Override
    public void onEvent(Sale sale, long time, WatermarkOutput output) {
      super.onEvent(sale, time, output);
      onPeriodicEmit(output);
    }
  }

  private static TumblingEventTimeWindows tumbling() {
    return TumblingEventTimeWindows.of(ofMillis(100), ofMillis(15));
  }

  private static SlidingEventTimeWindows sliding() {
    return SlidingEventTimeWindows.of(ofMillis(90), ofMillis(30));
  }

  private static EventTimeSessionWindows sessions() {
    return EventTimeSessionWindows.withGap(ofMillis(30));
  }

  private static KeyedStream<Sale, String> shops(DataStream<Sale> in) {
    return in.keyBy(sale -> sale.shop);
  }

  private static FlinkKeyedStream<String, Sale> shops(FlinkStream<Sale> in) {
    return in.keyBy(TEXT, sale -> sale.shop);
  }

  private static KeyedStream<Tuple2<String, Long>, String> pairs(DataStream<Sale> in) {
    return in.flatMap(new Repeat()).keyBy(pair -> pair.f0, Types.STRING);
  }

  private static FlinkKeyedStream<String, Tuple2<String, Long>> pairs(FlinkStream<Sale> in) {
    return in.flatMap(PAIR, new Repeat()).keyBy(TEXT, pair -> pair.f0);
  }

  private static DataStream<String> both(SingleOutputStreamOperator<String> results) {
    return results.union(results.getSideOutput(ASIDE));
  }

  private static FlinkStream<String> both(FlinkStream<String> results) {
    return results.union(results.getSideOutput(ASIDE));
  }
}
