package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.sink.CommittedParts;
import dev.reprise.connect.sink.ConnectorSink;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.connect.sink.NodeOutputs;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.connect.sink.PublishingErrand;
import dev.reprise.connect.sink.PublishingNodes;
import dev.reprise.connect.sink.StagedOutput;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * If each key's rows come from one partition through one shuffle, every kind of sink ends as it
 * would with one task, whatever the parallelisms, barriers and failures. {@code -Dseeds=N} tries
 * more.
 */
class SharedKeysModelTest {
  /** {@code via} chooses its task. */
  public record Write(int via, String key, int value, boolean deletes) {}

  public record Row(String key, int value, boolean gone) {}

  public record Writes(List<Write> all) {}

  private static final String URL = "model://out";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  /**
   * Messages take two formats, and so two routes of each task. A line's writes are split up by the
   * source, or by a keyed task that has the whole partition.
   */
  private static PipelineDefinition pipeline(
      boolean asRows, boolean splitLater, boolean forwarded) {
    return pipeline -> {
      Flow<Writes> lines = pipeline.read("in", Writes.class).untimed();
      Flow<Row> spread =
          (splitLater ? lines.operator("whole") : lines)
              .<Write>flatMap(Write.class, (line, out) -> line.all.forEach(out::emit))
              .keyBy(Integer.class, Write::via)
              .process(
                  "spread",
                  Long.class,
                  Row.class,
                  (it, _, out) -> out.emit(new Row(it.key, it.value, it.deletes)));
      Flow<Row> rows = forwarded ? spread.operator("next") : spread;
      if (asRows) {
        rows.writeTo("out", Format.<Row>rows().key("key").deletedIf(Row::gone));
        return;
      }
      rows.filter(it -> !it.gone)
          .writeTo(
              "out",
              Format.<Row>envelope(Format.csv().withoutHeader(), (it, to) -> to.key(it.key)));
      rows.filter(Row::gone)
          .writeTo(
              "out", Format.<Row>envelope(Format.json(), (it, to) -> to.key(it.key).tombstone()));
    };
  }

  /** What a place makes of keys that differ only in case. */
  private enum Spellings {
    APART,
    MERGED,

    /** They are merged, but a deletion removes only a row of its own spelling. */
    SPARED,

    /** They are merged, and a deletion spares a row if another spelling wrote over its own. */
    NOTED
  }

  private Spellings spellings = Spellings.APART;

  /** Each key's last value, by rows or by messages. */
  private final class Place {
    final Map<String, Row> values = new TreeMap<>();
    final Set<String> ids = new HashSet<>();
    final Map<String, Set<String>> writers = new HashMap<>();

    void take(TableRow row) {
      String key = (String) row.values().getFirst();
      put(
          row.id(),
          key,
          row.change() == TableRow.Change.DELETE ? null : (Integer) row.values().get(1));
    }

    Sink.Receiver messages() {
      return (id, message) -> {
        String value = message.value() == null ? null : new String(message.value(), UTF_8);
        put(
            id,
            new String(message.key(), UTF_8).replaceAll("^\\{.*:\"|\"}$", ""),
            value == null ? null : Integer.valueOf(value.replaceAll("(?s).*[:,](\\d+),.*", "$1")));
      };
    }

    private void put(String id, String key, Integer value) {
      assertThat(ids.add(id)).as(id).isTrue();
      String name = spellings == Spellings.APART ? key : key.toLowerCase(Locale.ROOT);
      if (value != null) {
        values.put(name, new Row(key, value, false));
        writers.computeIfAbsent(name, _ -> new HashSet<>()).add(key);
      } else if (spellings == Spellings.NOTED) {
        if (values.containsKey(name)
            && (values.get(name).key.equals(key) || !writers.get(name).contains(key))) {
          values.remove(name);
          writers.remove(name);
        }
      } else {
        values.computeIfPresent(
            name, (_, row) -> spellings == Spellings.SPARED && !row.key.equals(key) ? row : null);
      }
    }
  }

  private class Respelling implements Sink {
    @Override
    public List<String> storedKeys(RowSchema schema, List<TableRow> rows) {
      return spellings == Spellings.APART
          ? null
          : rows.stream().map(it -> it.key().toLowerCase(Locale.ROOT)).toList();
    }

