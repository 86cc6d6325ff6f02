package dev.reprise.engine.task;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.state.memory.Prefetched;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.upload.UploadQueue;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whether state can be changed where it lies depends on memory, so a replay may go the other way.
 * Both must give the same outputs and state after every event, and call the pipeline's code as
 * often.
 */
@Tag("slow")
class ShortcutsTest {
  record Event(long key, long time, long n) {}

  record Pair(long count, long last, boolean odd) {}

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 60));
  }

  private static PipelineDefinition code(long seed, AtomicLong calls) {
    var random = new SplittableRandom(seed);
    long span = 1L + random.nextInt(40);
    long lateness = random.nextInt(3) * 20L;
    List<Aggregate<Event, ?>> all =
        List.of(
            Aggregate.count(),
            Aggregate.sum(it -> calls.incrementAndGet() > 0 ? it.n : 0),
            Aggregate.max(Event::n),
            new Aggregate<>(Event.class, it -> it, (a, b) -> b.n > a.n ? b : a),
            new Aggregate<>(
                Pair.class,
                it -> new Pair(1, it.n, calls.incrementAndGet() % 2 == 1),
                (a, b) -> new Pair(a.count + b.count, b.last, a.odd != b.odd)),
            new Aggregate<>(Double.class, it -> it.n / 3.0, Double::sum));
    var first = all.get(random.nextInt(all.size()));
    var second = random.nextBoolean() ? null : all.get(random.nextInt(all.size()));
    int kind = random.nextInt(3);
    return pipeline -> {
      var keyed =
          pipeline
              .read("in", Event.class)
              .eventTime(Event::time, ZERO)
              .keyBy(Long.class, Event::key);
      WindowedFlow<Long, Event> windows =
          kind == 0
              ? keyed.sessions(it -> ofMillis(span + calls.incrementAndGet() % 3))
              : keyed.window(new Windows(kind == 1 ? span : 3 * span + 2, span));
      windows = windows.allowLateness(ofMillis(lateness));
      (second == null
              ? windows.aggregate("op", String.class, first, (k, w, a) -> k + " " + w + a)
              : windows.aggregate(
                  "op", String.class, first, second, (k, w, a, b) -> k + " " + w + a + b))
          .writeTo("out");
    };
  }

  /** Times and totals start near where their varints change width, up to ten bytes. */
  private static List<LogEntry.Input> batches(long seed) {
    var random = new SplittableRandom(~seed);
    long time = (random.nextBoolean() ? 1 : -1) * (1L << (6 + 7 * random.nextInt(8))) - 300;
    int bits = 1 + random.nextInt(50);
    int keys = 1 + random.nextInt(random.nextBoolean() ? 5 : 500);
    int lag = random.nextInt(500);
    List<LogEntry.Input> batches = new ArrayList<>();
    while (batches.size() < 40) {
      var records = new ByteWriter();
      for (int i = random.nextInt(300); i > 0; i--) {
        long n = random.nextLong() >> (63 - random.nextInt(bits));
        var event = new Event(random.nextInt(keys), time + random.nextInt(-30, 30), n);
        var key = new ByteWriter();
        key.writeZigzag(event.key);
        int value = Records.begin(records, key.array(), 0, key.size(), event.time);
        Codecs.of(Event.class).write(event, records);
        Records.finish(records, value);
      }
      time += random.nextInt(30);
      batches.add(new LogEntry.Input(0, time - lag, time - lag, Bytes.of(records)));
    }
    batches.add(new LogEntry.Input(0, Long.MAX_VALUE, Long.MAX_VALUE, Bytes.EMPTY));
    return batches;
  }

  private static List<Object> run(long seed, boolean shortcuts) {
    var calls = new AtomicLong();
    Dataflow dataflow = Dataflow.of(code(seed, calls), Map.of());
    var start =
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
    var store = new MemoryStore();
    var random = new SplittableRandom(seed);
    List<Object> seen = new ArrayList<>();
    try (var engine = new StateEngine(store, null, 1L << 30, 0);
        var queue = new UploadQueue(store);
        var uploads = queue.open();
        KeyedState state =
            engine.open(
                new StateSpec(
                    1024, 0, 1023, List.of(), uploads, _ -> UUID.randomUUID().toString()))) {
      var task =
          new KeyedTask(
              dataflow, dataflow.plan(1, Map.of()), start, shortcuts ? state : plain(state));
      for (LogEntry.Input batch : batches(seed)) {
        task.apply(batch);
        while (task.timersDue() && (batch.records().length() == 0 || random.nextInt(4) > 0)) {
          seen.add(task.fireSlice(1 + random.nextInt(200)).time());
        }
        if (random.nextInt(10) == 0) {
          state.snapshot(seen.size()).join();
        }
        seen.add(Bytes.of(task.outbox().buffer(0).toArray()));
        seen.add(List.of(task.outbox().trailer(), task.emittedWatermark(), calls.get()));
        task.outbox().buffer(0).clear();
        task.outbox().trace().clear();
      }
    }
    return seen;
  }

  /** The same state, with shortcuts that always decline. */
  private static KeyedState plain(KeyedState state) {
    var none = new Prefetched();
    return (KeyedState)
        Proxy.newProxyInstance(
            KeyedState.class.getClassLoader(),
            new Class<?>[] {KeyedState.class},
            (_, method, arguments) ->
                method.getName().equals("prefetched") ? none : method.invoke(state, arguments));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void shortcutsChangeNothingThatCanBeSeen(long seed) {
    assertThat(run(seed, true)).isEqualTo(run(seed, false));
  }
}
