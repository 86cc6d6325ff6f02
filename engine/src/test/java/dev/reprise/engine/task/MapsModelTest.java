package dev.reprise.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.reprise.api.KeyState;
import dev.reprise.api.MapState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.state.KeyedState;
import dev.reprise.state.Runs;
import dev.reprise.state.SnapshotReader;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.UploadQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds a map and a sorted map to plain ones, through expiry and failed events. Each seed runs once
 * in one task with room for everything, and once with evictions, restores and rescales. Every event
 * must leave the same hash of state, and iterate in the same order, both times.
 */
@Tag("slow")
class MapsModelTest {
  record Event(int key, long time, long seed, boolean fails) {}

  private static final int KEY_GROUPS = 1024;
  private static final int EVENTS = 1500;
  private static final long LIFETIME = 400;
  private static final StateField<MapState<Long, String>> PLAIN =
      StateField.map("plain", Long.class, String.class);
  private static final StateField<SortedMapState<Long, String>> SORTED =
      StateField.sortedMap("sorted", Long.class, String.class);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mapsDependOnTheDataAlone(long seed) {
    try (var roomy = new Trial(1 << 30);
        var tight = new Trial(1 << 19)) {
      roomy.run(seed, false);
      tight.run(seed, true);
      assertThat(roomy.mostMemory).isGreaterThan(2 << 20);
      assertThat(tight.seen).isEqualTo(roomy.seen);
    }
  }

  /** One map of one key, with the time at which each entry was last written. */
  private static final class Model {
    final TreeMap<Long, String> entries = new TreeMap<>();
    final Map<Long, Long> written = new HashMap<>();

    void expire(long watermark) {
      written.values().removeIf(time -> time + LIFETIME <= watermark);
      entries.keySet().retainAll(written.keySet());
    }

    void change(MapState<Long, String> map, long time, SplittableRandom random) {
      long key = random.nextLong(-4000, 4000);
      if (random.nextBoolean()) {
        assertEquals(entries.get(key), map.get(key));
      }
      if (random.nextInt(5) == 0) {
        assertEquals(entries.remove(key), map.remove(key));
        written.remove(key);
      } else {
        String value = time + "x".repeat(random.nextInt(random.nextInt(50) == 0 ? 9000 : 150));
        map.put(key, value);
        entries.put(key, value);
        written.merge(key, time, Math::max);
      }
      assertEquals(entries.size(), map.size());
    }
  }

  private static final class Trial implements AutoCloseable {
    final List<Object> seen = new ArrayList<>();
    long mostMemory;

    private final MemoryStore store = new MemoryStore();
    private final UploadQueue uploads = new UploadQueue(store);
    private final StateEngine engine;
    private final Dataflow dataflow = Dataflow.of(this::define, Map.of());
    private final List<KeyedState> states = new ArrayList<>();
    private final List<KeyedTask> tasks = new ArrayList<>();
    private final Map<String, Model> models = new HashMap<>();
    private long watermark = Long.MIN_VALUE;
    private long epoch;

    Trial(long memory) {
      engine = new StateEngine(store, null, memory, 0);
    }

    private void define(Pipeline pipeline) {
      pipeline
          .read("in", Event.class)
          .eventTime(Event::time, Duration.ZERO)
          .keyBy(Integer.class, Event::key)
          .keeping(PLAIN, SORTED)
          .expireAfter(Duration.ofMillis(LIFETIME))
          .process("op", Long.class, Long.class, (event, state, _) -> handle(event, state))
          .writeTo("out");
    }

    private void handle(Event event, KeyState<Long> state) {
      var random = new SplittableRandom(event.seed);
      if (event.fails) {
        random.longs(100, -4000, 4000).forEach(key -> state.get(PLAIN).put(key, "lost"));
        state.get(SORTED).clear();
        throw new ArithmeticException();
      }
      Model plain = models.computeIfAbsent("plain" + event.key, _ -> new Model());
      Model sorted = models.computeIfAbsent("sorted" + event.key, _ -> new Model());
      plain.expire(state.watermark());
      sorted.expire(state.watermark());
      for (int i = random.nextInt(random.nextInt(10) == 0 ? 600 : 3); i >= 0; i--) {
        plain.change(state.get(PLAIN), event.time, random);
        sorted.change(state.get(SORTED), event.time, random);
      }
      if (random.nextInt(30) == 0) {
        readBetweenAGetAndAPut(state.get(PLAIN), plain, event.time);
        changeWhileReading(state.get(SORTED), sorted, event.time, random);
      }
      if (random.nextInt(500) == 0) {
        state.get(PLAIN).clear();
        plain.written.clear();
      }
    }

