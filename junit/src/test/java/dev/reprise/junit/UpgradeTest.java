package dev.reprise.junit;

import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class UpgradeTest {
  record Event(String key, long ts, long n) {}

  record Old(long n, String gone) {}

  record New(@Nullable Double added, List<String> more, long n) {}

  record Text(String n) {}

  /** A type that holds a number. */
  record Held<H>(Class<H> type, LongFunction<H> of, ToLongFunction<H> n) {
    Aggregate<Event, H> sum() {
      return new Aggregate<>(
          type, it -> of.apply(it.n), (a, b) -> of.apply(n.applyAsLong(a) + n.applyAsLong(b)));
    }
  }

  private static final Held<Old> OLD = new Held<>(Old.class, n -> new Old(n, "x" + n), Old::n);
  private static final Held<New> NEW =
      new Held<>(New.class, n -> new New(1.0, List.of("y"), n), New::n);
  private static final Held<Text> TEXT = new Held<>(Text.class, n -> new Text("" + n), _ -> 0);

  private static KeyedFlow<String, Event> events(Pipeline pipeline) {
    return pipeline
        .read("in", Event.class)
        .eventTime(Event::ts, ofMillis(999_999))
        .keyBy(Event::key);
  }

  /** Keeps the type in every kind of state. */
  private static <H> Supplier<PipelineDefinition> everything(Held<H> held) {
    return () ->
        pipeline -> {
          var events = events(pipeline);
          var list = StateField.list("list", held.type);
          var map = StateField.map("map", Long.class, held.type);
          var total = StateField.total("total", held.sum());
          var table = events.mapValues(held.type, it -> held.of.apply(it.n)).broadcast("table");
          events
              .keeping(list, map, total)
              .reading(table)
              .process(
                  "fields",
                  held.type,
                  String.class,
                  (event, state, _) -> {
                    H value =
                        state.set(
                            held.of.apply(
                                event.n + held.n.applyAsLong(state.orElse(held.of.apply(0)))));
                    state.get(list).add(value);
                    state.get(map).put(event.ts, value);
                    state.get(total).add(event);
                    state.wakeAt(500_000);
                  },
                  (key, state, out) -> {
                    state
                        .get(list)
                        .forEach(it -> out.emit(key + " list " + held.n.applyAsLong(it)));
                    state
                        .get(map)
                        .forEach(it ->
                            out.emit(
                                key + " " + it.getKey() + " " + held.n.applyAsLong(it.getValue())));
                    out.emit(key + " total " + held.n.applyAsLong(state.get(total).get()));
                  })
              .writeTo("out");
          for (int slide : new int[] {10, 5_000}) {
            events
                .window(Windows.sliding(ofMillis(2L * slide), ofMillis(slide)))
                .aggregate(
                    "windows" + slide,
                    String.class,
                    held.sum(),
                    (key, window, sum) -> key + window + held.n.applyAsLong(sum))
                .writeTo("out");
          }
          events
              .sessions(ofMillis(2))
              .aggregate(
                  "sessions",
                  String.class,
                  held.sum(),
                  (key, window, sum) -> key + " session " + window + held.n.applyAsLong(sum))
              .writeTo("out");
          var values = events.mapValues(held.type, it -> held.of.apply(it.n));
          values
              .join(values, ofMillis(1_500), ofMillis(1_500))
              .inner(
                  "join",
                  String.class,
                  (a, b) -> held.n.applyAsLong(a) + " joins " + held.n.applyAsLong(b))
              .writeTo("out");
        };
  }

  private static List<Event> events(int from, int to) {
    return LongStream.range(from, to)
        .mapToObj(i -> new Event(i % 50 == 0 ? "rare" : "busy", 3 * i, i))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 700})
  void everyKindOfStateMayGainAndLoseFields(int before) {
    try (var upgraded = TestPipeline.of(everything(OLD));
        var unchanged = TestPipeline.of(everything(OLD))) {
      String[] all = {"table", "fields", "windows10", "windows5000", "sessions", "join"};
      upgraded.send("in", 0, events(0, before));
      assertThatThrownBy(() -> upgraded.upgrade(everything(NEW)))
          .hasMessageContaining("Old.gone is gone")
          .hasMessageContainingAll(
              Stream.of(all).map("--keep-state "::concat).toArray(String[]::new));
      upgraded.keepState(all).upgrade(everything(NEW));
      upgraded.send("in", 0, events(before, 900)).keepState(all).upgrade(everything(OLD));
      upgraded.send("in", 0, events(900, 1000)).finish();
      unchanged.send("in", 0, events(0, 1000)).finish();

      assertThat(upgraded.lines("out").stream().sorted().toList())
          .hasSizeGreaterThan(3_000)
          .isEqualTo(unchanged.lines("out").stream().sorted().toList());
    }
  }

  private static Supplier<PipelineDefinition> summing(
      String name, UnaryOperator<KeyedFlow<String, Event>> how) {
    return () ->
        pipeline ->
            how.apply(events(pipeline))
                .process(
                    name,
                    Old.class,
                    Long.class,
                    (event, state, _) -> {
                      state.set(new Old(state.orElse(new Old(0, "")).n + event.n, ""));
                      state.wakeAt(100);
                    },
                    (_, state, out) -> out.emit(state.get().n))
                .writeTo("out");
  }

  @Test
  void aValueAndItsTimerSurviveGainingAndLosingExpiryAndFields() {
    var plain = summing("sum", flow -> flow);
    var richer =
        summing(
            "sum",
            flow -> flow.keeping(StateField.list("list", Long.class)).expireAfter(ofMillis(900)));
    try (var test = TestPipeline.of(plain)) {
      test.send("in", new Event("a", 0, 1), new Event("b", 0, 10)).upgrade(richer);
      test.send("in", new Event("a", 0, 2));
      assertThatThrownBy(() -> test.upgrade(plain)).hasMessageContaining("its field list is gone");
      test.keepState("sum").upgrade(plain).send("in", new Event("a", 0, 4));

      assertThat(test.advanceWatermark("in", 100).output("out", Long.class))
          .containsExactlyInAnyOrder(7L, 10L);
      assertThat(test.finish().lines("out")).hasSize(2);
    }
  }

  @Test
  void whatWouldLoseOrMisreadStateIsRefusedByName() {
    refuses(everything(OLD), everything(TEXT), "Text.n", "it was long, and is now string");
    refuses(summing("sum", it -> it), summing("total", it -> it), "'sum'", "--drop sum");
    refuses(
        keeping(StateField.list("seen", Old.class)),
        keeping(StateField.list("seen", Text.class)),
        "the list seen",
        "Text.n");
    refuses(
        keeping(StateField.list("seen", Old.class)),
        keeping(StateField.list("met", Old.class)),
        "the list seen is gone");
    refuses(
        keeping(StateField.map("m", Old.class, Long.class)),
        keeping(StateField.map("m", New.class, Long.class)),
        "keys of the map m");
    refuses(counting(10, false), counting(20, false), "sizeMillis=10", "sizeMillis=20");
    refuses(counting(10, false), counting(10, true), "number of its aggregates");
    refuses(
        summing("sum", it -> it),
        () ->
            pipeline ->
                pipeline
                    .read("in", Event.class)
                    .untimed()
                    .keyBy(Long.class, Event::n)
                    .process("sum", Old.class, Long.class, (_, _, _) -> {}),
        "its key");
  }

  record Widened(double total, String gone) {}

  record MadeNullable(long n, @Nullable String note) {}

  @ParameterizedTest
  @ValueSource(classes = {Widened.class, MadeNullable.class})
  void aFieldThatChangesBothItsNameAndItsTypeIsNotEmptied(Class<?> type) {
    String[] words = {type.getSimpleName(), "of a like type is gone", "@JsonName"};
    refuses(holding(Old.class), holding(type), words);
    refuses(
        keeping(StateField.list("seen", Old.class)), keeping(StateField.list("seen", type)), words);
  }

  private static Supplier<PipelineDefinition> holding(Class<?> state) {
    return () -> pipeline -> events(pipeline).process("op", state, Long.class, (_, _, _) -> {});
  }

  @Test
  void expiryThatCouldNeverHappenIsRefused() {
    PipelineDefinition untimed =
        pipeline ->
            pipeline
                .read("in", Event.class)
                .untimed()
                .operator("before")
                .keyBy(Event::key)
                .expireAfter(ofMillis(1))
                .process("op", Long.class, Long.class, (_, _, _) -> {});
    assertThatThrownBy(() -> TestPipeline.of(() -> untimed).run())
        .hasMessageContaining("the state of op would never expire");
  }

  private static void refusesOnceItHasState(
      Supplier<PipelineDefinition> was, Supplier<PipelineDefinition> is, String... words) {
    try (var test = TestPipeline.of(was)) {
      test.send("in", new Event("a", 5, 1), new Event("B", 6, 2), new Event("a", 7, 3));
      assertThatThrownBy(() -> test.upgrade(is))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll(words)
          .hasMessageContaining("--keep-state op");
      test.upgrade(was).keepState("op").upgrade(is);
    }
  }

  private static Supplier<PipelineDefinition> twoTotals(
      boolean sessions, Aggregate<Event, Long> first, Aggregate<Event, Long> second) {
    return () ->
        pipeline ->
            (sessions
                    ? events(pipeline).sessions(ofMillis(10))
                    : events(pipeline).window(Windows.tumbling(ofMillis(10))))
                .aggregate("op", Long.class, first, second, (_, _, a, b) -> 100 * a + b)
                .writeTo("out");
  }

  @Test
  void aggregatesThatChangePlacesOrTotalsAreRefusedUnlessTheStateIsKept() {
    Aggregate<Event, Long> least = Aggregate.min(Event::n);
    Aggregate<Event, Long> most = Aggregate.max(Event::n);
    for (boolean sessions : new boolean[] {false, true}) {
      refusesOnceItHasState(
          twoTotals(sessions, least, most),
          twoTotals(sessions, most, least),
          "aggregate 1",
          "aggregate 2");
    }
    refusesOnceItHasState(
        twoTotals(false, least, most),
        twoTotals(false, least, Aggregate.count()),
        "aggregate 2 gave 1 and now gives 2");
    try (var test = TestPipeline.of(twoTotals(false, least, most))) {
      test.send("in", new Event("a", 5, 1))
          .keepState("op")
          .upgrade(twoTotals(false, least, Aggregate.max(it -> 2 * it.n())));
      assertThat(test.send("in", new Event("a", 5, 4)).finish().lines("out"))
          .containsExactly("108");
    }
  }

  private static Supplier<PipelineDefinition> oneTotal(Aggregate<Event, Long> total) {
    return () ->
        pipeline ->
            events(pipeline)
                .window(Windows.tumbling(ofMillis(10)))
                .aggregate("op", Long.class, total, (_, _, n) -> n);
  }

  @Test
  void aSumThatBecomesACountIsRefused() {
    refusesOnceItHasState(
        oneTotal(Aggregate.sum(Event::n)), oneTotal(Aggregate.count()), "would add the new totals");
  }

  record Whole(long n) {}

  record Rough(double n) {}

  record Tagged(Map<Old, Long> counts) {}

  record Untagged(Map<Whole, Long> counts) {}

  private static <S> Supplier<PipelineDefinition> storing(Class<S> type, S value) {
    return () ->
        pipeline ->
            events(pipeline).process("op", type, Long.class, (_, state, _) -> state.set(value));
  }

  @Test
  void aWideningThatRoundsIsRefusedUnlessTheStateIsKept() {
    refusesOnceItHasState(
        storing(Whole.class, new Whole(1)), storing(Rough.class, new Rough(1)), "Whole.n", "round");
  }

  @Test
  void oneRefusalHasEveryReason() {
    refusesOnceItHasState(
        summing("op", it -> it.keeping(StateField.list("seen", Long.class))),
        () ->
            pipeline ->
                pipeline
                    .read("in", Event.class)
                    .eventTime(Event::ts, ofMillis(999_999))
                    .keyBy(it -> it.key().toLowerCase(Locale.ROOT))
                    .process("op", Whole.class, Long.class, (_, _, _) -> {}),
        "its field seen is gone",
        "timer function",
        "Old.gone is gone",
        "now has \"b\"");
  }

  @Test
  void aChangeThatCouldMakeTwoKeysOfAMapEqualIsRefused() {
    refuses(holding(Tagged.class), holding(Untagged.class), "Untagged.counts", "become equal");
  }

  @Test
  void theTimerFunctionStaysWhileTimersMayBeSet() {
    refusesOnceItHasState(
        summing("op", it -> it), storing(Old.class, new Old(1, "")), "timer function");
  }

  /** The key is made behind another operator, and is no part of the value. */
  private static Supplier<PipelineDefinition> keyedBy(UnaryOperator<String> key, long least) {
    return () ->
        pipeline ->
            events(pipeline)
                .operator("before")
                .filter(it -> it.n() >= least)
                .keyBy(it -> key.apply(it.key()))
                .mapValues(Long.class, Event::n)
                .process("op", Long.class, Long.class, (n, state, _) -> state.set(n));
  }

  @Test
  void aKeyFunctionThatGivesOtherKeysIsRefusedAndAnotherFilterIsNot() {
    refusesOnceItHasState(
        keyedBy(key -> key, 0),
        keyedBy(key -> key.toLowerCase(Locale.ROOT), 0),
        "\"B\" now has \"b\"");
    try (var test = TestPipeline.of(keyedBy(key -> key, 0))) {
      test.send("in", new Event("a", 5, 1), new Event("b", 6, 2));
      assertThatCode(() -> test.upgrade(keyedBy(String::strip, 2))).doesNotThrowAnyException();
    }
  }

  private static Supplier<PipelineDefinition> joining(long leftRemainder) {
    return () ->
        pipeline -> {
          var all = pipeline.read("in", Event.class).eventTime(Event::ts, ofMillis(99));
          all.filter(it -> it.n() % 2 == leftRemainder)
              .keyBy(Event::key)
              .join(
                  all.filter(it -> it.n() % 2 != leftRemainder).keyBy(Event::key),
                  ofMillis(-9),
                  ofMillis(9))
              .inner("op", Long.class, (left, right) -> left.n() - right.n());
        };
  }

  @Test
  void aJoinWhoseSidesChangePlacesIsRefused() {
    refusesOnceItHasState(joining(0), joining(1), "left and right");
  }

  private static Supplier<PipelineDefinition> meetingItself(boolean joins, boolean swapped) {
    return () ->
        pipeline -> {
          var all = pipeline.read("in", Event.class).eventTime(Event::ts, ofMillis(99));
          var sides = List.of(all.keyBy(Event::key), all.keyBy(it -> "n" + it.n()));
          var left = sides.get(swapped ? 1 : 0);
          var right = sides.get(swapped ? 0 : 1);
          var _ =
              joins
                  ? left.join(right, ofMillis(-9), ofMillis(9))
                      .inner("op", Long.class, (_, _) -> 0L)
                  : left.connect(right)
                      .inTimeOrder(_ -> {})
                      .process("op", Long.class, Long.class, (_, _, _) -> {});
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sidesThatEachEventReachesMayNotChangePlacesWhileRecordsWait(boolean joins) {
    refusesOnceItHasState(
        meetingItself(joins, false), meetingItself(joins, true), "left and right");
  }

  @Test
  void stateWhoseKeysComeFromANewOperatorIsRefusedAsInACluster() {
    refusesOnceItHasState(
        summing("op", it -> it),
        summing("op", it -> it.operator("first").keyBy(Event::key)),
        "another operator");
  }

  @Test
  void aDroppedOperatorStartsAfreshUnderItsNewName() {
    try (var test = TestPipeline.of(summing("sum", it -> it))) {
      test.send("in", new Event("a", 0, 1)).upgrade(summing("total", it -> it), "sum");
      assertThat(test.send("in", new Event("a", 0, 2)).finish().lines("out")).containsExactly("2");
    }
  }

  private static Supplier<PipelineDefinition> keeping(StateField<?> field) {
    return summing("sum", flow -> flow.keeping(field));
  }

  private static Supplier<PipelineDefinition> counting(int size, boolean twoAggregates) {
    return () ->
        pipeline -> {
          var windows = events(pipeline).window(Windows.tumbling(ofMillis(size)));
          var _ =
              twoAggregates
                  ? windows.aggregate(
                      "count",
                      Long.class,
                      Aggregate.count(),
                      Aggregate.min(Event::n),
                      (_, _, n, _) -> n)
                  : windows.aggregate("count", Long.class, Aggregate.count(), (_, _, n) -> n);
        };
  }

  private static void refuses(
      Supplier<PipelineDefinition> was, Supplier<PipelineDefinition> is, String... words) {
    try (var test = TestPipeline.of(was)) {
      assertThatThrownBy(() -> test.upgrade(is))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll(words);
    }
  }
}
