package dev.reprise.state;

import static dev.reprise.state.StateRig.KEY_GROUPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.reprise.fixtures.Await;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node keeps for tasks that are yet to start on it. */
class WarmRunsTest {
  private static final int MIB = 1 << 20;
  private static final int KEYS = 6_000;

  private final MemoryStore store = new MemoryStore();

  @TempDir Path cache;

  @Test
  void anHeirStartsWithoutTheStore() throws Exception {
    List<Run> runs = written();
    try (var engine = new StateEngine(store, cache, 2 * MIB, 64 * MIB);
        WarmRuns heir = warmed(engine, runs)) {
      assertThat(heir.warmth()).isEqualTo(new Warmth(bytes(runs), 0, 0));
      deleteFromTheStore(runs);

      try (var state = StateRig.open(engine, runs)) {
        verify(state);
      }
    }
  }

  /** An audit or a trial takes the names of runs from a manifest that anyone may have written. */
  @Test
  void theNameOfARunCannotChooseWhichFileIsWrittenOrDeleted() throws Exception {
    Path own = Files.writeString(cache.resolve("own"), "kept");
    Path inner = Files.createDirectory(cache.resolve("inner"));
    Run honest = written().getFirst();
    StoredObject was = honest.object();
    var climbing = new StoredObject("a/../../own", was.length(), was.crc32c());
    // No store of ours has such a name, so this one gives the honest run in its place.
    InvocationHandler lax =
        (_, method, arguments) -> {
          if (arguments != null && climbing.name().equals(arguments[0])) {
            arguments[0] = was.name();
          } else if (arguments != null && climbing.equals(arguments[0])) {
            arguments[0] = was;
          }
          try {
            return method.invoke(store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    var hostile =
        (Store)
            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Store.class}, lax);

    try (var engine = new StateEngine(hostile, inner, 2 * MIB, 64 * MIB)) {
      DiskCache.Handle handle = engine.disk.open(climbing, KEY_GROUPS);
      Await.eventually(
          "the copy",
          () -> {
            handle.fetch(null);
            return handle.isCached();
          });
      assertThat(inner.toFile().listFiles()).singleElement().matches(File::isFile);
      handle.release(true);
      store.delete(was.name());
      Await.eventually(
          "its deletion",
          () -> {
            engine.disk.sweep(System.nanoTime());
            return inner.toFile().list().length == 0;
          });
    }

    assertThat(cache.toFile().list()).containsOnly("own", "inner");
    assertThat(own).hasContent("kept");
  }

  @Test
  void aDamagedOrEmptiedDiskGivesTheSameAnswers() throws Exception {
    List<Run> runs = written();
    try (var engine = new StateEngine(store, cache, 2 * MIB, 64 * MIB);
        WarmRuns _ = warmed(engine, runs)) {
      var random = new Random(1);
      for (File file : cache.toFile().listFiles()) {
        byte[] bytes = Files.readAllBytes(file.toPath());
        bytes[random.nextInt(bytes.length)] ^= 1;
        switch (random.nextInt(3)) {
          case 0 -> Files.delete(file.toPath());
          case 1 -> Files.write(file.toPath(), Arrays.copyOf(bytes, bytes.length / 2));
          default -> Files.write(file.toPath(), bytes);
        }
      }

      try (var state = StateRig.open(engine, runs)) {
        verify(state);
      }
    }
  }

  @Test
  void keptRunsNeverTakeThePlaceOfThoseInUse() throws Exception {
    List<Run> own = written();
    List<Run> inherited = written();
    try (var engine = new StateEngine(store, cache, 2 * MIB, bytes(own) * 3 / 2);
        WarmRuns heir = warmed(engine, inherited)) {
      assertThat(heir.warmth().skippedBytes()).isZero();

      List<DiskCache.Handle> inUse =
          own.stream().map(it -> engine.disk.open(it.object(), KEY_GROUPS)).toList();
      await(() -> {
        inUse.forEach(handle -> handle.fetch(null));
        return inUse.stream().allMatch(DiskCache.Handle::isCached);
      });

      assertThat(heir.warmth().skippedBytes()).isPositive();
      try (WarmRuns another = warmed(engine, written())) {
        assertThat(another.warmth().skippedBytes()).isPositive();
        assertThat(inUse).allMatch(DiskCache.Handle::isCached);
      }
    }
  }

  @Test
  void droppedRunsLeaveTheDiskAndTheRestFollowTheStore() throws Exception {
    List<Run> runs = written();
    try (var engine = new StateEngine(store, cache, 2 * MIB, 64 * MIB)) {
      try (WarmRuns heir = warmed(engine, runs)) {
        heir.change(KEY_GROUPS, List.of(), List.of(runs.getFirst().object()));
        await(() -> cache.toFile().list().length == runs.size() - 1);
      }

      deleteFromTheStore(runs);

      await(() -> {
        engine.disk.sweep(System.nanoTime());
        return cache.toFile().list().length == 0 && engine.memoryBytes() == 0;
      });
    }
  }

  @Test
  void aTaskThatStaysKeepsItsMemory() throws IOException {
    try (var engine = new StateEngine(store, null, 64 * MIB, 0)) {
      KeyedState first = filled(engine);
      List<Run> runs = first.snapshot(1).join();
      first.closeForSuccessor();
      deleteFromTheStore(runs);

      try (var next = StateRig.open(engine, runs)) {
        verify(next);
      }
    }
  }

  /** The collector would keep those for as long as the attempt goes on, on other nodes. */
  @Test
  void aTaskThatLeavesDeletesTheRunsThatNoSnapshotNamed() throws Exception {
    try (var engine = new StateEngine(store, null, MIB, 0)) {
      KeyedState leaving = filled(engine);
      List<Run> runs = leaving.snapshot(1).join();
      IntStream.range(KEYS, 3 * KEYS).forEach(i -> StateRig.put(leaving, cell(i)));
      leaving.close();

      Await.eventually("only the snapshot's", () -> store.list("", "").size() == runs.size());
      try (var next = StateRig.open(engine, runs)) {
        verify(next);
      }
    }
  }

  @Test
  void memoryThatChangedAfterTheSnapshotIsNotKept() {
    try (var engine = new StateEngine(store, null, 64 * MIB, 0)) {
      KeyedState first = filled(engine);
      List<Run> runs = first.snapshot(1).join();
      StateRig.put(first, new Cell(cell(7).key(), null, KeyedState.NO_WAKE));
      first.closeForSuccessor();

      try (var next = StateRig.open(engine, runs)) {
        verify(next);
      }
    }
  }

  private static Cell cell(int number) {
    var value = new byte[500];
    new Random(number).nextBytes(value);
    return new Cell(("key" + number).getBytes(UTF_8), value, number);
  }

  private static KeyedState filled(StateEngine engine) {
    KeyedState state = StateRig.open(engine, List.of());
    IntStream.range(0, KEYS).forEach(i -> StateRig.put(state, cell(i)));
    return state;
  }

  private static void verify(KeyedState state) {
    for (int i = 0; i < KEYS; i++) {
      assertEquals(cell(i), StateRig.get(state, cell(i).key()));
    }
  }

  private List<Run> written() {
    try (var engine = new StateEngine(store, null, 8 * MIB, 0);
        KeyedState state = filled(engine)) {
      return state.snapshot(1).join();
    }
  }

  private static WarmRuns warmed(StateEngine engine, List<Run> runs) throws InterruptedException {
    WarmRuns heir = engine.warmRuns(WarmRuns.Purpose.INHERITANCE);
    heir.change(KEY_GROUPS, runs, List.of());
    await(() -> heir.warmth().missingBytes() == 0);
    return heir;
  }

  private void deleteFromTheStore(List<Run> runs) throws IOException {
    for (Run run : runs) {
      store.delete(run.object().name());
    }
  }

  private static long bytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.object().length()).sum();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(2);
    }
  }
}