    /** The put goes to a leaf that the event has let go of meanwhile. */
    private void readBetweenAGetAndAPut(MapState<Long, String> map, Model model, long time) {
      assertEquals(model.entries.containsKey(time), map.containsKey(time));
      List<Map.Entry<Long, String>> all = new ArrayList<>();
      map.forEach(all::add);
      assertEquals(model.entries.entrySet(), Set.of(all.toArray()));
      seen.add(all.hashCode());
      map.put(time, "");
      model.entries.put(time, "");
      model.written.merge(time, time, Math::max);
    }

    private static void changeWhileReading(
        SortedMapState<Long, String> map, Model model, long time, SplittableRandom random) {
      long from = random.nextLong(-4000, 4000);
      boolean forwards = random.nextBoolean();
      var expected =
          forwards
              ? model.entries.tailMap(from, true)
              : model.entries.headMap(from, true).descendingMap();
      var actual =
          (forwards ? map.tailMap(from, true) : map.headMap(from, true).descending()).iterator();
      for (var next = expected.firstEntry();
          next != null;
          next = expected.higherEntry(next.getKey())) {
        assertEquals(next, actual.next());
        if (random.nextInt(20) == 0) {
          model.change(map, time, random);
        }
      }
      assertFalse(actual.hasNext());
    }

    void run(long seed, boolean disturbed) {
      var random = new SplittableRandom(seed);
      var faults = new SplittableRandom(~seed);
      start(1, List.of());
      for (int i = 0; i < EVENTS; i++) {
        int key = random.nextBoolean() ? 0 : random.nextInt(6);
        send(new Event(key, i + random.nextLong(50), random.nextLong(), random.nextInt(100) == 0));
        if (random.nextInt(10) == 0) {
          advance(i);
        }
        mostMemory = Math.max(mostMemory, engine.memoryBytes());
        if (disturbed && faults.nextInt(60) == 0) {
          List<TaskSnapshot> taken = snapshot();
          if (faults.nextBoolean()) {
            start(1 + faults.nextInt(3), taken);
          }
        }
      }
      advance(EVENTS + 2 * LIFETIME);
      var runs = Runs.forTask(snapshot(), 0, KEY_GROUPS - 1);
      assertThat(new SnapshotReader(store, KEY_GROUPS, runs)).isEmpty();
    }

    private void send(Event event) {
      var key = new ByteWriter();
      key.writeZigzag(event.key);
      var record = new ByteWriter();
      int value = Records.begin(record, key.array(), 0, key.size(), event.time);
      Codecs.of(Event.class).write(event, record);
      Records.finish(record, value);
      int group = Keys.group(Keys.checkedHash(key), KEY_GROUPS);
      KeyedTask task = tasks.get(Keys.owner(group, KEY_GROUPS, tasks.size()));
      var input = new LogEntry.Input(0, watermark, watermark, Bytes.of(record));
      task.outbox().trace().clear();
      if (event.fails) {
        assertThatThrownBy(() -> task.apply(input)).hasCauseInstanceOf(ArithmeticException.class);
      } else {
        task.apply(input);
        seen.add(Bytes.of(task.outbox().trace().trace().hashes().toArray()));
      }
    }

    private void advance(long to) {
      watermark = to;
      for (KeyedTask task : tasks) {
        task.apply(new LogEntry.Input(0, to, to, Bytes.EMPTY));
        while (task.timersDue()) {
          task.fireSlice(100);
        }
      }
    }

    private List<TaskSnapshot> snapshot() {
      epoch++;
      return states.stream()
          .map(state -> state.snapshot(epoch).join())
          .map(
              runs -> new TaskSnapshot("op", 0, watermark, List.of(), runs, List.of(), 0, 0, false))
          .toList();
    }

    private void start(int parallelism, List<TaskSnapshot> from) {
      states.forEach(KeyedState::close);
      states.clear();
      tasks.clear();
      for (int i = 0; i < parallelism; i++) {
        int first = Keys.firstGroup(i, KEY_GROUPS, parallelism);
        int last = Keys.firstGroup(i + 1, KEY_GROUPS, parallelism) - 1;
        var runs = Runs.forTask(from, first, last);
        states.add(
            engine.open(
                new StateSpec(
                    KEY_GROUPS,
                    first,
                    last,
                    runs,
                    uploads.open(),
                    _ -> UUID.randomUUID().toString())));
        var header =
            new LogHeader(
                "test",
                1,
                1,
                "op",
                i,
                new StoredObject("none", 0, 0),
                Map.of(),
                watermark,
                watermark,
                List.of(),
                Set.of(),
                Map.of(),
                null,
                LogHeader.RULES);
        tasks.add(
            new KeyedTask(
                dataflow, dataflow.plan(parallelism, Map.of()), header, states.getLast()));
      }
    }

    @Override
    public void close() {
      states.forEach(KeyedState::close);
      uploads.close();
      engine.close();
    }
  }
}
