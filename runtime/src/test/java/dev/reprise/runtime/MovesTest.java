package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Counter;
import dev.reprise.api.Message;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.fixtures.Await;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

/** What a task knows outside its snapshot goes with it, and its absence makes no record late. */
@Tag("slow")
class MovesTest {
  private static final PipelineDefinition COUNTS =
      pipeline -> {
        Counter seen = pipeline.counter("seen");
        pipeline
            .read("in", Long.class)
            .eventTime(time -> time, Duration.ZERO)
            .filter(_ -> {
              seen.increment();
              return true;
            })
            .keyBy(time -> "" + time % 4)
            .window(Windows.tumbling(Duration.ofMillis(10)))
            .aggregate("count", Long.class, Aggregate.count(), (_, _, count) -> count)
            .writeTo("out");
      };

  private static final Map<String, List<Long>> TIMES =
      Map.of("a", new CopyOnWriteArrayList<>(), "b", new CopyOnWriteArrayList<>());

  private static final String OF_THE_THIRD_TASK = "e";

  private static final Set<String> OPEN = ConcurrentHashMap.newKeySet();

  /** The furthest offset in each partition that a source has been told is committed. */
  private static final Map<String, Long> RELEASED = new ConcurrentHashMap<>();

  /** {@code taps://} has two partitions, each of which only one instance may have open. */
  public static final class Taps implements Connector {
    @Override
    public String scheme() {
      return "taps";
    }

    @Override
    public Sink sink(Address address) {
      throw new IllegalArgumentException("it is only an input");
    }

    @Override
    public Source source(Address address) {
      return new Source() {
        private final List<String> own = new ArrayList<>();

        @Override
        public boolean bounded() {
          return false;
        }

        @Override
        public List<Partition> plan() {
          return List.of(
              new Partition("a", Cursor.START, Long.MAX_VALUE),
              new Partition("b", Cursor.START, Long.MAX_VALUE));
        }

        @Override
        public void committed(Map<String, Cursor> cursors) {
          cursors.forEach((name, at) -> RELEASED.merge(name, at.offset(), Math::max));
        }

        @Override
        public void close() {
          own.forEach(OPEN::remove);
        }

        @Override
        public Reader open(Partition partition, Cursor from) throws IOException {
          if (!OPEN.add(partition.name())) {
            throw new IOException(partition.name() + " is open twice");
          }
          own.add(partition.name());
          return new Tap(TIMES.get(partition.name()), (int) from.offset());
        }
      };
    }
  }

  private static final class Tap implements Source.Reader {
    private final List<Long> times;
    private int next;

    Tap(List<Long> times, int next) {
      this.times = times;
      this.next = next;
    }

    @Override
    public Source.Status read(int limit, Source.Receiver into) {
      if (next == times.size()) {
        return Source.Status.CAUGHT_UP;
      }
      into.message(next, Message.of(times.get(next++).toString().getBytes(UTF_8)));
      return Source.Status.MORE;
    }

    @Override
    public Source.Cursor cursor() {
      return new Source.Cursor(next, "");
    }
  }

  private final AtomicLong millis = new AtomicLong();
  private LocalPipeline run;

  /** Task 0 reads a, task 1 reads b, and tasks 2 and 3 count. */
  @BeforeEach
  void start() throws Exception {
    TIMES.values().forEach(List::clear);
    RELEASED.clear();
    run = new LocalPipeline(COUNTS, "taps://?idle=60s").moving(1);
    run.worker.clock = millis::get;
    run.start(2).moves().choice = UnaryOperator.identity();
    TIMES.get("a").add(100L);
    TIMES.get("b").add(1L);
    run.until("both", () -> run.gauge().events() == 2);
  }

  @AfterEach
  void close() {
    run.close();
  }

  /** Moves tasks between the two nodes that began with some. */
  private void move(Integer... tasks) throws Exception {
    run.moves().choice =
        places -> {
          var next = new ArrayList<>(places);
          List.of(tasks).forEach(task -> next.set(task, 1 - next.get(task)));
          return next;
        };
    run.commit();
    run.moves().choice = UnaryOperator.identity();
  }

