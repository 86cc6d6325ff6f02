package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.effects.LiveOutside;
import dev.reprise.effects.RunningTime;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.TaskSnapshot;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The time in which a task can't run does not age a script's state. */
class StandstillsTest {
  private static final long MILLI = 1_000_000;

  private final Standstills node = new Standstills(0, 0);

  /** Looks four times a second, from one time to another. */
  private static void look(Standstills.Watch task, long from, long to, boolean movesOn) {
    for (long millis = from; millis <= to; millis += 250) {
      task.present(movesOn ? millis : 7, () -> true, millis * MILLI);
    }
  }

  @Test
  void aLongBlockCountsFromItsStartAndShortOnesNever() {
    Standstills.Watch task = node.watch(0);
    look(task, 0, 60_000, true);
    look(task, 60_250, 61_000, false);
    assertThat(node.stoppedMillis()).isZero();

    look(task, 61_250, 75_250, false);
    look(task, 75_500, 90_000, true);
    assertThat(node.stoppedMillis()).isEqualTo(15_000);
  }

  @Test
  void standstillsThatOverlapCountOnce() {
    var other = new Standstills(0, 0);
    Standstills.Watch first = node.watch(0);
    Standstills.Watch second = other.watch(0);
    for (long millis = 0; millis <= 20_000; millis += 250) {
      look(first, millis, millis, millis > 10_000);
      other.hear(0, node.stoppedMillis());
      look(second, millis, millis, millis < 5_000 || millis > 15_000);
      node.hear(1, other.stoppedMillis());
    }
    assertThat(node.stoppedMillis()).isEqualTo(15_000);
  }

  @Test
  void aSilentNodeStopsTheClockUntilItSpeaksOrHasNoTasks() {
    for (long millis = 0; millis <= 30_000; millis += 250) {
      if (millis <= 5_000 || (millis > 9_000 && millis <= 15_000)) {
        node.hear(1, 0);
      }
      node.lookAtNodes(millis <= 17_000 ? Set.of(1) : Set.of(), millis * MILLI);
    }
    assertThat(node.stoppedMillis()).isEqualTo(4_000 + 2_000);
  }

  @Test
  void aFreezeCountsOnceWhicheverThreadWakesFirst() {
    node.lookAtNodes(Set.of(1), 250 * MILLI);
    assertThat(node.stoppedMillis(1_000 * MILLI)).isZero();
    assertThat(node.stoppedMillis(4_250 * MILLI)).isEqualTo(4_000);
    node.lookAtNodes(Set.of(1), 4_250 * MILLI);
    assertThat(node.stoppedMillis()).isEqualTo(4_000);

    node.hear(1, 4_000);
    node.lookAtNodes(Set.of(1), 7_250 * MILLI);
    assertThat(node.stoppedMillis(7_500 * MILLI)).isEqualTo(7_000);
  }

  @Test
  void theClockStandsWhileTheNodeOfTheSourceCannotBeHeard(@TempDir Path in) throws Exception {
    Files.write(in.resolve("a"), List.of("1"));
    try (var run = new LocalPipeline(new Script(), in + "?follow=true").moving(1).start(1)) {
      run.moves().choice = _ -> List.of(0, 1);
      run.until("the first", () -> run.gauges().getLast().events() == 1);
      Standstills keyed = run.moves().node(1).standstills;
      var cut = new CompletableFuture<>();
      run.moves().wire(0, 1).stall = cut;
      long before = keyed.stoppedMillis();
      try {
        Files.write(in.resolve("b"), List.of("2"));
        run.until("a standstill", () -> keyed.stoppedMillis() >= before + 2_000);
      } finally {
        cut.complete(null);
      }
      run.until("the second", () -> run.gauges().getLast().events() == 2);
      run.commit();

      assertThat(Long.parseLong(run.committed.get("out").getLast())).isGreaterThan(before + 1_000);
    }
  }

  @Test
  void aTaskThatHearsLateOfOneMakesUpForItWithoutTurningBack() {
    var time = new RunningTime(1_000, 0, node::stoppedMillis);
    node.hear(1, 500);
    assertThat(time.stoppedAt(1_100)).isEqualTo(100);
    assertThat(time.stoppedAt(900)).isEqualTo(100);
    assertThat(time.stoppedAt(2_000)).isEqualTo(500);
  }

  private static final class Script implements PipelineDefinition, Scripted {
    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("in", Long.class)
          .untimed()
          .keyBy(_ -> "key")
          .keeping(StateField.clockTimers(EXPIRY_TIMERS, Boolean.class))
          .process(
              "age",
              Long.class,
              Long.class,
              (n, state, out) -> {
                state.set(n);
                out.emit(Scripted.stoppedMillis(state));
              },
              (_, _, _) -> {})
          .writeTo("out");
    }

