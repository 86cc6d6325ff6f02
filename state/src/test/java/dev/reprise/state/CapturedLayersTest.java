package dev.reprise.state;

import static dev.reprise.state.StateRig.KEY_GROUPS;
import static dev.reprise.store.manifest.Run.Reader.CAPTURES;
import static dev.reprise.store.manifest.Run.Reader.TASK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.state.run.IndexCache;
import dev.reprise.state.run.Layer;
import dev.reprise.state.run.Layers;
import dev.reprise.state.run.RunReader;
import dev.reprise.state.run.RunSource;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CapturedLayersTest {
  private static final StateSpec.Lag FOR_EVER = () -> Long.MAX_VALUE;

  private final Store store = new MemoryStore();
  private final IndexCache indexes = new IndexCache(0, _ -> {});
  private final List<Layer> own = new ArrayList<>();

  /** For each run, the numbers of the flushes that it stands for, newest first. */
  private final Map<StoredObject, List<Integer>> flushesIn = new HashMap<>();

  private CapturedLayers captured = new CapturedLayers(FOR_EVER, new Layers(List.of()));
  private int flushes;
  private long now;

  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  /** The collector relies on all of this. */
  @ParameterizedTest
  @MethodSource("seeds")
  void bothReadersGetEveryFlushInOrderAndNoRunReturns(long seed) {
    var random = new Random(seed);
    captured = new CapturedLayers(() -> 1L << (seed % 26), new Layers(List.of()));
    Set<StoredObject> before = Set.of();
    Set<StoredObject> gone = new HashSet<>();
    Set<StoredObject> everCaptured = new HashSet<>();
    for (int step = 0; step < 900; step++) {
      now += random.nextInt(100_000);
      if (own.isEmpty() || random.nextInt(4) > 0) {
        flush(1 + random.nextInt(1000));
      } else {
        int from = random.nextInt(1 + random.nextInt(own.size()));
        merge(
            from,
            from + 1 + random.nextInt(Math.min(8, own.size() - from)),
            random.nextDouble(0.6, 1.1));
      }
      if (random.nextInt(3) == 0) {
        List<Run> both = captured.snapshot(now);
        assertThat(Run.seenBy(both, TASK)).isEqualTo(own.stream().map(this::runOf).toList());
        assertThat(flushesOf(Run.seenBy(both, CAPTURES)))
            .isEqualTo(flushesOf(Run.seenBy(both, TASK)));
        Set<StoredObject> all = objects(both);
        Set<StoredObject> forCaptures = objects(Run.seenBy(both, CAPTURES));
        assertThat(all).noneMatch(gone::contains);
        assertThat(all).noneMatch(it -> everCaptured.contains(it) && !forCaptures.contains(it));
        before.stream().filter(it -> !all.contains(it)).forEach(gone::add);
        everCaptured.addAll(forCaptures);
        before = all;
      }
    }
  }

  @Test
  void capturesKeepLessThanIsWrittenAndStillHaveFewLayers() {
    Set<StoredObject> kept = new HashSet<>();
    for (int epoch = 0; epoch < 1296; epoch++) {
      flush(1000);
      kept.addAll(objects(Run.seenBy(captured.snapshot(0), CAPTURES)));
      for (int tier = 6; flushes % tier == 0; tier *= 6) {
        merge(0, 6, 1);
      }
      List<Run> read = Run.seenBy(captured.snapshot(0), CAPTURES);
      assertThat(read.size()).isLessThanOrEqualTo(own.size() + 96);
      kept.addAll(objects(read));
    }
    assertThat(bytes(kept)).isLessThan(bytes(flushesIn.keySet()) * 7 / 10);
  }

  @Test
  void removedKeysLeaveCapturesRunsWithinSixHours() {
    flush(1000);
    flush(1000);
    var _ = captured.snapshot(now);
    now = 1_000;
    merge(0, 2, 0.9);
    assertThat(captured.snapshot(CompactionPolicy.MAX_AGE.toMillis())).hasSize(3);
    assertThat(captured.snapshot(CompactionPolicy.MAX_AGE.toMillis() + 1))
        .containsExactly(runOf(own.getFirst()));
  }

  /** No expiry could free the inputs while the newest snapshot had them. */
  @Test
  void capturesCatchUpOnceTheStoreHasBeenFull() {
    var full = new AtomicBoolean();
    var submission =
        new Submission(
            "p", new StoredObject("jar", 1, 1), Map.of(), Map.of(), Map.of(), 1, List.of("op"));
    captured =
        new CapturedLayers(StateSpec.Lag.of(submission, 7, full::get), new Layers(List.of()));
    flush(1000);
    flush(1000);
    var _ = captured.snapshot(now);
    merge(0, 2, 0.9);
    assertThat(captured.snapshot(now)).hasSize(3);
    full.set(true);
    assertThat(captured.snapshot(now)).containsExactly(runOf(own.getFirst()));
    assertThat(StateSpec.Lag.of(submission, 6, () -> false).millis()).isZero();
  }

  @Test
  void capturesNeverReadMuchMoreThanTheTaskDoes() {
    for (int epoch = 0; epoch < 20; epoch++) {
      flush(1000);
      var _ = captured.snapshot(0);
      merge(0, own.size(), 1.0 / own.size());
      assertThat(bytes(objects(Run.seenBy(captured.snapshot(0), CAPTURES))))
          .isLessThanOrEqualTo(4000);
    }
  }

  /** A run that is merged in the epoch that wrote it must stay if captures read it. */
  @Test
  void eachEpochOfARealTaskCanBeReadFromWhatCapturesKeep() throws IOException {
    Map<String, Long> model = new HashMap<>();
    List<Map<String, Long>> models = new ArrayList<>();
    List<List<Run>> snapshots = new ArrayList<>();
    var random = new Random(1);
    try (var engine = new StateEngine(store, null, 1 << 20, 0);
        KeyedState state =
            engine.open(
                StateRig.spec(
                    StateRig.uploadsTo(store), 0, KEY_GROUPS - 1, List.of(), null, FOR_EVER))) {
      for (int epoch = 1; epoch <= 20; epoch++) {
        for (int i = 500 + random.nextInt(9_000); i > 0; i--) {
          String key = "k" + random.nextInt(1 + random.nextInt(60_000));
          boolean removes = random.nextInt(5) == 0;
          long wake = removes ? KeyedState.NO_WAKE : random.nextInt(1_000_000);
          StateRig.put(state, new Cell(key.getBytes(UTF_8), removes ? null : new byte[400], wake));
          model.compute(key, (_, _) -> removes ? null : wake);
        }
        snapshots.add(state.snapshot(epoch).join());
        models.add(Map.copyOf(model));
      }
    }
    Set<StoredObject> kept = new HashSet<>();
    snapshots.forEach(runs -> kept.addAll(objects(Run.seenBy(runs, CAPTURES))));
    List<StoredObject> spent =
        snapshots.stream()
            .flatMap(List::stream)
            .map(Run::object)
            .filter(it -> !kept.contains(it))
            .toList();
    assertThat(spent).isNotEmpty();
    for (StoredObject run : spent) {
      store.delete(run.name());
    }
    for (int at = 0; at < snapshots.size(); at++) {
      Map<String, Long> read = new HashMap<>();
      new SnapshotReader(store, KEY_GROUPS, Run.seenBy(snapshots.get(at), CAPTURES))
          .forEach(cell -> read.put(new String(cell.key(), UTF_8), cell.wake()));
      assertThat(read.equals(models.get(at))).as("epoch %d", at + 1).isTrue();
    }
  }

  private void flush(long bytes) {
    own.addFirst(layer(bytes, List.of(++flushes)));
    captured.flushed(own.getFirst());
  }

  private void merge(int from, int to, double share) {
    List<Layer> inputs = List.copyOf(own.subList(from, to));
    Layer output =
        layer(
            (long) Math.ceil(new Layers(inputs).bytes() * share),
            flushesOf(inputs.stream().map(this::runOf).toList()));
    own.subList(from, to).clear();
    own.add(from, output);
    captured.merged(inputs, List.of(output), now);
  }

  private Layer layer(long bytes, List<Integer> standsFor) {
    var object = new StoredObject("run" + flushesIn.size(), bytes, 0);
    flushesIn.put(object, standsFor);
    var run = new Run(object, 0, KEY_GROUPS - 1, 0, -1, 0, now);
    return new Layer(List.of(new RunReader(run, KEY_GROUPS, RunSource.of(store, object), indexes)));
  }

  private Run runOf(Layer layer) {
    return layer.runs().getFirst().run();
  }

  private List<Integer> flushesOf(List<Run> runs) {
    return runs.stream().flatMap(run -> flushesIn.get(run.object()).stream()).toList();
  }

  private static Set<StoredObject> objects(List<Run> runs) {
    return runs.stream().map(Run::object).collect(toSet());
  }

  private static long bytes(Set<StoredObject> objects) {
    return objects.stream().mapToLong(StoredObject::length).sum();
  }
}