  /** Lets time pass while the tasks look at their partitions. */
  private void pass(int seconds) throws Exception {
    for (int i = 0; i <= seconds; i += 5) {
      millis.addAndGet(i == 0 ? 0 : 5_000);
      for (TaskRunner runner : run.moves().runners().toList()) {
        long rested = runner.rests.get() + 2;
        run.until(
            "a rest",
            () -> {
              runner.wake();
              return runner.rests.get() >= rested;
            });
      }
    }
  }

  private long watermark() throws Exception {
    run.commit();
    return run.snapshots.stream()
        .filter(it -> it.operator().equals("count"))
        .mapToLong(TaskSnapshot::watermark)
        .min()
        .orElseThrow();
  }

  @Test
  void aPartitionsQuietTimeAddsUpOverItsMoves() throws Exception {
    pass(35);
    assertThat(watermark()).isZero();
    move(0, 1);
    pass(35);
    run.until("idleness", () -> watermark() == 99);
  }

  @Test
  void anIdlePartitionIsIdleAgainOnceItsNewNodeHasLooked() throws Exception {
    pass(65);
    TIMES.get("a").add(200L);
    pass(5);
    move(1, 2);
    TIMES.get("a").add(300L);
    run.until("the watermark, with no time passing", () -> watermark() == 299);
  }

  @Test
  void aRecordThatComesToAnIdlePartitionWhileItsTaskIsAwayIsNotLate() throws Exception {
    pass(65);
    keepSourcesAwayUntilTheCommit();
    run.moves().beforeTakeOver =
        () -> {
          TIMES.get("b").add(150L);
          TIMES.get("a").add(200L);
          await(3);
          millis.addAndGet(30_000); // The store is slow to commit.
          TIMES.get("a").add(300L);
          await(4);
        };
    move(1);
    run.moves().beforeTakeOver = () -> {};
    run.until("the last record", () -> watermark() >= 149 && run.gauge().events() == 5);
    run.until("its count", () -> run.gauges().getLast().events() >= 5);
    run.commit();
    assertThat(run.late).isZero();
  }

  @Test
  void norIsOneInAFileThatComesToATaskWhichHadNone(@TempDir Path in) throws Exception {
    run.close();
    Files.write(in.resolve("a"), List.of("100"));
    Files.write(in.resolve("b"), List.of("100"));
    run = new LocalPipeline(COUNTS, in + "?follow=true&copies=new").moving(1).start(3);
    run.moves().choice = UnaryOperator.identity();
    run.until("both", () -> watermark() == 99);
    keepSourcesAwayUntilTheCommit();
    run.moves().beforeTakeOver =
        () -> {
          append(in.resolve(OF_THE_THIRD_TASK), 150);
          List.of("a", "b").forEach(name -> append(in.resolve(name), 200));
          await(4);
          List.of("a", "b").forEach(name -> append(in.resolve(name), 300));
          await(6);
        };
    move(2);
    run.moves().beforeTakeOver = () -> {};
    run.until("the last record", () -> watermark() >= 149 && run.gauge().events() == 7);
    run.commit();
    assertThat(run.late).isZero();
  }

  @Test
  void norIsOneInTheSecondFileOfAnInputThatHadOnlyOne(@TempDir Path in) throws Exception {
    run.close();
    Files.write(in.resolve("a"), List.of("100"));
    run = new LocalPipeline(COUNTS, in + "?follow=true&copies=new").moving(1).start(3);
    run.moves().choice = UnaryOperator.identity();
    run.until("the first", () -> watermark() == 99);
    keepSourcesAwayUntilTheCommit();
    RunningTasks first = run.moves().node(0);
    long next = run.epoch() + 1;
    run.moves().beforeTakeOver =
        () -> {
          append(in.resolve(OF_THE_THIRD_TASK), 150);
          append(in.resolve("a"), 200);
          eventually(() -> first.moves.sources.pause(next) || run.gauge().watermark() == 199);
        };
    move(2);
    run.moves().beforeTakeOver = () -> {};
    run.until("all three", () -> run.gauges().getLast().events() >= 3);
    run.commit();
    assertThat(run.late).isZero();
  }

  private void keepSourcesAwayUntilTheCommit() {
    run.moves().loses = note -> note.kind() == SourceNote.Kind.PASSED;
  }

