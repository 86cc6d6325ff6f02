package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.effects.LiveOutside;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.upload.UploadQueue;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A try costs no more than its event would, and sees only state that a key could have. */
class LookupScoutTest {
  private static final StateField<ListState<String>> LIST = StateField.list("list", String.class);

  private final MemoryStore store = new MemoryStore();
  private final StateEngine engine = new StateEngine(store, null, 1L << 28, 0);
  private final UploadQueue queue = new UploadQueue(store);
  private final LiveOutside live = new LiveOutside(() -> 0, _ -> {});

  /** The calls that were made on the real state. */
  private final List<String> calls = new ArrayList<>();

  private KeyedState state;
  private KeyedTask real;
  private KeyedTask trying;
  private LookupScout scout;

  @AfterEach
  void close() {
    live.close();
    state.close();
    queue.close();
    engine.close();
  }

  @Test
  void aTryNeverSeesAnOldListWithPiecesOfANewOne() {
    List<Long> missing = new ArrayList<>();
    start(
        (_, state, _) -> {
          ListState<String> list = state.get(LIST);
          long left = list.size();
          for (var all = list.iterator(); state.time() == 3 && all.hasNext(); all.next()) {
            left--;
          }
          if (state.time() == 3) {
            missing.add(left);
          } else if (state.time() == 0) {
            LongStream.range(0, 200).forEach(_ -> list.add("x".repeat(100)));
            state.wakeAt(1);
          }
        },
        (_, state, _) -> state.get(LIST).removeFirst());
    real.apply(input(0, batch(0, 7)));

    LookupScout.Survey first = tried(batch(1, 7));
    tried(batch(2, 7));
    scout.handOver(first);
    real.apply(input(1, batch(1, 7)));
    real.fireSlice(1);
    tried(batch(3, 7));

    assertThat(missing).containsExactly(0L);
  }

  @Test
  void draftsStartAgainFromTheRealStateBeforeTheyFillTheHeap() {
    List<Long> sizes = new ArrayList<>();
    start(
        (_, state, _) -> {
          state.get(LIST).add("x".repeat(1 << 20));
          sizes.add(state.get(LIST).size());
        },
        KeyedFlow.OnTimer.none());
    tried(batch(0, new long[100]));

    assertThat(sizes).hasSize(100).startsWith(1L, 2L, 3L).allMatch(megabytes -> megabytes < 32);
  }

  @Test
  void whatATryEmitsIsNotKept() {
    List<Integer> held = new ArrayList<>();
    start(
        (_, _, out) -> {
          for (int i = 0; i < 100; i++) {
            out.emit("x".repeat(100_000));
            held.add(trying.outbox().buffer(0).size());
          }
        },
        KeyedFlow.OnTimer.none());
    tried(batch(0, 7));

    assertThat(held).hasSize(100).allMatch(bytes -> bytes < 1 << 20);
  }

  @Test
  void coldKeysAreFetchedTogether() {
    start((_, _, _) -> {}, KeyedFlow.OnTimer.none());
    tried(batch(0, LongStream.range(0, 600).toArray()));

    assertThat(calls).startsWith("prefetch").filteredOn("prefetch"::equals).hasSize(3);
  }

  private LookupScout.Survey tried(Bytes batch) {
    LookupScout.Survey survey = scout.survey(0, batch, Long.MIN_VALUE);
    scout.advance();
    assertThat(survey.finished()).isTrue();
    return survey;
  }

  private static LogEntry.Input input(long watermark, Bytes batch) {
    return new LogEntry.Input(0, watermark, watermark, batch);
  }

  private static Bytes batch(long time, long... keys) {
    var batch = new ByteWriter();
    for (long key : keys) {
      var number = new ByteWriter();
      number.writeZigzag(key);
      Records.write(batch, number, time, number);
    }
    return Bytes.of(batch);
  }

  private void start(
      KeyedFlow.OnRecord<Long, Long, String> onRecord,
      KeyedFlow.OnTimer<Long, Long, String> onTimer) {
    var dataflow =
        Dataflow.of(
            pipeline ->
                pipeline
                    .read("in", Long.class)
                    .eventTime(it -> it, Duration.ZERO)
                    .keyBy(Long.class, it -> it)
                    .keeping(LIST)
                    .process("op", Long.class, String.class, onRecord, onTimer)
                    .writeTo("out"),
            Map.of());
    var plan = dataflow.plan(1, Map.of());
    var header =
        new LogHeader(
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
            null,
            LogHeader.RULES);
    state =
        engine.open(
            new StateSpec(
                1024, 0, 1023, List.of(), queue.open(), _ -> UUID.randomUUID().toString()));
    real = new KeyedTask(dataflow, plan, header, state);
    var watched =
        (KeyedState)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {KeyedState.class},
                (_, method, arguments) -> {
                  calls.add(method.getName());
                  return method.invoke(state, arguments);
                });
    scout =
        new LookupScout(
            live,
            header,
            watched,
            draft -> trying = new KeyedTask(dataflow, plan, header, draft),
            () -> {});
  }
}
