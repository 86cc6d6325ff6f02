package dev.reprise.state;

import static dev.reprise.state.StateRig.KEY_GROUPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.RunNames;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.upload.EpochPacks;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Eight tasks that have each written a key, and whose runs share packs. */
class PackedRunsTest {
  private static final byte[] KEY = "key".getBytes(UTF_8);

  private final MemoryStore store = new MemoryStore();
  private final AtomicLong clock = new AtomicLong();
  private final StateEngine engine =
      new StateEngine(store, null, 64 << 20, 0, () -> Instant.ofEpochMilli(clock.get()));
  private final EpochPacks packs =
      new EpochPacks(StateRig.uploadsTo(store), epoch -> RunNames.unique("pack-" + epoch));
  private final List<KeyedState> tasks = IntStream.range(0, 8).mapToObj(this::task).toList();

  private KeyedState task(int number) {
    KeyedState state =
        engine.open(StateRig.spec(StateRig.uploadsTo(store), 0, KEY_GROUPS - 1, List.of(), packs));
    StateRig.put(state, cell(number));
    return state;
  }

  private static Cell cell(int number) {
    return new Cell(KEY, new byte[] {(byte) number}, KeyedState.NO_WAKE);
  }

  private List<Run> barrier(long epoch) {
    var snapshots = tasks.stream().map(task -> task.snapshot(epoch)).toList();
    packs.passed(epoch);
    return snapshots.stream().flatMap(runs -> runs.join().stream()).toList();
  }

  @AfterEach
  void close() {
    tasks.forEach(KeyedState::close);
    engine.close();
  }

  @Test
  void idleTasksDoNotKeepAnothersRemovedKeyBeyondTheAgeLimit() {
    String first = barrier(1).getFirst().object().name();
    StateRig.put(tasks.getFirst(), new Cell(KEY, null, KeyedState.NO_WAKE));
    assertThat(barrier(2)).filteredOn(run -> run.object().name().equals(first)).hasSize(8);

    clock.addAndGet(CompactionPolicy.MAX_AGE.toMillis() + 1);

    assertThat(barrier(3)).hasSize(7).noneMatch(run -> run.object().name().equals(first));
    assertThat(store.list("", "")).hasSize(3);
  }

  @Test
  void anHeirFetchesAPackInOneRead(@TempDir Path cache) throws Exception {
    List<Run> runs = barrier(1);
    var reads = new AtomicLong();
    var counted =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  reads.addAndGet(method.getName().equals("read") ? 1 : 0);
                  return method.invoke(store, arguments);
                });
    try (var other = new StateEngine(counted, cache, 64 << 20, 64 << 20);
        WarmRuns heir = other.warmRuns(WarmRuns.Purpose.INHERITANCE)) {
      heir.change(KEY_GROUPS, runs, List.of());
      while (heir.warmth().missingBytes() > 0) {
        Thread.sleep(5);
      }

      // They close last. That closes their files, and a read in the background turns to the store.
      var successors = runs.stream().map(run -> StateRig.open(other, List.of(run))).toList();
      try {
        for (int task = 0; task < runs.size(); task++) {
          assertThat(StateRig.get(successors.get(task), KEY)).isEqualTo(cell(task));
        }
        assertThat(reads).hasValue(1);
      } finally {
        successors.forEach(KeyedState::close);
      }
    }
  }
}
