package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TotalState;
import dev.reprise.capture.log.CrashEvidence;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.state.SnapshotReader;
import dev.reprise.store.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Period;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FieldsTest {
  record Event(String key, long time, int item) {}

  /** What an event or a timer found in its key's state. */
  record Seen(
      String key,
      long time,
      long watermark,
      int last,
      long listed,
      long digest,
      long mapped,
      long weight,
      long total) {}

  private static final long LIFETIME = 3000;
  private static final long TIMER_DELAY = 2500;
  private static final StateField<ListState<Integer>> LIST = StateField.list("list", Integer.class);
  private static final StateField<MapState<Integer, Long>> MAP =
      StateField.map("map", Integer.class, Long.class);
  private static final StateField<TotalState<Event, Long>> TOTAL =
      StateField.total("total", Aggregate.sum(Event::item));

  @TempDir Path in;

  private static KeyedFlow<String, Event> keyed(Pipeline pipeline) {
    return pipeline
        .read("in", Event.class)
        .eventTime(Event::time, Duration.ofMillis(101))
        .keyBy(Event::key);
  }

  private static void report(
      String key, long watermark, KeyState<Integer> state, Emitter<Seen> out) {
    long digest = 0;
    for (int item : state.get(LIST)) {
      digest = digest * 31 + item;
    }
    long weight = 0;
    for (var entry : state.get(MAP)) {
      weight += entry.getKey() * entry.getValue();
    }
    Long total = state.get(TOTAL).get();
    out.emit(
        new Seen(
            key,
            state.time(),
            watermark,
            state.orElse(-1),
            state.get(LIST).size(),
            digest,
            state.get(MAP).size(),
            weight,
            total == null ? -1 : total));
  }

  private static void handle(Event event, KeyState<Integer> state, Emitter<Seen> out) {
    report(event.key, state.watermark(), state, out);
    state.set(event.item);
    state.get(LIST).add(event.item);
    state.get(MAP).put(event.item, event.time);
    state.get(TOTAL).add(event);
    if (event.item % 7 == 0) {
      state.get(LIST).removeFirst();
      state.get(MAP).remove(event.item + 1);
    }
  }

  private List<Event> writeEvents() throws IOException {
    var random = new Random(7);
    var events = new ArrayList<Event>();
    for (int i = 0; i < 12_000; i++) {
      int key = random.nextInt(3) > 0 ? random.nextInt(3) : random.nextInt(1500);
      events.add(new Event("k" + key, i + random.nextLong(100), random.nextInt(900)));
    }
    Files.write(
        in.resolve("events.jsonl"),
        events.stream()
            .map(e -> "{\"key\":\"%s\",\"time\":%d,\"item\":%d}".formatted(e.key, e.time, e.item))
            .toList());
    return events;
  }

  /** One key's state, kept plainly. */
  private static final class Model {
    final List<Event> list = new ArrayList<>();
    final Map<Integer, long[]> map = new HashMap<>();
    long writtenAt = Long.MIN_VALUE;
    int last = -1;
    long total = -1;

    Seen see(String key, long time, long watermark) {
      list.removeIf(event -> event.time + LIFETIME <= watermark);
      map.values().removeIf(entry -> entry[1] + LIFETIME <= watermark);
      if (writtenAt + LIFETIME <= watermark) {
        last = -1;
        total = -1;
      }
      return new Seen(
          key,
          time,
          watermark,
          last,
          list.size(),
          list.stream().mapToLong(Event::item).reduce(0, (sum, item) -> sum * 31 + item),
          map.size(),
          map.entrySet().stream().mapToLong(it -> it.getKey() * it.getValue()[0]).sum(),
          total);
    }

    void add(Event event) {
      writtenAt = Math.max(writtenAt, event.time);
      last = event.item;
      total = Math.max(total, 0) + event.item;
      list.add(event);
      map.merge(
          event.item,
          new long[] {event.time, event.time},
          (a, b) -> new long[] {b[0], Math.max(a[1], b[1])});
      if (event.item % 7 == 0) {
        list.removeFirst();
        map.remove(event.item + 1);
      }
    }
  }

  private static Map<String, List<Seen>> byKey(List<String> lines) throws IOException {
    Map<String, List<Seen>> seen = new HashMap<>();
    for (String line : lines) {
      Seen one = Json.MAPPER.readValue(line, Seen.class);
      seen.computeIfAbsent(one.key, _ -> new ArrayList<>()).add(one);
    }
    return seen;
  }

  @Test
  void matchAPlainModelThroughRestartsAndRescalesAndLeaveNothingBehind() throws Exception {
    List<Event> events = writeEvents();
    PipelineDefinition definition =
        pipeline ->
            keyed(pipeline)
                .keeping(TOTAL, LIST, MAP)
                .expireAfter(Duration.ofMillis(LIFETIME))
                .process("fields", Integer.class, Seen.class, FieldsTest::handle)
                .writeTo("out");
    var random = new Random(1);
    try (var run = new LocalPipeline(definition, in + "?rate=20000")) {
      do {
        if (random.nextInt(3) == 0 || run.snapshots.isEmpty()) {
          run.start(1 + random.nextInt(4), "fields");
        }
        Thread.sleep(random.nextInt(60));
      } while (!run.commit());

      Map<String, List<Seen>> seen = byKey(run.committed.get("out"));
      Map<String, Model> models = new HashMap<>();
      for (Event event : events) {
        Seen actual = seen.get(event.key).removeFirst();
        Model model = models.computeIfAbsent(event.key, _ -> new Model());
        assertThat(actual).isEqualTo(model.see(event.key, event.time, actual.watermark));
        model.add(event);
      }
      var runs = run.snapshots.stream().flatMap(task -> task.runs().stream()).toList();
      int keyGroups = Dataflow.of(definition, Map.of()).plan(1, Map.of()).keyGroups();
      assertThat(new SnapshotReader(run.store, keyGroups, runs)).isEmpty();
    }
  }

  @Test
  void aTimerFindsWhatWasThereAtItsTimeHoweverLateItFires() throws Exception {
    Files.write(
        in.resolve("events.jsonl"),
        List.of(
            "{\"key\":\"a\",\"time\":0,\"item\":1}", "{\"key\":\"a\",\"time\":1000,\"item\":2}"));
    PipelineDefinition definition =
        pipeline ->
            keyed(pipeline)
                .keeping(TOTAL, LIST, MAP)
                .expireAfter(Duration.ofMillis(LIFETIME))
                .process(
                    "fields",
                    Integer.class,
                    Seen.class,
                    (event, state, _) -> {
                      handle(event, state, _ -> {});
                      state.wakeAt(event.time + TIMER_DELAY);
                    },
                    (key, state, out) -> report(key, 0, state, out))
                .writeTo("out");
    try (var run = new LocalPipeline(definition, in.toString()).start(1).finish()) {
      assertThat(byKey(run.committed.get("out")).get("a"))
          .containsExactly(new Seen("a", 3500, 0, 2, 1, 2, 1, 2000, 3));
    }
  }

  @Test
  void aCrashKeepsTheKeysPartsAsTheyWereBeforeTheEvent() throws Exception {
    writeEvents();
    PipelineDefinition definition =
        pipeline ->
            keyed(pipeline)
                .keeping(LIST)
                .process(
                    "fields",
                    Integer.class,
                    Seen.class,
                    (event, state, _) -> {
                      state.get(LIST).add(event.item);
                      if (state.get(LIST).size() == 2000) {
                        state.get(LIST).clear();
                        throw new IllegalStateException("too long");
                      }
                    })
                .writeTo("out");
    try (var run = new LocalPipeline(definition, in.toString()).start(1)) {
      Report.Failed failed = run.await(Report.Failed.class);
      CrashEvidence crash = CrashEvidence.decode(run.store.read(failed.crash().name()));
      assertThat(crash.message()).isEqualTo("too long");
      assertThat(crash.cell().parts().stream().mapToInt(part -> part.bytes().length).sum())
          .isGreaterThan(1999 * 7);
    }
  }

  @Test
  void refusesFieldsThatCannotBeKept() {
    refuses(flow -> flow.keeping(LIST, StateField.list("list", Long.class)), "two fields");
    refuses(flow -> flow.keeping(StateField.list("a b", Long.class)), "'a b'");
    refuses(flow -> flow.expireAfter(Duration.ZERO), "can't expire");
    refuses(
        flow -> flow.keeping(StateField.sortedMap("m", Period.class, Long.class)),
        "sorted map m are of Period: this type can't be sorted");
    refuses(
        flow -> flow.keeping(StateField.sortedMap("m", URI.class, Long.class)),
        "URI has a compareTo");
    refuses(
        flow -> flow.keeping(StateField.sortedMap("m", Backwards.class, Long.class)),
        "Backwards has a compareTo");
  }

  record Backwards(long n) implements Comparable<Backwards> {
    @Override
    public int compareTo(Backwards other) {
      return Long.compare(other.n, n);
    }
  }

  private static void refuses(Consumer<KeyedFlow<String, Event>> use, String message) {
    assertThatThrownBy(() -> Dataflow.of(pipeline -> use.accept(keyed(pipeline)), Map.of()))
        .hasMessageContaining(message);
  }
}