  @Test
  void aSourceReadsOnBeforeItsMoveCommitsAndIsToldOfThatOnlyAfterwards() throws Exception {
    run.moves().beforeTakeOver =
        () -> {
          TIMES.get("b").add(2L);
          eventually(() -> run.gauges().getLast().events() == 3);
          assertThat(RELEASED).doesNotContainKey("b");
          assertThat(run.gauge().tasks()).isEqualTo(2);
        };
    move(1);
    run.announceCommit();
    run.until("word of the commit", () -> RELEASED.containsKey("b"));
    assertThat(RELEASED).containsEntry("b", 1L);
  }

  @Test
  void butNotUntilItsBarrierHasReachedEachNodeOfItsConsumers() throws Exception {
    var stall = new CompletableFuture<>();
    MovingTasks nodes = run.moves();
    nodes.wire(1, 0).stall = stall;
    List<SourceNote> arrived = new CopyOnWriteArrayList<>();
    nodes.loses = note -> !arrived.add(note);
    nodes.choice = _ -> List.of(0, 2, 0, 1);
    run.inject();
    run.until("both snapshots, and one node's word", () -> arrived.size() == 3);
    run.until("the barrier", () -> !nodes.node(2).moves.tasksIn(run.epoch()).isEmpty());
    run.until("the handover", () -> nodes.node(2).moves.handoverOf(1).isDone());
    run.until("their delivery", () -> nodes.wire(1, 2).isEmpty() && nodes.wire(0, 2).isEmpty());
    TaskRunner coming = nodes.node(2).runners().getFirst();
    assertThat(coming.hasOutset()).isFalse();

    nodes.beforeTakeOver = () -> eventually(coming::hasOutset);
    stall.complete(null);
    run.await(Report.Checkpointed.class);
  }

  /** With no kind, it is the commit that fails, once the task has read on. */
  @ParameterizedTest
  @NullSource
  @EnumSource(names = {"LEFT", "HEARD", "PASSED"})
  void aFailureAtAnyStepOfASourcesMoveLosesNothing(SourceNote.Kind cutAt) throws Exception {
    run.commit();
    run.announceCommit();
    run.until("word of the commit", () -> RELEASED.containsKey("b"));
    TIMES.get("b").add(2L);
    run.until("its record", () -> run.gauge().events() == 3);
    MovingTasks nodes = run.moves();
    nodes.loses =
        note -> {
          if (note.kind() == cutAt) {
            throw new IllegalStateException("it was cut");
          }
          return false;
        };
    nodes.beforeTakeOver =
        () -> {
          if (cutAt == null) {
            TIMES.get("b").add(3L);
            eventually(() -> run.gauges().getLast().events() == 4);
          }
          throw new IllegalStateException("the commit failed");
        };
    nodes.choice = places -> List.of(1, 0, places.get(2), places.get(3));
    run.inject();
    run.await(Report.Failed.class);
    nodes.close();
    Await.eventually(
        "its end",
        () ->
            OPEN.isEmpty() && nodes.node(0).stopped().isDone() && nodes.node(1).stopped().isDone());
    assertThat(RELEASED.get("b")).isOne();

    long early = TIMES.get("b").size();
    TIMES.values().forEach(it -> it.add(1_000L));
    run.start(2).moves().choice = UnaryOperator.identity();
    run.until("the rest", () -> watermark() == 999);
    run.until(
        "every count",
        () -> {
          run.commit();
          return run.committed.getOrDefault("out", List.of()).size() == early + 1;
        });
    assertThat(run.committed.get("out")).containsOnly("1");
    assertThat(run.late).isZero();
  }

  private static void eventually(Await.Condition<RuntimeException> condition) {
    try {
      Await.eventually("the tasks", condition);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static void append(Path file, long time) {
    try {
      Files.write(file, List.of("" + time), CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until the sources have read so many records, and all tasks have come to rest. */
  private void await(int records) {
    try {
      Await.eventually("the records", () -> run.gauge().events() == records);
      pass(0);
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void gaugesGoOnCounting() throws Exception {
    run.until("both", () -> run.gauges().getLast().events() == 2);
    move(0, 1, 2, 3);
    assertThat(run.gauges()).extracting(OperatorGauge::events).containsExactly(2L, 2L);
    assertThat(run.gauges()).extracting(OperatorGauge::tasks).containsExactly(2, 2);
    assertThat(run.gauge().metrics().counters()).containsEntry("seen", 2L);
  }
}
