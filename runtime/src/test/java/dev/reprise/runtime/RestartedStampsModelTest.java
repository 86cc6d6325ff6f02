package dev.reprise.runtime;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.fixtures.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One ordered partition gives all its timeouts beside a second input that has ended or is idle,
 * through restarts and moves. After a restart, one of that input's operators opens only once the
 * first records have been read. {@code -Dseeds=N} tries more.
 */
class RestartedStampsModelTest {
  private static final int PINGS = 300;
  private static final long TIMEOUT = 40;

  record Ping(long device, long ts) {}

  enum Second {
    ENDED_TABLE,
    ENDED_TABLE_OF_A_STEP,
    ENDED_UNION,
    ENDED_UNION_BEFORE_A_STEP,
    IDLE_UNION,
    IDLE_BEHIND_AN_OPERATOR,
    // From here on, the second input has a partition.
    IDLE_FILE_UNION,
    IDLE_EMPTY_FILE_UNION,
    IDLE_FILE_BEHIND_AN_OPERATOR,
    IDLE_FILE_TABLE
  }

  private static final class Watch implements PipelineDefinition {
    final Second second;
    boolean hasClockTimers;
    volatile String slowOperator = "none";
    volatile CountDownLatch mayOpen = new CountDownLatch(0);

    Watch(Second second) {
      this.second = second;
    }

    @Override
    public void define(Pipeline pipeline) {
      // Each task defines the pipeline as it starts.
      if (Thread.currentThread().getName().contains("/" + slowOperator + "[")) {
        try {
          mayOpen.await();
        } catch (InterruptedException e) {
          throw new IllegalStateException(e);
        }
      }
      Flow<Ping> pings = pipeline.read("in", Ping.class).eventTime(Ping::ts, Duration.ZERO);
      Flow<Ping> other = pipeline.read("other", Ping.class).eventTime(Ping::ts, Duration.ZERO);
      KeyedFlow<Long, Ping> keyed =
          switch (second) {
            case ENDED_TABLE, IDLE_FILE_TABLE -> byDevice(pings).reading(table(other));
            case ENDED_TABLE_OF_A_STEP -> byDevice(pings.reading("step", table(other)));
            case ENDED_UNION, IDLE_UNION, IDLE_FILE_UNION, IDLE_EMPTY_FILE_UNION ->
                byDevice(pings.union(other.filter(_ -> false)));
            case ENDED_UNION_BEFORE_A_STEP ->
                byDevice(pings.union(other.filter(_ -> false)).operator("step"));
            case IDLE_BEHIND_AN_OPERATOR, IDLE_FILE_BEHIND_AN_OPERATOR ->
                byDevice(pings.union(byDevice(other).operator("latest").filter(_ -> false)));
          };
      (hasClockTimers ? keyed.keeping(StateField.clockTimers("alarms", Long.class)) : keyed)
          .process(
              "watch",
              Long.class,
              Long.class,
              (ping, state, _) -> state.wakeAt(ping.ts() + TIMEOUT),
              (_, state, out) -> out.emit(state.time()))
          .writeTo("out");
    }

    private static KeyedFlow<Long, Ping> byDevice(Flow<Ping> pings) {
      return pings.keyBy(Long.class, Ping::device);
    }

    private static Broadcast<Long, Ping> table(Flow<Ping> rows) {
      return byDevice(byDevice(rows).operator("latest")).broadcast("table");
    }
  }