    @Override
    public List<Part> parts() {
      return List.of();
    }
  }

  @Test
  void aTasksClockDoesNotFallWhenItMoves(@TempDir Path in) throws Exception {
    Files.write(in.resolve("a"), List.of("1"));
    try (var run = new LocalPipeline(new Script(), in + "?follow=true").moving(1).start(1)) {
      run.moves().choice = _ -> List.of(0, 2);
      run.until("the first", () -> run.gauges().getLast().events() == 1);
      long ahead = System.currentTimeMillis() + 3_600_000;
      outsideOn(run, 1).resumeFrom(ahead); // As if that node's clock had said so.

      run.commit();

      assertThat(outsideOn(run, 2).lastClock()).isEqualTo(ahead);
    }
  }

  @Test
  void stateDoesNotAgeWhileItsTaskIsBetweenNodes(@TempDir Path in) throws Exception {
    Files.write(in.resolve("a"), List.of("1"));
    try (var run = new LocalPipeline(new Script(), in + "?follow=true").moving(1).start(1)) {
      run.moves().choice = _ -> List.of(0, 2);
      run.until("the first", () -> run.gauges().getLast().events() == 1);
      // It is shorter than any block that counts, so only the task's absence can account for it.
      var slow = new CompletableFuture<>();
      run.moves().beforeTakeOver = () -> slow.completeOnTimeout(0, 700, MILLISECONDS).join();

      run.commit();
      Files.write(in.resolve("b"), List.of("2"));
      run.until("the second", () -> run.gauges().getLast().events() == 2);
      run.commit();

      List<Long> stopped = run.committed.get("out").stream().map(Long::valueOf).toList();
      assertThat(stopped).hasSize(2);
      assertThat(stopped.getLast()).isGreaterThan(stopped.getFirst() + 600);
    }
  }

  /** Its lookup waits until the test lets it answer. */
  private static final class Asking implements PipelineDefinition, Scripted {
    private final CompletableFuture<Long> answer = new CompletableFuture<>();

    @Override
    public void define(Pipeline pipeline) {
      var table = pipeline.lookup("table", Long.class, Long.class).calling(_ -> answer.join());
      pipeline
          .read("in", Long.class)
          .untimed()
          .map(Long.class, table::get)
          .keyBy(_ -> "key")
          .keeping(StateField.clockTimers(EXPIRY_TIMERS, Boolean.class))
          .process("age", Long.class, Long.class, (n, _, out) -> out.emit(n), (_, _, _) -> {})
          .writeTo("out");
    }

    @Override
    public List<Part> parts() {
      return List.of();
    }
  }

  @Test
  void theClockStandsWhileALookupWaits(@TempDir Path in) throws Exception {
    var script = new Asking();
    try (var run = new LocalPipeline(script, in + "?follow=true").moving(1).start(1)) {
      try {
        Files.write(in.resolve("a"), List.of("1"));
        run.until("a standstill", () -> stoppedMillis(run) >= 3_000);
      } finally {
        script.answer.complete(7L);
      }
      run.until("the record", () -> run.gauges().getLast().events() == 1);
      run.commit();
      assertThat(run.committed.get("out")).containsExactly("7");
    }
  }

  private static long stoppedMillis(LocalPipeline run) {
    return run.moves().node(0).standstills.stoppedMillis();
  }

  private static LiveOutside outsideOn(LocalPipeline run, int seat) {
    return run.moves().node(seat).runners().getFirst().taskEffects.outside;
  }

  @Test
  void aRecordThatWaitsForTheStoreToGiveItsStateFindsItNoOlder(@TempDir Path in) throws Exception {
    var stall = new AtomicReference<>(CompletableFuture.completedFuture(true));
    var memory = new MemoryStore();
    InvocationHandler stalling =
        (_, method, arguments) -> {
          if (method.getName().startsWith("read") && arguments[0].toString().contains("STATE")) {
            stall.get().join();
          }
          return method.invoke(memory, arguments);
        };
    var store =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, stalling);
    Files.write(in.resolve("a"), List.of("1"));
    try (var run = new LocalPipeline(new Script(), in + "?follow=true", store, 64 << 20)) {
      run.moving(1).start(1).moves().choice = _ -> List.of(0, 2);
      run.until("the first", () -> run.gauges().getLast().events() == 1);
      run.moves().beforeTakeOver = () -> stall.set(new CompletableFuture<>());
      run.inject();
      Standstills source = run.moves().node(0).standstills;
      run.until("a stall", () -> !stall.get().isDone());
      long before = source.stoppedMillis();
      try {
        Files.write(in.resolve("b"), List.of("2"));
        run.until("word of it", () -> source.stoppedMillis() >= before + 2_000);
      } finally {
        run.moves().beforeTakeOver = () -> {};
        stall.get().complete(true);
      }
      run.await(Report.Checkpointed.class);
      run.until("the second", () -> run.gauges().getLast().events() == 2);
      run.commit();
      long now = System.currentTimeMillis();

      assertThat(Long.parseLong(run.committed.get("out").getLast())).isGreaterThan(before + 1_000);
      assertThat(run.snapshots.stream().map(TaskSnapshot::runningMillis).filter(Objects::nonNull))
          .singleElement()
          .matches(running -> running < now - 1_000);
    }
  }
}