    @Override
    public void publish(Output output) throws IOException {
      assertThat(output.parts()).extracting(Part::name).doesNotHaveDuplicates();
      for (Part part : output.parts()) {
        if (spellings == Spellings.SPARED || spellings == Spellings.NOTED) {
          part.readRows(table::take);
        } else if (part.schema() != null) {
          part.readLastRows(table::take);
        } else {
          part.readInto(table.messages());
        }
      }
    }
  }

  /** Its shares land in any order. */
  private final class Racing extends Respelling implements ParallelSink {
    private final Random random = new Random(epoch);

    @Override
    public void publishShares(Output output) throws IOException {
      List<List<Part>> shares =
          new ArrayList<>(
              output.parts().stream().collect(Collectors.groupingBy(Part::share)).values());
      Collections.shuffle(shares, random);
      for (Part part : shares.stream().flatMap(List::stream).toList()) {
        int before = topic.ids.size();
        part.readInto(topic.messages());
        assertThat(topic.ids).hasSize(before + (int) part.records());
      }
    }
  }

  private final Place table = new Place();
  private final Place topic = new Place();
  private final Place rewound = new Place();
  private long epoch;

  @ParameterizedTest
  @MethodSource("seeds")
  void everySinkEndsAsWithOneTask(int seed, @TempDir Path in) throws Exception {
    var random = new Random(seed);
    boolean asRows = seed % 4 > 0;
    spellings = Spellings.values()[Math.max(0, seed % 4 - 1)];
    List<Write> writes = draw(random, in);
    var limits =
        new Worker.Limits(256 << 20, 64 << 20, random.nextBoolean() ? 64 << 20 : 1 << 20, 0);
    String input = in + "?rate=" + writes.size() * (1 + random.nextInt(10));
    try (var run =
        new LocalPipeline(
            pipeline(asRows, random.nextBoolean(), random.nextBoolean()),
            input,
            new MemoryStore(),
            limits)) {
      run.output = URL;
      run.start(2 + random.nextInt(4));
      for (boolean ended = false; !ended; ) {
        long wanted = run.gauge().events() + random.nextInt(writes.size() / 4);
        run.until("more is read", () -> run.gauge().events() >= wanted || run.isDrained());
        if (random.nextInt(4) == 0) {
          run.start(1 + random.nextInt(5));
          continue;
        }
        ended = run.commit();
        publish(run);
      }
    }

    var right = new Place();
    writes.forEach(it -> right.put("" + it.value, it.key, it.deletes ? null : it.value));
    for (Place place : List.of(table, topic, rewound)) {
      assertThat(place.values).isEqualTo(right.values);
    }
    assertThat(topic.ids).hasSameSizeAs(writes).isEqualTo(rewound.ids);
    assertThat(table.ids).allMatch(topic.ids::contains);
  }

