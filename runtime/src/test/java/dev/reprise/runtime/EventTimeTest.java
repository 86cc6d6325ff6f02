package dev.reprise.runtime;

import static dev.reprise.api.Aggregate.count;
import static dev.reprise.api.Windows.sliding;
import static dev.reprise.api.Windows.tumbling;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.state.SnapshotReader;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kinds of bug that other systems' timers, windows and joins have had. */
class EventTimeTest {
  record Event(long key, long time) {}

  /** Its {@code hashCode} and {@code equals} go by identity. */
  @SuppressWarnings("ArrayRecordComponent")
  record Awkward(byte[] bytes, Thread.State constant) {}

  @TempDir Path in;

  private void write(int events, LongUnaryOperator key, LongUnaryOperator time) throws IOException {
    Files.write(
        in.resolve("events.jsonl"),
        LongStream.range(0, events)
            .mapToObj(
                i -> "{\"key\":" + key.applyAsLong(i) + ",\"time\":" + time.applyAsLong(i) + "}")
            .toList());
  }

  private static Flow<Event> read(Pipeline pipeline) {
    return pipeline.read("in", Event.class).eventTime(Event::time, ofMillis(100));
  }

  @Test
  void aKeysTimerFiresBeforeItsLaterRecordEvenInAStorm() throws Exception {
    int keys = 20_000;
    write(keys + 50, i -> i % keys, i -> i < keys ? 0 : 1000 + i);
    PipelineDefinition code =
        pipeline ->
            read(pipeline)
                .keyBy(Long.class, Event::key)
                .process(
                    "slow",
                    Boolean.class,
                    String.class,
                    (_, state, out) -> {
                      out.emit(state.get() == null ? "first" : "too early");
                      state.set(true);
                      state.wakeAt(state.time() + 500);
                    },
                    (_, state, out) -> {
                      LockSupport.parkNanos(1);
                      state.remove();
                      out.emit(state.watermark() == Long.MAX_VALUE ? "at the end" : "in time");
                    })
                .writeTo("seen");
    try (var run = new LocalPipeline(code, in.toString()).start(1, "slow").finish()) {
      assertThat(run.committed.get("seen").stream().collect(groupingBy(it -> it, counting())))
          .isEqualTo(
              Map.of("\"first\"", keys + 50L, "\"in time\"", (long) keys, "\"at the end\"", 50L));
    }
  }

  /** Routes fill up in the middle of a read, and three of the source's tasks have no file. */
  @Test
  void stateExpiresBetweenTheRecordsOfOneRead() throws Exception {
    int events = 30_000;
    write(events, i -> i % 3, i -> 10 * i);
    PipelineDefinition code =
        pipeline ->
            read(pipeline)
                .keyBy(Long.class, Event::key)
                .expireAfter(ofMillis(200))
                .process(
                    "first",
                    Boolean.class,
                    Long.class,
                    (event, state, out) -> {
                      if (state.get() == null) {
                        out.emit(event.time());
                        state.set(true);
                      }
                    })
                .writeTo("firsts");
    // The lifetime and the lag have passed 330 ms after a key's record, and not 300 ms after.
    long[] firsts = LongStream.range(0, events).filter(i -> i % 33 < 3).map(i -> 10 * i).toArray();
    for (int tasks : new int[] {1, 4}) {
      try (var run = new LocalPipeline(code, in.toString()).start(tasks, "first").finish()) {
        assertThat(
                run.committed.get("firsts").stream().mapToLong(Long::parseLong).sorted().toArray())
            .isEqualTo(firsts);
      }
    }
  }

  @Test
  void aBarrierPassesThroughAStormOfTimersAndNoResultIsLostOrLate() throws Exception {
    int keys = 200_000;
    write(keys, i -> i, _ -> 0);
    var storming = new CountDownLatch(1);
    var slow = new AtomicBoolean(true);
    PipelineDefinition code =
        pipeline -> {
          var counts =
              read(pipeline)
                  .keyBy(Long.class, Event::key)
                  .window(tumbling(ofMillis(10)))
                  .aggregate(
                      "each",
                      Long.class,
                      count(),
                      (key, _, _) -> {
                        storming.countDown();
                        LockSupport.parkNanos(slow.get() ? 200_000 : 0);
                        return key;
                      });
          counts.writeTo("each");
          counts
              .keyBy(_ -> "all")
              .window(tumbling(ofMillis(10)))
              .aggregate("all", Long.class, count(), (_, _, all) -> all)
              .writeTo("all");
        };
    try (var run = new LocalPipeline(code, in.toString()).start(1, "each")) {
      storming.await();
      assertThat(run.commit()).isFalse();
      assertThat(run.committed.get("each").size()).isBetween(1, keys - 1);

      slow.set(false);
      run.start(3).finish();
      assertThat(run.committed.get("each").stream().mapToLong(Long::parseLong).sorted().toArray())
          .isEqualTo(LongStream.range(0, keys).toArray());
      assertThat(run.committed.get("all")).containsExactly("" + keys);
      assertThat(run.late).isZero();
    }
  }

  @Test
  void aJoinsSidesMeetByTheirKeysBytes() throws Exception {
    write(200, i -> i, i -> i);
    PipelineDefinition code =
        pipeline -> {
          var events = read(pipeline);
          events
              .keyBy(Awkward.class, EventTimeTest::awkward)
              .join(
                  events.operator("other").keyBy(Awkward.class, EventTimeTest::awkward), ZERO, ZERO)
              .inner("join", Long.class, (a, b) -> a.key - b.key)
              .writeTo("out");
        };
    try (var run = new LocalPipeline(code, in.toString()).start(5).finish()) {
      assertThat(run.committed.get("out")).hasSize(200).containsOnly("0");
    }
  }

  private static Awkward awkward(Event event) {
    return new Awkward(new byte[] {(byte) event.key}, Thread.State.NEW);
  }

  @Test
  void noStateOutlivesItsTimeEvenOnAHotKey() throws Exception {
    write(20_000, i -> i % 3 == 0 ? i : -1, i -> i - i % 7 * 20);
    var due = StateField.timers("due", Long.class);
    PipelineDefinition code =
        pipeline -> {
          var events = read(pipeline);
          var all = events.keyBy(Long.class, Event::key);
          var few = events.filter(it -> it.time % 500 == 0).keyBy(Long.class, Event::key);
          all.join(few, ofMillis(-300), ofMillis(900))
              .leftOuter("interval", Long.class, (_, _) -> 0L);
          all.join(few, sliding(ofMillis(900), ofMillis(300)))
              .inner("paired", Long.class, (_, _) -> 0L);
          all.sessions(ofMillis(1))
              .allowLateness(ofMillis(900))
              .aggregate("sessions", Long.class, count(), (_, _, n) -> n);
          all.window(tumbling(ofMillis(2)))
              .allowLateness(ofMillis(900))
              .aggregate("windows", Long.class, count(), (_, _, n) -> n);
          all.keeping(due)
              .inTimeOrder(_ -> {})
              .process(
                  "timers",
                  Long.class,
                  Long.class,
                  (it, state, _) -> state.get(due).set(it.time, it.time + 900),
                  (_, _, _) -> {});
        };
    try (var run = new LocalPipeline(code, in.toString()).start(2).finish()) {
      for (TaskSnapshot task : run.snapshots) {
        assertThat(new SnapshotReader(run.store, Dataflow.KEY_GROUPS, task.runs()))
            .as(task.operator())
            .isEmpty();
      }
    }
  }
}
