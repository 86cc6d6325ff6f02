package dev.reprise.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.Windows;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.Rule;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.output.Stamps;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.upload.UploadQueue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What must have fired before a record, when the task has had no chance to catch up. */
class BeforeARecordTest {
  private static final StateField<TimerState<String>> CLOCK =
      StateField.clockTimers("clock", String.class);

  private final MemoryStore store = new MemoryStore();
  private final StateEngine engine = new StateEngine(store, null, 1L << 30, 0);
  private final UploadQueue queue = new UploadQueue(store);
  private final KeyedState state =
      engine.open(new StateSpec(1024, 0, 1023, List.of(), queue.open(), _ -> "run"));
  private KeyedTask task;
  private Pacer pacer;

  @AfterEach
  void close() {
    state.close();
    engine.close();
    queue.close();
  }

  private static LogHeader header(long clock) {
    return new LogHeader(
        "test",
        1,
        1,
        "op",
        0,
        new StoredObject("none", 0, 0),
        Map.of(),
        Long.MIN_VALUE,
        Long.MIN_VALUE,
        List.of(),
        Set.of(),
        Map.of(),
        new Origin(clock, 1, 2, false),
        LogHeader.RULES);
  }

  private void start(PipelineDefinition code) {
    Dataflow dataflow = Dataflow.of(code, Map.of());
    Plan plan = dataflow.plan(1, Map.of());
    task = new KeyedTask(dataflow, plan, header(0), state);
    pacer = new Pacer(TimeUse.of(dataflow, plan, plan.operator("op"), Rule.CURRENT));
  }

  private static KeyedFlow<Long, Long> keyed(Pipeline pipeline) {
    return pipeline.read("in", Long.class).eventTime(it -> it, ZERO).keyBy(Long.class, it -> it);
  }

  private static LogEntry.Input record(long key, long time, long watermark) {
    var bytes = new ByteWriter();
    bytes.writeZigzag(key);
    var records = new ByteWriter();
    int value = Records.begin(records, bytes.array(), 0, bytes.size(), time);
    records.writeZigzag(key);
    Records.finish(records, value);
    return new LogEntry.Input(0, watermark, watermark, Bytes.of(records));
  }

  private static Stamps stamp(long time, long watermark) {
    var one = new Stamps.Writer();
    one.add(time, watermark);
    return one.take();
  }

  private List<String> handleAt(long clock, LogEntry.Input input) {
    var outside = new RecordedOutside(header(clock));
    outside.play(Bytes.EMPTY, task.outbox()::events);
    outside.enter();
    try {
      task.apply(input);
    } finally {
      outside.leave();
    }
    String lines = new String(task.outbox().buffer(0).toArray(), UTF_8);
    task.outbox().buffer(0).clear();
    return lines.replace("\"", "").lines().toList();
  }

  /**
   * The first record sets a tick for 100, which then moves on by a step, and a deadline for 350.
   */
  private static PipelineDefinition ticking(long step) {
    return pipeline ->
        keyed(pipeline)
            .keeping(CLOCK)
            .process(
                "op",
                Long.class,
                String.class,
                (_, state, out) -> {
                  out.emit("record");
                  if (state.get() == null) {
                    state.get(CLOCK).set("tick", state.set(100L));
                    state.get(CLOCK).set("deadline", 350);
                  }
                },
                (_, state, out) -> {
                  out.emit(state.get(CLOCK).firing());
                  if ("tick".equals(state.get(CLOCK).firing())) {
                    state.get(CLOCK).set("tick", state.set(state.get() + step));
                  }
                })
            .writeTo("out");
  }

  @Test
  void everyClockTimerThatFellDueMeanwhileFiresInOrder() {
    start(ticking(100));
    handleAt(0, record(1, 1, 0));
    assertThat(handleAt(450, record(1, 2, 1)))
        .containsExactly("tick", "tick", "tick", "deadline", "tick", "record");
  }

  @Test
  void oneThatDoesNotMoveOnFiresOnceAndKeepsNoOtherWaiting() {
    start(ticking(0));
    handleAt(0, record(1, 1, 0));
    assertThat(handleAt(450, record(1, 2, 1))).containsExactly("tick", "deadline", "record");
  }

  @Test
  void inTimeOrderARecordWaitsInStateSoThatABarrierCanPassAmongItsKeysTimers() {
    start(pipeline ->
        keyed(pipeline)
            .inTimeOrder(_ -> {})
            .process(
                "op",
                Long.class,
                Long.class,
                (_, state, out) -> {
                  out.emit(state.time());
                  state.wakeAt(state.time() + 30);
                },
                (_, state, out) -> {
                  out.emit(state.time());
                  state.wakeAt(state.time() + 30);
                })
            .writeTo("out"));
    handleAt(0, record(1, 1, 99));
    pacer.take(record(1, 100, 99), stamp(100, 99), task);
    assertThat(pacer.followsTimers(true)).isFalse();
    LogEntry.Cause next = pacer.next(task, true);

    assertThat(next).isInstanceOf(LogEntry.Input.class);
    assertThat(handleAt(0, (LogEntry.Input) next)).isEmpty();
    task.apply(new LogEntry.Input(0, 100, 100, Bytes.EMPTY));
    while (task.timersDue()) {
      task.fireSlice(1);
    }
    assertThat(new String(task.outbox().buffer(0).toArray(), UTF_8).lines())
        .containsExactly("1", "31", "61", "91", "100");
  }

  private static Flow<Long> next(String kind, KeyedFlow<String, Long> all) {
    return switch (kind) {
      case "process" -> all.process("next", Long.class, Long.class, (it, _, out) -> out.emit(it));
      case "window" ->
          all.window(Windows.tumbling(ofMillis(500)))
              .aggregate("next", Long.class, Aggregate.count(), (_, _, n) -> n);
      case "session" ->
          all.sessions(ofMillis(500))
              .aggregate("next", Long.class, Aggregate.count(), (_, _, n) -> n);
      default -> all.join(all, ZERO, ofMillis(500)).inner("next", Long.class, Long::sum);
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"process", "window", "session", "join"})
  void aRecordWaitsForOtherKeysTimersIfTheNextOperatorWouldSeeTheOrder(String kind) {
    start(pipeline -> {
      Flow<Long> results =
          keyed(pipeline)
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (_, state, _) -> state.wakeAt(10),
                  (key, _, out) -> out.emit(key));
      next(kind, results.keyBy(_ -> "all")).writeTo("out");
    });
    task.apply(record(1, 1, 99));
    pacer.take(record(2, 100, 99), stamp(100, 99), task);
    assertThat(pacer.followsTimers(true)).isTrue();

    task.fireSlice(1);
    assertThat(pacer.next(task, false)).isInstanceOf(LogEntry.Input.class);
  }
}