  /**
   * Each row has three values and deletions in each of three spellings, from any tasks in any
   * order.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowsSpellingsComeInTheOrderInWhichTheyWereRead(boolean busy, @TempDir Path in)
      throws Exception {
    spellings = Spellings.NOTED;
    var random = new Random(1);
    var right = new Place();
    List<String> lines = new ArrayList<>();
    for (int row = 0; row < 300; row++) {
      List<Write> writes = new ArrayList<>();
      for (int i = 0; i < 18; i++) {
        String key = List.of("ab", "Ab", "AB").get(i / 6) + row;
        writes.add(new Write(random.nextInt(50), key, 18 * row + i, i % 2 == 0));
      }
      Collections.shuffle(writes, random);
      if (busy) { // Whether the last deletion takes effect depends on the other's first line.
        writes.clear();
        for (int i = 0; i < 24; i++) {
          boolean capital = i == 0 || i == 2 || i == 23;
          String key = (capital ? "Ab" : "ab") + row;
          writes.add(new Write(2 * row + (capital ? 1 : 0), key, 24 * row + i, capital && i > 0));
        }
      }
      writes.forEach(it -> right.put("" + it.value, it.key, it.deletes ? null : it.value));
      lines.add(Json.MAPPER.writeValueAsString(new Writes(writes)));
    }
    Files.write(in.resolve("p"), lines);
    try (var run = new LocalPipeline(pipeline(true, false, false), in.toString())) {
      run.output = URL;
      run.start(4);
      run.until("all is read", run::isDrained);
      run.commit();
      publish(run);
    }
    assertThat(table.values).isEqualTo(right.values);
  }

  @Test
  void aTimerHasItsTasksLastReadingPositionAfterAMove(@TempDir Path in) throws Exception {
    PipelineDefinition delayed =
        pipeline ->
            pipeline
                .read("in", Integer.class)
                .eventTime(it -> it, Duration.ZERO)
                .filter(it -> it < 100)
                .keyBy(Integer.class, it -> it)
                .process(
                    "wait",
                    Long.class,
                    Row.class,
                    (it, state, _) -> state.wakeAt(100 + it),
                    (key, _, out) -> out.emit(new Row("k", key, false)))
                .writeTo("out", Format.<Row>rows().key("key"));
    Path file =
        Files.write(in.resolve("p"), IntStream.range(0, 20).mapToObj(it -> "" + it).toList());
    try (var run = new LocalPipeline(delayed, in + "?follow=true").moving(1)) {
      run.output = URL;
      run.start(4).moves().choice = places -> places.stream().map(it -> 1 - it).toList();
      run.until("the records", () -> run.gauges().getLast().events() == 20);
      run.commit();
      Files.write(file, List.of("1000"), StandardOpenOption.APPEND);
      run.until("their timers", () -> run.gauges().getLast().events() == 40);
      run.commit();
      publish(run);
    }

    assertThat(table.values).containsExactly(Map.entry("k", new Row("k", 19, false)));
  }

  /** With one task the timers fire in order of time, so that of the first record comes last. */
  @Test
  void theLatestOfSeveralTasksTimersWins(@TempDir Path in) throws Exception {
    PipelineDefinition delayed =
        pipeline ->
            pipeline
                .read("in", Integer.class)
                .eventTime(it -> it, Duration.ZERO)
                .keyBy(Integer.class, it -> it)
                .process(
                    "wait",
                    Long.class,
                    Row.class,
                    (it, state, _) -> state.wakeAt(200 - it),
                    (key, _, out) -> out.emit(new Row("k", key, false)))
                .writeTo("out", Format.<Row>rows().key("key"));
    Files.write(in.resolve("p"), IntStream.range(0, 20).mapToObj(it -> "" + it).toList());
    try (var run = new LocalPipeline(delayed, in.toString())) {
      run.output = URL;
      run.start(4);
      run.until("all is read", run::isDrained);
      run.commit();
      publish(run);
    }
    for (Place place : List.of(table, topic, rewound)) {
      assertThat(place.values).containsExactly(Map.entry("k", new Row("k", 0, false)));
    }
  }

  /** Each record sets a timer for its own value, whose row has the key. */
  private static Flow<Row> atTheirTimes(Pipeline pipeline, Duration delay) {
    return pipeline
        .read("in", Integer.class)
        .eventTime(it -> it, delay)
        .keyBy(Integer.class, it -> it)
        .process(
            "wait",
            Long.class,
            Row.class,
            (it, state, _) -> state.wakeAt(it),
            (key, _, out) -> out.emit(new Row("k", key, false)));
  }

  /** Such a timer fires at once, and so after later ones that have fired already. */
  @Test
  void aTimerForATimeThatHasPassedGoesByWhenItWasRead(@TempDir Path in) throws Exception {
    PipelineDefinition definition =
        pipeline ->
            atTheirTimes(pipeline, Duration.ZERO).writeTo("out", Format.<Row>rows().key("key"));
    Path file =
        Files.write(in.resolve("p"), IntStream.range(100, 121).mapToObj(it -> "" + it).toList());
    try (var run = new LocalPipeline(definition, in + "?follow=true&idle=never")) {
      run.output = URL;
      run.start(4);
      run.until(
          "twenty timers on time",
          () -> run.gauges().getLast().events() == 41 && run.gauges().getLast().watermark() == 119);
      Files.write(file, List.of("5"), StandardOpenOption.APPEND);
      run.until("the late one", () -> run.gauges().getLast().events() == 43);
      run.commit();
      publish(run);
    }
    assertThat(table.values).containsExactly(Map.entry("k", new Row("k", 5, false)));
  }

