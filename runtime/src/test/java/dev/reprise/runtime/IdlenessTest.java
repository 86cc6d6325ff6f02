package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.Windows;
import dev.reprise.store.manifest.TaskSnapshot;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class IdlenessTest {
  record Tick(long ts) {}

  private static final PipelineDefinition TWO_STEPS =
      pipeline ->
          pipeline
              .read("in", Tick.class)
              .eventTime(Tick::ts, Duration.ZERO)
              .keyBy(tick -> "" + tick.ts() % 7)
              .process("first", Long.class, Tick.class, (tick, _, out) -> out.emit(tick))
              .keyBy(tick -> "" + tick.ts() % 5)
              .process("second", Long.class, Tick.class, (tick, _, out) -> out.emit(tick))
              .writeTo("out");

  private static final StateField<TimerState<Long>> CLOCK =
      StateField.clockTimers("clock", Long.class);

  @TempDir Path in;

  private void write(String file, int from, int to) throws Exception {
    Files.write(
        in.resolve(file),
        IntStream.rangeClosed(from, to).mapToObj("{\"ts\":%d}"::formatted).toList());
  }

  private static long watermark(LocalPipeline run) throws Exception {
    Thread.sleep(10);
    run.commit();
    return watermark(run.snapshots);
  }

  private static long watermark(List<TaskSnapshot> snapshots) {
    return snapshots.stream()
        .filter(task -> task.operator().equals("second"))
        .mapToLong(task -> task.watermark())
        .min()
        .orElseThrow();
  }

  private static int lines(LocalPipeline run) {
    return run.committed.getOrDefault("out", List.of()).size();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void emptyAndQuietPartitionsAndTasksWithNoneLetTheWatermarkPass(int parallelism)
      throws Exception {
    Files.createFile(in.resolve("empty"));
    write("quiet", 1, 10);
    write("ahead", 100, 200);
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&idle=50ms").start(parallelism)) {
      long watermark;
      do {
        watermark = watermark(run);
      } while (watermark < 199);
      assertThat(watermark).isEqualTo(199);

      write("empty", 50, 50);
      run.start(2);
      while (lines(run) < 112) {
        assertThat(watermark(run)).isEqualTo(199);
      }
    }
  }

  @Test
  void linesThatAreNoRecordsDoNotKeepAPartitionAwake() throws Exception {
    write("ahead", 100, 200);
    Path blank = Files.createFile(in.resolve("blank"));
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&idle=1s").start(1)) {
      do {
        Files.writeString(blank, "\n", StandardOpenOption.APPEND);
      } while (watermark(run) < 199);
      assertThat(lines(run)).isEqualTo(101);
    }
  }

  @Test
  void aPartitionThatWaitsForItsTurnIsNotIdle() throws Exception {
    write("slow", 1, 100);
    write("ahead", 5_000, 5_000);
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&idle=1ms&rate=200").start(2)) {
      for (long watermark = watermark(run); lines(run) < 100; watermark = watermark(run)) {
        assertThat(watermark).isLessThanOrEqualTo(99);
      }
    }
  }

  @Test
  void aFileThatIsFoundAtABarrierKeepsToTheRate() throws Exception {
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&rate=1").start(1)) {
      run.commit();
      write(".new", 1, 1_000);
      Files.move(in.resolve(".new"), in.resolve("new"));
      until(run, () -> lines(run) > 0);
      assertThat(lines(run)).isLessThan(100);
    }
  }

  private static void append(Path file, long... times) throws Exception {
    Files.write(
        file,
        LongStream.of(times).mapToObj("{\"ts\":%d}"::formatted).toList(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private static void until(LocalPipeline run, BooleanSupplier reached) throws Exception {
    while (!reached.getAsBoolean()) {
      Thread.sleep(10);
      run.commit();
    }
  }

  private static List<String> holdUps(LocalPipeline run) {
    return run.gauges().stream().map(OperatorGauge::held).filter(Objects::nonNull).toList();
  }

  private static boolean isIdle(LocalPipeline run, String operator) {
    return run.gauges().stream()
        .filter(it -> it.operator().equals(operator))
        .allMatch(OperatorGauge::idle);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedFileLeavesItsWatermarkForWhenTheRestAreIdle(boolean restarts) throws Exception {
    write("behind", 1, 10);
    write("ahead", 100, 200);
    String options = restarts ? "?follow=true&idle=never" : "?follow=true&idle=2s";
    try (var run = new LocalPipeline(TWO_STEPS, in + options).start(1)) {
      until(run, () -> lines(run) == 111);
      run.announceCommit();
      Files.delete(in.resolve("ahead"));
      until(run, () -> run.snapshots.stream().mapToInt(it -> it.positions().size()).sum() == 1);
      if (restarts) {
        assertThat(watermark(run.snapshots)).isEqualTo(9);
        run.input = in + "?follow=true&idle=50ms";
        run.start(2);
      }
      until(run, () -> watermark(run.snapshots) == 199);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void soDoesItIfAllFilesGoAtOnce(String ahead) throws Exception {
    write("behind", 1, 10);
    write(ahead, 100, 200);
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&idle=never").start(1)) {
      until(run, () -> lines(run) == 111);
      run.stopAtTheCommit();
      Files.delete(in.resolve(ahead));
      Files.delete(in.resolve("behind"));
      run.start(1);
      until(run, () -> watermark(run.snapshots) == 199);
    }
  }

  private static Flow<Tick> ticks(Pipeline pipeline, String input) {
    return pipeline.read(input, Tick.class).eventTime(Tick::ts, Duration.ZERO);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimerThatIsDueFiresBeforeTheRecordsOfAFileThatWakes(boolean behindAStep) throws Exception {
    PipelineDefinition alerts =
        pipeline ->
            (behindAStep ? ticks(pipeline, "in").operator("step") : ticks(pipeline, "in"))
                .keyBy(_ -> "key")
                .process(
                    "watch",
                    Long.class,
                    Long.class,
                    (tick, state, out) -> {
                      out.emit(tick.ts());
                      state.wakeAt(tick.ts() + 10);
                    },
                    (_, state, out) -> out.emit(-state.time()))
                .writeTo("out");
    append(in.resolve("a"), 100);
    try (var run = new LocalPipeline(alerts, in + "?follow=true&idle=50ms").start(2)) {
      until(run, () -> lines(run) == 1 && isIdle(run, "watch"));
      append(in.resolve("a"), 200, 300, 305);
      until(run, () -> lines(run) > 1 && run.committed.get("out").contains("305"));
      assertThat(run.committed.get("out"))
          .containsExactly("100", "-110", "200", "-210", "300", "305");
    }
  }

  /** The windows of "in", by way of another operator, in a union with "other". */
  private static PipelineDefinition united(Consumer<Flow<Tick>> also, Consumer<Flow<Tick>> then) {
    return pipeline -> {
      Flow<Tick> windows =
          pipeline
              .read("in", Tick.class)
              .eventTime(Tick::ts, Duration.ZERO)
              .keyBy(_ -> "key")
              .window(Windows.tumbling(Duration.ofMillis(100)))
              .lateTo("late")
              .aggregate("first", Tick.class, Aggregate.count(), (_, w, _) -> new Tick(w.start()));
      also.accept(windows);
      then.accept(
          windows
              .operator("between")
              .union(pipeline.read("other", Tick.class).eventTime(Tick::ts, Duration.ZERO)));
    };
  }

  private static void countByFifties(Flow<Tick> ticks) {
    ticks
        .keyBy(_ -> "key")
        .window(Windows.tumbling(Duration.ofMillis(50)))
        .aggregate("second", String.class, Aggregate.count(), (_, w, n) -> w.end() + ":" + n)
        .writeTo("out");
  }

  private LocalPipeline besideALiveInput(PipelineDefinition code, Path other) throws Exception {
    append(in.resolve("a"), 1);
    append(other.resolve("a"), 2, 60, 500);
    var run = new LocalPipeline(code, in + "?follow=true&idle=50ms");
    run.otherInputs.put("other", other + "?follow=true&idle=never");
    return run;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anIdleOperatorsOpenWindowFiresBeforeThoseThatItWouldHoldBack(
      int parallelism, @TempDir Path other) throws Exception {
    try (var run = besideALiveInput(united(_ -> {}, IdlenessTest::countByFifties), other)) {
      run.start(parallelism);
      until(run, () -> lines(run) > 1 && watermark(run.snapshots) == 499);
      assertThat(run.committed.get("out")).containsExactly("\"50:1\"", "\"100:2\"");

      append(in.resolve("a"), 510);
      until(run, () -> run.snapshots.stream().anyMatch(it -> it.watermark() == 509));
      append(other.resolve("a"), 560, 700);
      until(run, () -> watermark(run.snapshots) == 699 && lines(run) > 3);
      assertThat(run.committed.get("out")).endsWith("\"550:1\"", "\"600:2\"");
      assertThat(run.late).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSpreadWindowThatIsMovedOnReportsItsHotKeysLateRecords(int parallelism, @TempDir Path other)
      throws Exception {
    PipelineDefinition code =
        pipeline ->
            countByFifties(
                pipeline
                    .read("in", Tick.class)
                    .eventTime(Tick::ts, Duration.ZERO)
                    .keyBy(tick -> tick.ts() == 150 ? "hot" : "cold")
                    .window(Windows.tumbling(Duration.ofMillis(100)))
                    .lateTo("late")
                    .spreading("hot"::equals)
                    .aggregate(
                        "first", Tick.class, Aggregate.count(), (_, w, _) -> new Tick(w.start()))
                    .union(pipeline.read("other", Tick.class).eventTime(Tick::ts, Duration.ZERO)));
    try (var run = besideALiveInput(code, other).start(parallelism)) {
      until(run, () -> lines(run) == 2 && watermark(run.snapshots) == 499);
      append(in.resolve("a"), 150, 900);
      until(
          run,
          () ->
              run.snapshots.stream()
                  .anyMatch(it -> it.operator().equals("in") && it.watermark() == 899));
      append(other.resolve("a"), 900);
      until(
          run,
          () ->
              run.snapshots.stream()
                  .allMatch(it -> it.watermark() >= 899 || it.operator().matches("in|other")));

      assertThat(run.committed.get("late")).containsExactly("{\"ts\":150}");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpreadWindowThatOwesNothingHoldsNothingBackAndStays(boolean rollsUp, @TempDir Path other)
      throws Exception {
    PipelineDefinition code =
        pipeline -> {
          Flow<Tick> windows =
              pipeline
                  .read("in", Tick.class)
                  .eventTime(Tick::ts, Duration.ZERO)
                  .filter(tick -> tick.ts() > 1)
                  .keyBy(_ -> "hot")
                  .window(Windows.tumbling(Duration.ofMillis(100)))
                  .spreading("hot"::equals)
                  .aggregate(
                      "first", Tick.class, Aggregate.count(), (_, w, _) -> new Tick(w.start()));
          if (rollsUp) {
            windows
                .keyBy(_ -> "key")
                .window(Windows.tumbling(Duration.ofHours(1)))
                .aggregate("hours", Long.class, Aggregate.count(), (_, _, n) -> n)
                .writeTo("own");
          }
          countByFifties(
              windows.union(pipeline.read("other", Tick.class).eventTime(Tick::ts, Duration.ZERO)));
        };
    try (var run = besideALiveInput(code, other).start(2)) {
      until(run, () -> lines(run) == 2 && watermark(run.snapshots) == 499);

      assertThat(run.snapshots)
          .filteredOn(it -> it.operator().startsWith("first"))
          .allMatch(it -> it.watermark() == 0);
    }
  }

  @Test
  void anIdleOperatorIsMovedOnForASpreadWindow(@TempDir Path other) throws Exception {
    Consumer<Flow<Tick>> spread =
        ticks ->
            ticks
                .keyBy(_ -> "key")
                .window(Windows.tumbling(Duration.ofMillis(50)))
                .spreading(_ -> true)
                .aggregate(
                    "second", String.class, Aggregate.count(), (_, w, n) -> w.end() + ":" + n)
                .writeTo("out");
    try (var run = besideALiveInput(united(_ -> {}, spread), other).start(2)) {
      until(run, () -> lines(run) > 1);
      assertThat(run.committed.get("out")).containsExactly("\"50:1\"", "\"100:2\"");
    }
  }

  private static Flow<Tick> hundreds(String name, Flow<Tick> ticks) {
    return ticks
        .keyBy(_ -> "key")
        .window(Windows.tumbling(Duration.ofMillis(100)))
        .aggregate(name, Tick.class, Aggregate.count(), (_, w, _) -> new Tick(w.start()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anIdleOperatorIsMovedOnThoughOneOfItsReadersIsSomeWayBehindTheOther(
      int parallelism, @TempDir Path other) throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var rare =
              hundreds("rare", pipeline.read("in", Tick.class).eventTime(Tick::ts, Duration.ZERO));
          var live = pipeline.read("other", Tick.class).eventTime(Tick::ts, Duration.ZERO);
          var first = hundreds("first", live.union(rare));
          countByFifties(hundreds("further", first.operator("between")).union(rare));
        };
    try (var run = besideALiveInput(code, other).start(parallelism)) {
      until(run, () -> lines(run) > 0 && watermark(run.snapshots) == 499);
      assertThat(run.committed.get("out")).containsExactly("\"100:2\"");
      assertThat(run.late).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soItIsIfTheSecondReaderAlsoHasAnInputOfItsOwn(int parallelism, @TempDir Path other)
      throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var rare = hundreds("rare", ticks(pipeline, "in"));
          var first = hundreds("first", ticks(pipeline, "other").union(rare));
          countByFifties(first.union(ticks(pipeline, "own")).union(rare));
        };
    try (var run = besideALiveInput(code, other)) {
      run.otherInputs.put("own", run.otherInputs.get("other"));
      run.start(parallelism);
      until(run, () -> lines(run) > 1 && watermark(run.snapshots) == 499);
      assertThat(run.committed.get("out")).containsExactly("\"50:1\"", "\"100:3\"");
      assertThat(run.late).isZero();
    }
  }

  @Test
  void anIdleOperatorsClockTimerHoldsNoWindowBack(@TempDir Path other) throws Exception {
    PipelineDefinition reminders =
        pipeline ->
            countByFifties(
                pipeline
                    .read("in", Tick.class)
                    .eventTime(Tick::ts, Duration.ZERO)
                    .keyBy(_ -> "key")
                    .keeping(CLOCK)
                    .process(
                        "remind",
                        Long.class,
                        Tick.class,
                        (_, state, _) -> state.get(CLOCK).set(0L, Long.MAX_VALUE),
                        (_, state, out) -> out.emit(new Tick(state.time())))
                    .union(pipeline.read("other", Tick.class).eventTime(Tick::ts, Duration.ZERO)));
    try (var run = besideALiveInput(reminders, other).start(2)) {
      until(run, () -> lines(run) > 1);
      assertThat(run.committed.get("out")).containsExactly("\"50:1\"", "\"100:1\"");
    }
  }

  @Test
  void aWindowThatIsAlsoPublishedIsNotPassedAndHoldsNothingEarlierBack(@TempDir Path other)
      throws Exception {
    var code = united(windows -> windows.writeTo("own"), IdlenessTest::countByFifties);
    try (var run = besideALiveInput(code, other).start(2)) {
      until(run, () -> lines(run) > 0 && !holdUps(run).isEmpty());
      assertThat(holdUps(run))
          .singleElement()
          .asString()
          .contains("'second' waits", "timer of 'first'");
      append(in.resolve("a"), 150);
      until(run, () -> lines(run) > 1 && watermark(run.snapshots) >= 149);

      assertThat(run.committed.get("out")).containsExactly("\"50:1\"", "\"100:2\"");
      assertThat(run.late).isZero();
    }
  }

  @Test
  void noOperatorIsMovedOnForAReaderThatAnotherHoldsAnyway(@TempDir Path other) throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var ticks = pipeline.read("in", Tick.class).eventTime(Tick::ts, Duration.ZERO);
          Function<String, Flow<Tick>> counted =
              name ->
                  ticks
                      .keyBy(_ -> "key")
                      .window(Windows.tumbling(Duration.ofMillis(100)))
                      .lateTo("late")
                      .aggregate(
                          name, Tick.class, Aggregate.count(), (_, w, _) -> new Tick(w.start()));
          Flow<Tick> published = counted.apply("published");
          published.writeTo("own");
          countByFifties(
              counted
                  .apply("movable")
                  .union(published)
                  .union(pipeline.read("other", Tick.class).eventTime(Tick::ts, Duration.ZERO)));
        };
    try (var run = besideALiveInput(code, other).start(1)) {
      until(run, () -> lines(run) > 0);
      for (int hops = 0; hops < 4; hops++) {
        watermark(run);
      }
      append(in.resolve("a"), 50, 150);
      until(run, () -> lines(run) > 1);

      assertThat(run.committed).doesNotContainKey("late");
    }
  }

  @Test
  void noWindowIsClosedForAnOperatorThatDoesNotWaitForIt(@TempDir Path other) throws Exception {
    var code = united(_ -> {}, all -> all.operator("second").writeTo("out"));
    try (var run = besideALiveInput(code, other).start(2)) {
      until(run, () -> lines(run) == 3 && watermark(run.snapshots) >= 98);
      append(in.resolve("a"), 50, 150);
      until(run, () -> lines(run) == 4);

      assertThat(run.committed).doesNotContainKey("late");
    }
  }

  /** The source runs out of credit for the reader before it has anything for the table. */
  @Test
  void anInputThatFeedsATableAndItsReaderDoesNotWaitForItself() throws Exception {
    PipelineDefinition screening =
        pipeline -> {
          var ticks = pipeline.read("in", Tick.class).eventTime(Tick::ts, Duration.ZERO);
          var rules = ticks.filter(it -> it.ts() == 1).keyBy(_ -> "rule").broadcast("rules");
          ticks
              .map(String.class, it -> new BigInteger(200_000, new Random(it.ts())).toString(32))
              .keyBy(_ -> "key")
              .reading(rules)
              .process("screen", Long.class, Long.class, (_, _, out) -> out.emit(1L))
              .writeTo("out");
        };
    write("a", 1, 200);
    try (var run = new LocalPipeline(screening, in.toString()).start(4).finish()) {
      assertThat(lines(run)).isEqualTo(200);
    }
  }
}
