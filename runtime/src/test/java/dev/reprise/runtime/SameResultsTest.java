package dev.reprise.runtime;

import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.JoinedFlow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.Windows;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One ordered input gives the same results on real tasks at any speed, with quiet spells, restarts,
 * moves and rescales at random points. {@code -Dseeds=N} tries more.
 */
@Tag("slow")
class SameResultsTest {
  private static final StateField<ListState<Long>> TIMES = StateField.list("times", Long.class);
  private static final StateField<TimerState<Long>> CLOCK =
      StateField.clockTimers("clock", Long.class);
  private static final int RECORDS = 1500;

  record Event(String key, long time) {}

  /** Only a {@code chained} pipeline has operators that take others' results in order. */
  private record Code(long lag, long span, boolean chained) implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      Flow<Event> events =
          pipeline
              .read("in", Event.class)
              .eventTime(Event::time, ofMillis(lag))
              .filter(it -> it.time() % 7 != 0);
      var table =
          pipeline.read("table", Event.class).untimed().keyBy(Event::key).broadcast("rules");
      Flow<Event> halves =
          events.filter(it -> it.time() % 2 == 0).union(events.filter(it -> it.time() % 2 != 0));
      Flow<Event> alerts = watch("alerts", halves.keyBy(Event::key).reading(table));
      Flow<Event> kept = keep("kept", events.keyBy(Event::key));
      tick("ticks", events.keyBy(Event::key).reading(table));
      tick("merged", events.union(kept).keyBy(Event::key).inTimeOrder("late"));
      watch("stepped", events.operator("step").operator("again").keyBy(Event::key));
      flush(pipeline, events.keyBy(Event::key));
      gather(events, kept);
      see(
          "looked",
          events
              .keyBy(Event::key)
              .reading(table)
              .inTimeOrder("late")
              .process(
                  "looked",
                  Long.class,
                  Event.class,
                  (event, _, out) ->
                      out.emit(new Event(event.key(), event.time() + table.get("a").time()))));
      if (chained) {
        watch("second", alerts.operator("between").keyBy(it -> "" + it.time() % 3));
        watch("afterExpiry", kept.keyBy(it -> "" + it.time() % 3));
        tick("afterAlerts", alerts.keyBy(it -> "all"));
        fold("foldedAlerts", watch("folded", events.keyBy(Event::key)));
        joins(events, alerts);
      }
    }

    /** Each kind of join, with operators behind it that go by its watermark and its order. */
    private void joins(Flow<Event> events, Flow<Event> alerts) {
      var interval = sides(events, (l, r) -> l.join(r, ofMillis(-3), ofMillis(span)));
      var windows = Windows.sliding(ofMillis(2 * span), ofMillis(span));
      var windowed = sides(events, (l, r) -> l.join(r, windows));
      watch("afterInner", interval.inner("inner", Event.class, Code::pair).keyBy(Event::key));
      Flow<Event> outer = interval.leftOuter("outer", Event.class, Code::pair);
      Flow<Event> shared = windowed.leftOuter("shared", Event.class, Code::pair);
      watch("afterOuter", outer.keyBy(Event::key));
      tick("afterThat", watch("afterShared", shared.keyBy(Event::key)).keyBy(Event::key));
      fold("foldedOuter", interval.leftOuter("unpaired", Event.class, Code::pair));
      Flow<Event> paired =
          sides(alerts, (l, r) -> l.join(r, ofMillis(0), ofMillis(span)))
              .inner("pairedAlerts", Event.class, Code::pair);
      watch("afterPairs", paired.keyBy(Event::key));
    }

    private static JoinedFlow<Event, Event> sides(
        Flow<Event> all,
        BiFunction<KeyedFlow<String, Event>, KeyedFlow<String, Event>, JoinedFlow<Event, Event>>
            join) {
      return join.apply(
          all.filter(it -> it.time() % 2 == 0).keyBy(Event::key),
          all.filter(it -> it.time() % 2 != 0).keyBy(Event::key));
    }

    private static Event pair(Event left, @Nullable Event right) {
      return new Event(left.key(), left.time() + (right == null ? 0 : right.time()));
    }

    /** A window and a session whose results show the order of all keys' records. */
    private void fold(String name, Flow<Event> results) {
      var order =
          new Aggregate<Event, String>(String.class, it -> it.key() + it.time(), String::concat);
      var all = results.keyBy(_ -> "all");
      see(
          name,
          all.window(Windows.tumbling(ofMillis(4 * span)))
              .aggregate(name, Event.class, order, (key, _, it) -> new Event(key, it.hashCode())));
      see(
          name + "Sessions",
          all.sessions(ofMillis(span))
              .aggregate(
                  name + "Sessions",
                  Event.class,
                  order,
                  (key, _, it) -> new Event(key, it.hashCode())));
    }

    private void see(String name, Flow<Event> results) {
      results.map(String.class, it -> name + " " + it.key() + "@" + it.time()).writeTo("out");
    }

    /** Passes records on, and adds one whenever a key has been quiet for the span. */
    private Flow<Event> watch(String name, KeyedFlow<String, Event> keyed) {
      Flow<Event> results =
          keyed.process(
              name,
              Long.class,
              Event.class,
              (event, state, out) -> {
                state.wakeAt(state.time() + span);
                out.emit(new Event(keyOf(event, name), Math.max(state.watermark(), -1)));
              },
              (key, state, out) -> out.emit(new Event(key, state.time())));
      see(name, results);
      return results;
    }

    /** An operator with several tasks keeps only each key's own results in order. */
    private static String keyOf(Event event, String operator) {
      return List.of("alerts", "stepped").contains(operator) ? event.key() : "" + event.time() % 3;
    }

    private Flow<Event> keep(String name, KeyedFlow<String, Event> keyed) {
      Flow<Event> results =
          keyed
              .keeping(TIMES)
              .expireAfter(ofMillis(5 * span))
              .process(
                  name,
                  Long.class,
                  Event.class,
                  (event, state, out) -> {
                    state.get(TIMES).add(event.time());
                    out.emit(new Event(event.key(), state.get(TIMES).size()));
                  });
      see(name, results);
      return results;
    }

    private void tick(String name, KeyedFlow<String, Event> keyed) {
      see(
          name,
          keyed.process(
              name,
              Long.class,
              Event.class,
              (_, state, _) -> {
                if (state.set(state.orElse(0L) + 1) == 1) {
                  state.wakeAt(state.time() + span);
                }
              },
              (key, state, out) -> {
                if (state.watermark() != Long.MAX_VALUE) {
                  out.emit(new Event(key, 10_000 * state.time() + state.get()));
                  state.wakeAt(state.time() + 3 * span);
                }
              }));
    }

    /** Windows over a union of records and of results, and sessions. */
    private void gather(Flow<Event> events, Flow<Event> kept) {
      see(
          "sliding",
          events
              .union(kept)
              .keyBy(Event::key)
              .window(Windows.sliding(ofMillis(4 * span), ofMillis(span)))
              .aggregate(
                  "sliding",
                  Event.class,
                  Aggregate.sum(Event::time),
                  (key, window, sum) -> new Event(key, window.start() + sum)));
      see(
          "sessions",
          events
              .keyBy(Event::key)
              .sessions(ofMillis(span))
              .aggregate(
                  "sessions",
                  Event.class,
                  Aggregate.count(),
                  (key, window, count) -> new Event(key, 1000 * window.start() + count)));
    }

    /** The clock timers fire only at the end of input. */
    private void flush(Pipeline pipeline, KeyedFlow<String, Event> keyed) {
      Flow<Event> flushed =
          keyed
              .keeping(CLOCK)
              .expireAfter(ofMillis(20 * span))
              .process(
                  "buffer",
                  Long.class,
                  Event.class,
                  (_, state, _) -> {
                    state.set(state.orElse(0L) + 1);
                    state.get(CLOCK).set(0L, pipeline.clock().millis() + 3_600_000);
                  },
                  (key, state, out) -> out.emit(new Event(key, state.orElse(0L))));
      see(
          "flushed",
          flushed
              .keyBy(_ -> "all")
              .window(Windows.tumbling(ofMillis(1)))
              .lateTo("late")
              .aggregate(
                  "sums",
                  Event.class,
                  Aggregate.sum(Event::time),
                  (_, window, sum) -> new Event("" + window.start(), sum)));
    }
  }

  @TempDir Path dir;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  private static Code code(Random random, boolean chained) {
    return new Code(
        random.nextBoolean() ? 0 : 5 + random.nextInt(60), 20 + random.nextInt(40), chained);
  }

  private static List<String> lines(Random random) {
    List<String> lines = new ArrayList<>();
    for (long time = 1;
        lines.size() < RECORDS;
        time += random.nextInt(random.nextInt(9) == 0 ? 90 : 4)) {
      lines.add("{\"key\":\"k%d\",\"time\":%d}".formatted(random.nextInt(8), time));
    }
    return lines;
  }

  private Path write(String folder, List<String> lines) throws Exception {
    Path in = Files.createDirectories(dir.resolve(folder));
    Files.write(in.resolve("a"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return in;
  }

  private LocalPipeline pipeline(Code code, String input) throws Exception {
    var run = new LocalPipeline(code, input);
    run.otherInputs.put("table", write("table", List.of("{\"key\":\"a\",\"time\":0}")).toString());
    return run;
  }

  private static Map<String, List<String>> byKey(LocalPipeline run) {
    assertThat(run.late).isZero();
    return new TreeMap<>(
        run.committed.get("out").stream().collect(groupingBy(it -> it.split("@", -1)[0])));
  }

  private static void assertSame(
      Map<String, List<String>> found, Map<String, List<String>> expected) {
    assertThat(found.keySet()).isEqualTo(expected.keySet());
    expected.forEach((key, lines) -> assertThat(found.get(key)).as(key).isEqualTo(lines));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void boundedInputAtAnySpeedThroughRestartsAndRescales(long seed) throws Exception {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    Code code = code(random, seed % 2 == 0);
    Path in = write("in", lines(random));
    Map<String, List<String>> expected;
    try (var run = pipeline(code, in.toString()).start(1).finish()) {
      expected = byKey(run);
    }
    for (String speed : List.of("", "?rate=3000", "?rate=20000")) {
      try (var run = pipeline(code, in + speed).start(code.chained ? 1 : 3)) {
        for (int restarts = 0; !run.commit(); ) {
          Thread.sleep(random.nextInt(30));
          if (restarts < 5 && random.nextInt(3) == 0) {
            restarts++;
            run.start(code.chained ? 1 : 1 + random.nextInt(4));
          }
        }
        assertSame(byKey(run), expected);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void boundedInputWhileTasksMoveAtEveryBarrier(long seed) throws Exception {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    Code code = code(random, seed % 2 == 0);
    Path in = write("in", lines(random));
    Map<String, List<String>> expected;
    try (var run = pipeline(code, in.toString()).start(1).finish()) {
      expected = byKey(run);
    }
    try (var run = pipeline(code, in + "?rate=3000").moving(seed).start(code.chained ? 1 : 3)) {
      while (!run.commit()) {
        Thread.sleep(random.nextInt(60));
      }
      assertSame(byKey(run), expected);
    }
  }

  /** Commits until so many lines have been read, and every timer that they make due has fired. */
  private static void settle(LocalPipeline run, int lines) throws Exception {
    for (int quiet = 0; quiet < 2 || !run.gauge().idle(); ) {
      Thread.sleep(10);
      run.commit();
      long read =
          run.snapshots.stream()
              .filter(it -> it.operator().equals("in"))
              .flatMap(it -> it.positions().stream())
              .mapToLong(Position::lines)
              .sum();
      long marks =
          run.snapshots.stream()
              .filter(it -> !List.of("in", "table", "rules").contains(it.operator()))
              .mapToLong(TaskSnapshot::watermark)
              .distinct()
              .count();
      boolean still = run.snapshots.stream().allMatch(it -> it.events() == 0);
      quiet = read == lines && marks == 1 && still ? quiet + 1 : 0;
    }
  }

  /** The last attempt reads the folder as a bounded one, so that the input ends. */
  @ParameterizedTest
  @MethodSource("seeds")
  void inputInPiecesWithQuietSpellsRestartsAndRescalesBeforeItsEnd(long seed) throws Exception {
    var random = new Random(~seed * 0x9E3779B97F4A7C15L);
    Code code = code(random, seed % 2 == 0);
    List<String> lines = lines(random);
    Map<String, List<String>> expected;
    try (var run = pipeline(code, write("whole", lines).toString()).start(1).finish()) {
      expected = byKey(run);
    }

    Path in = write("in", lines.subList(0, 1));
    IntSupplier width = () -> code.chained ? 1 : 1 + random.nextInt(4);
    try (var run = pipeline(code, in + "?follow=true&idle=20ms").start(width.getAsInt())) {
      for (int written = 1; written < RECORDS; ) {
        switch (random.nextInt(4)) {
          case 0 -> run.start(width.getAsInt());
          case 1 -> run.commit();
          default -> {
            settle(run, written);
            if (random.nextBoolean()) {
              run.start(width.getAsInt());
            }
          }
        }
        int next = Math.min(RECORDS, written + 1 + random.nextInt(RECORDS / 2));
        write("in", lines.subList(written, next));
        written = next;
        Thread.sleep(random.nextInt(30));
      }
      run.input = in.toString();
      assertSame(byKey(run.start(width.getAsInt()).finish()), expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followedInputWithQuietSpells(boolean moving) throws Exception {
    var random = new Random(1);
    Code code = code(random, false);
    List<String> lines = lines(random);
    String options = "?follow=true&idle=20ms";
    Map<String, List<String>> expected;
    try (var run = pipeline(code, write("whole", lines) + options).start(1)) {
      settle(run, RECORDS);
      expected = byKey(run);
    }
    try (var run = pipeline(code, write("in", lines.subList(0, 500)) + options)) {
      (moving ? run.moving(1) : run).start(3);
      settle(run, 500);
      write("in", lines.subList(500, 1000));
      settle(run, 1000);
      write("in", lines.subList(1000, RECORDS));
      settle(run.start(2), RECORDS);
      assertSame(byKey(run), expected);
    }
  }

  @Test
  void clockTimersThatTheEndDropsAreCounted() throws Exception {
    PipelineDefinition beating =
        pipeline ->
            pipeline
                .read("in", Event.class)
                .untimed()
                .keyBy(Event::key)
                .keeping(CLOCK)
                .process(
                    "beat",
                    Long.class,
                    Long.class,
                    (_, state, _) -> state.get(CLOCK).set(0L, Long.MAX_VALUE),
                    (_, state, _) -> state.get(CLOCK).set(0L, Long.MAX_VALUE));
    Path in = write("in", lines(new Random(1)));
    try (var run = new LocalPipeline(beating, in.toString()).start(2).finish().start(3).finish()) {
      assertThat(run.snapshots.stream().mapToLong(TaskSnapshot::droppedTimers).sum()).isEqualTo(8);
    }
  }

  /** It would seem to have input until its end came, and the records would not be paced. */
  @Test
  void aSourceTaskWithNoPartitionHasNoLastWatermarkToSay() throws Exception {
    var random = new Random(1);
    try (var run = pipeline(code(random, false), write("in", lines(random)).toString())) {
      run.start(2).finish().start(2).finish();
      assertThat(run.snapshots)
          .filteredOn(it -> it.operator().equals("in") && it.lastWatermark() != null)
          .extracting(TaskSnapshot::index)
          .containsExactly(0);
    }
  }
}