  /** With one task the timers fire once all has been read, so that of 19 comes last. */
  @Test
  void theLatestTimerShouldWinThroughAFurtherOperator(@TempDir Path in) throws Exception {
    PipelineDefinition definition =
        pipeline ->
            atTheirTimes(pipeline, Duration.ofSeconds(1))
                .operator("next")
                .writeTo("out", Format.<Row>rows().key("key"));
    Files.write(in.resolve("p"), IntStream.range(0, 20).mapToObj(it -> "" + (19 - it)).toList());
    try (var run = new LocalPipeline(definition, in.toString())) {
      run.output = URL;
      run.start(4);
      run.until("all is read", run::isDrained);
      run.commit();
      publish(run);
    }
    assertThat(table.values).containsOnlyKeys("k");
    KnownBug.breaks(() -> assertThat(table.values).containsValue(new Row("k", 19, false)));
  }

  private static List<Write> draw(Random random, Path folder) throws IOException {
    List<Write> all = new ArrayList<>();
    int keys = 1 + random.nextInt(300);
    for (int partition = random.nextInt(3); partition >= 0; partition--) {
      List<String> lines = new ArrayList<>();
      for (int left = 100 + random.nextInt(random.nextBoolean() ? 10_000 : 500); left > 0; left--) {
        int number = random.nextInt(keys);
        int first = all.size();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
          String key =
              "p" + partition + (number % 2 == 0 && random.nextBoolean() ? "K" : "k") + number;
          all.add(new Write(random.nextInt(50), key, all.size(), random.nextInt(5) == 0));
        }
        lines.add(Json.MAPPER.writeValueAsString(new Writes(all.subList(first, all.size()))));
      }
      Files.write(folder.resolve("p" + partition), lines);
    }
    return all;
  }

  private void publish(LocalPipeline run) throws IOException {
    var committed =
        new Epoch(++epoch, 1, 0, 1, Epoch.Status.GAP, List.of(), Map.of(), null, 0, 0, 0);
    List<TaskSnapshot> tasks = new ArrayList<>();
    for (TaskSnapshot task : run.snapshots) {
      tasks.add(Json.parse(Json.bytes(task.sharedAmong(4)), TaskSnapshot.class));
    }
    List<OutgoingPart> parts = OutgoingPart.of("test", run.plan, committed, tasks).get("out");
    if (parts == null) {
      return;
    }
    StagedOutput.readAll(
        run.store, parts, new Respelling(), run.plan.rowsOf("out"), rewound.messages());
    publish(run, parts, new Respelling());
    publish(run, parts, new Racing());
  }

  /** Each errand goes through JSON, as it does to another node. */
  private void publish(LocalPipeline run, List<OutgoingPart> parts, Sink sink) throws IOException {
    var to = new Destination("test", "out", URL);
    var given =
        new CommittedParts(
            to,
            "test-1",
            epoch,
            Map.of(epoch, 1L),
            new Deliveries(0, Map.of()),
            0,
            parts,
            run.plan.rowsOf("out"),
            true);
    var submission =
        new Submission(
            "test",
            new StoredObject("none", 0, 0),
            Map.of(),
            Map.of(),
            Map.of("out", URL),
            1,
            List.of());
    LoadedSink.Opener opener = (_, _, _) -> new LoadedSink(sink, () -> {});
    try (var node = new NodeOutputs(run.store, Stores::open, () -> 0);
        var publisher = new ConnectorSink(node, opener, submission, to, Runnable::run)) {
      var nodes =
          new PublishingNodes() {
            @Override
            public int placeOf(OutgoingPart part) {
              return part.task() % 2;
            }

            @Override
            public Map<Integer, Map<String, String>> run(Map<Integer, PublishingErrand> errands)
                throws IOException {
              Map<Integer, Map<String, String>> done = new HashMap<>();
              for (var errand : errands.entrySet()) {
                var sent = Json.parse(Json.bytes(errand.getValue()), PublishingErrand.Send.class);
                done.put(errand.getKey(), node.run(sent, opener, Runnable::run, () -> {}));
              }
              return done;
            }
          };
      publisher.publish(
          given, new Footprint(new Stamp("test-1", "test", "out", "", 1, null, 1), null), nodes);
    }
  }
}