  @TempDir Path dir;
  private final Map<Long, Long> timers = new HashMap<>();
  private final List<String> expected = new ArrayList<>();
  private long time = 1_000;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noTimeoutIsLost(long seed) throws Exception {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Second> kinds =
        List.copyOf(EnumSet.range(Second.ENDED_TABLE, Second.IDLE_BEHIND_AN_OPERATOR));
    var watch = new Watch(kinds.get((int) (seed % kinds.size())));
    restartTwice(watch, random, random.nextInt(3) == 0 ? seed : null);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*FILE.*")
  void norBesideAPartitionThatWasIdle(Second second) throws Exception {
    restartTwice(new Watch(second), new Random(second.name().hashCode()), null);
  }

  /** Clock timers would ring for a silence that only the wait had made. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsWaitForItOnlyWhereNoClockTimerCanRing(boolean hasClockTimers) throws Exception {
    var watch = new Watch(Second.IDLE_FILE_UNION);
    watch.hasClockTimers = hasClockTimers;
    try (var run = begin(watch)) {
      commitUpToTheSecondInputsRest(run.start(1), true);
      Dataflow dataflow = Dataflow.of(watch, Map.of());

      assertThat(
              IdleAtRestart.mustKeepQuiet(
                  dataflow, run.plan, "other", 1, run.snapshots, Rule.CURRENT))
          .isEqualTo(!hasClockTimers);
    }
  }

  /** The clock that times the grace stands still once both inputs are idle. */
  @Test
  void norDoTheyWaitOutAGraceThere() throws Exception {
    var watch = new Watch(Second.IDLE_FILE_UNION);
    watch.hasClockTimers = true;
    try (var run = begin(watch, "200ms")) {
      var millis = new AtomicLong();
      run.worker.clock = millis::get;
      run.start(1)
          .until(
              "idleness",
              () -> {
                millis.addAndGet(100);
                run.commit();
                return run.snapshots.stream().allMatch(it -> it.idleUpTo() != null);
              });
      long before = run.gauges().getLast().events();

      ping(dir.resolve("in/a"), new Random(1));

      run.until("the pings", () -> run.gauges().getLast().events() >= before + PINGS);
      assertThat(run.gauges().getLast().operator()).isEqualTo("watch");
    }
  }

  /** The pings come while the idle partition's task is between two nodes. */
  @Test
  void norShouldAnyBeWhileAnIdlePartitionMoves() throws Exception {
    var watch = new Watch(Second.IDLE_FILE_UNION);
    try (var run = begin(watch)) {
      run.moving(1).start(1).moves().choice = places -> places;
      commitUpToTheSecondInputsRest(run, true);
      commitUpToTheLastPing(run);
      int task = run.plan.tasks("other").getFirst().id();
      run.moves().choice =
          places -> {
            List<Integer> next = new ArrayList<>(places);
            next.set(task, 1 - places.get(task));
            return next;
          };
      watch.slowOperator = "other";
      watch.mayOpen = new CountDownLatch(1);
      var away = new CompletableFuture<Void>();
      run.moves().beforeTakeOver = () -> away.complete(null);
      run.onceInjected =
          () -> {
            try {
              run.until("the move", away::isDone);
              ping(dir.resolve("in/a"), new Random(1));
              run.until("the pings", () -> run.gauges().getLast().events() > PINGS);
            } catch (Exception e) {
              throw new IllegalStateException(e);
            } finally {
              watch.mayOpen.countDown();
            }
          };
      run.commit();
      run.onceInjected = () -> {};
      run.moves().choice = places -> places;
      commitUpToTheLastPing(run);

      assertThat(run.committed.get("out")).isSubsetOf(expected);
      KnownBug.breaks(() -> assertThat(run.committed.get("out")).hasSameSizeAs(expected));
    }
  }

  private LocalPipeline begin(Watch watch) throws Exception {
    return begin(watch, "never");
  }

  private LocalPipeline begin(Watch watch, String firstIdlesAfter) throws Exception {
    boolean idles = watch.second.name().startsWith("IDLE");
    Path in = Files.createDirectory(dir.resolve("in"));
    Path other = Files.createDirectory(dir.resolve("other"));
    Files.writeString(in.resolve("a"), line(0, time));
    timers.put(0L, time + TIMEOUT);
    if (watch.second == Second.IDLE_EMPTY_FILE_UNION) {
      Files.createFile(other.resolve("a"));
    } else if (!idles || watch.second.name().contains("FILE")) {
      Files.writeString(other.resolve("a"), line(0, 500));
    }
    var run = new LocalPipeline(watch, in + "?follow=true&idle=" + firstIdlesAfter);
    run.otherInputs.put("other", other + (idles ? "?follow=true&idle=200ms" : ""));
    return run;
  }

  private static void commitUpToTheSecondInputsRest(LocalPipeline run, boolean idles)
      throws Exception {
    run.until(
        "the end of the second input",
        () -> {
          run.commit();
          return run.snapshots.stream()
              .filter(it -> List.of("other", "latest", "table").contains(it.operator()))
              .allMatch(it -> it.drained() || (idles && it.idleUpTo() != null));
        });
  }

  private void restartTwice(Watch watch, Random random, Long seedOfMoves) throws Exception {
    try (var run = begin(watch)) {
      if (seedOfMoves != null) {
        run.moving(seedOfMoves);
      }
      run.start(2 + random.nextInt(2));
      commitUpToTheSecondInputsRest(run, watch.second.name().startsWith("IDLE"));
      commitUpToTheLastPing(run);
      for (int restarts = 0; restarts < 2; restarts++) {
        run.stopAtTheCommit();
        ping(dir.resolve("in/a"), random);
        List<String> slow =
            run.plan.operators().stream()
                .map(it -> it.name())
                .filter(List.of("other", "latest", "table")::contains)
                .toList();
        watch.slowOperator = slow.get(random.nextInt(slow.size()));
        watch.mayOpen = new CountDownLatch(1);
        try {
          run.start(1 + random.nextInt(3)).until("the pings", () -> sent(run));
        } finally {
          watch.mayOpen.countDown();
        }
        commitUpToTheLastPing(run);
      }

      assertThat(run.committed.get("out"))
          .as("%s", watch.second)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  /** Whether the input has read the pings, and has had its turn to send them. */
  private static boolean sent(LocalPipeline run) {
    return run.gauges().stream().anyMatch(it -> it.operator().equals("in") && it.events() >= PINGS);
  }

  private void commitUpToTheLastPing(LocalPipeline run) throws Exception {
    run.until(
        "the last ping",
        () -> {
          run.commit();
          return run.snapshots.stream()
              .allMatch(it -> !it.operator().equals("watch") || it.watermark() >= time - 1);
        });
    run.commit(); // A barrier may have come ahead of the timers that were due.
  }

  /** The last ping comes after every other device's timeout. */
  private void ping(Path file, Random random) throws Exception {
    var text = new StringBuilder();
    for (int left = PINGS; left > 0; left--) {
      time += left == 1 ? 10 * TIMEOUT : 7;
      timers.values().removeIf(due -> due < time && expected.add("" + due));
      long device = random.nextInt(6);
      timers.put(device, time + TIMEOUT);
      text.append(line(device, time));
    }
    Files.writeString(file, text, CREATE, APPEND);
  }

  private static String line(long device, long ts) {
    return "{\"device\":%d,\"ts\":%d}\n".formatted(device, ts);
  }
}
