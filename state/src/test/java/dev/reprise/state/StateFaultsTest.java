package dev.reprise.state;

import static dev.reprise.state.StateRig.KEY_GROUPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.RunNames;
import dev.reprise.store.upload.Uploads;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** State's limits, and what it does when its disk or its store lets it down. */
@Tag("slow")
class StateFaultsTest {
  private static final int MIB = 1 << 20;
  private static final int KEYS = 40_000;

  private final MemoryStore objects = new MemoryStore();
  private final AtomicInteger failingReads = new AtomicInteger();
  private final AtomicLong bytesRead = new AtomicLong();
  private final AtomicInteger reads = new AtomicInteger();
  private final AtomicInteger reading = new AtomicInteger();
  private final AtomicInteger mostAtOnce = new AtomicInteger();
  private volatile long latencyMillis;

  /** Ends the latency, once it has had many reads wait together. */
  private final CountDownLatch overlapped = new CountDownLatch(1);

  private final Store store =
      (Store)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Store.class},
              (_, method, arguments) -> {
                if (method.getName().equals("read")) {
                  if (failingReads.getAndDecrement() > 0) {
                    throw new IOException("the store is down");
                  }
                  if (mostAtOnce.accumulateAndGet(reading.incrementAndGet(), Math::max) > 16) {
                    overlapped.countDown();
                  }
                  var _ = overlapped.await(latencyMillis, TimeUnit.MILLISECONDS);
                  reading.decrementAndGet();
                  reads.incrementAndGet();
                  bytesRead.addAndGet(((ByteBuffer) arguments[2]).remaining());
                }
                try {
                  return method.invoke(objects, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });

  @TempDir Path cache;

  private static Cell cell(int number) {
    var value = new byte[500];
    new Random(number).nextBytes(value);
    return new Cell(("key" + number).getBytes(UTF_8), value, number);
  }

  private static void fill(KeyedState state, int keys) {
    IntStream.range(0, keys).forEach(i -> StateRig.put(state, cell(i)));
  }

  private static void verify(KeyedState state, int step) {
    for (int i = 0; i < KEYS; i += step) {
      assertEquals(cell(i), StateRig.get(state, cell(i).key()));
    }
  }

  /** Goes round the counters. */
  private List<Run> written() {
    var engine = new StateEngine(objects, cache, 16 * MIB, 64 * MIB);
    try (engine;
        var state = StateRig.open(engine, List.of())) {
      fill(state, KEYS);
      return state.snapshot(1).join();
    } finally {
      // A compaction outlives the engine for a moment, in which it adds and deletes cached files.
      engine.compactions.close();
    }
  }

  private List<Path> cached() throws IOException {
    try (Stream<Path> files = Files.list(cache)) {
      return files.toList();
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(2);
    }
  }

  /** No task writes one, but a forged log or bundle can hold one. */
  @Test
  void aKeyTooLongForAnEntryIsRefusedBeforeItReachesNativeMemory() throws IOException {
    try (var engine = new StateEngine(store, cache, 64 * MIB, 64 * MIB);
        KeyedState state = StateRig.open(engine, List.of())) {
      var cell = new Cell(new byte[1 << 17], new byte[] {1}, 5);
      assertThatThrownBy(() -> StateRig.put(state, cell))
          .isInstanceOf(Malformed.class)
          .hasMessageContaining("a key of 131072 bytes");
    }
  }

  @Test
  void keepsWithinMemoryAndDiskAndGivesAllMemoryBack() throws Exception {
    try (var engine = new StateEngine(store, cache, 4 * MIB, 3 * MIB)) {
      try (var state = StateRig.open(engine, List.of())) {
        for (int i = 0; i < 2 * KEYS; i++) {
          StateRig.put(state, cell(i));
          assertThat(engine.memoryBytes()).isLessThan(5 * MIB);
        }
        verify(state, 3);
        var key = new ByteWriter();
        for (int i = 0; i < 2 * KEYS; i++) {
          assertEquals(i, state.firstDue(Long.MAX_VALUE, key));
          StateRig.put(state, new Cell(key.toArray(), null, KeyedState.NO_WAKE));
        }
        state.snapshot(1).join();
      }
      await(() -> engine.memoryBytes() == 0);
      assertThat(cached().stream().mapToLong(file -> file.toFile().length()).sum())
          .isLessThanOrEqualTo(3 * MIB);
    }
  }

  /** A pipe that nobody reads stands for the run's file on a disk that has all but stopped. */
  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSnapshotDoesNotWaitForItsCopyInTheCache() throws Exception {
    String name = RunNames.unique("run");
    var spec =
        new StateSpec(
            StateRig.KEY_GROUPS,
            0,
            StateRig.KEY_GROUPS - 1,
            List.of(),
            StateRig.uploadsTo(objects),
            _ -> name);
    try (var engine = new StateEngine(objects, cache, 16 * MIB, MIB);
        var state = engine.open(spec)) {
      fill(state, 10);
      state.snapshot(1).join();
      await(() -> cache.toFile().list().length > 0);
    }
    Path slow = Files.createDirectory(cache.resolve("slow"));
    Path file =
        slow.resolve(
            cached().stream().filter(Files::isRegularFile).findAny().orElseThrow().getFileName());

    try (var engine = new StateEngine(objects, slow, 16 * MIB, MIB);
        var state = engine.open(spec)) {
      assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
      fill(state, 10);
      assertThat(state.snapshot(1).join()).hasSize(1);

      try (var pipe = Files.newInputStream(file)) {
        assertThat(pipe.transferTo(OutputStream.nullOutputStream()))
            .isEqualTo(objects.read(name).length);
      }
    }
  }

  @Test
  void anIdleTaskHoldsNothingAndWritesNothing() throws IOException {
    try (var engine = new StateEngine(store, cache, 16 * MIB, MIB);
        var state = StateRig.open(engine, List.of())) {
      assertThat(state.snapshot(1).join()).isEmpty();
      assertThat(engine.memoryBytes()).isZero();
      fill(state, 10);
      assertThat(state.snapshot(2).join()).hasSize(1).isEqualTo(state.snapshot(3).join());
      assertThat(objects.list("", "")).hasSize(1);
    }
  }

  @Test
  void aSurvivingDiskSparesTheStore() {
    List<Run> runs = written();
    bytesRead.set(0);
    try (var engine = new StateEngine(store, cache, 2 * MIB, 64 * MIB);
        var state = StateRig.open(engine, runs)) {
      verify(state, 7);
    }
    assertThat(bytesRead.get()).isLessThan(KEYS * 500 / 2);
  }

  @Test
  void aDamagedDiskIsHarmless() throws IOException {
    List<Run> runs = written();
    var random = new Random(1);
    for (Path file : cached()) {
      byte[] bytes = Files.readAllBytes(file);
      switch (random.nextInt(4)) {
        case 0 -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
        case 1 -> Arrays.fill(bytes, (byte) 0);
        case 2 -> System.arraycopy(bytes, 0, bytes, bytes.length / 2, bytes.length / 4);
        default -> bytes[random.nextInt(bytes.length)] ^= 1;
      }
      Files.write(file, bytes);
    }
    try (var engine = new StateEngine(store, cache, 2 * MIB, 64 * MIB);
        var state = StateRig.open(engine, runs)) {
      verify(state, 1);
    }
  }

  @Test
  void theDiskKeepsNoRunThatTheStoreHasDeletedOrThatHasLongBeenUnused() throws IOException {
    String purged = written().getFirst().object().name();
    int before = cached().size();
    store.delete(purged);
    Files.writeString(cache.resolve("0123.run"), "an earlier release's");
    try (var engine = new StateEngine(store, cache, 2 * MIB, 64 * MIB)) {
      for (int sweep = 0; sweep < before; sweep++) {
        engine.disk.sweep(System.nanoTime());
      }
      assertThat(cached()).hasSize(before - 1).noneMatch(it -> (it + "").endsWith(purged + ".run"));
      engine.disk.sweep(System.nanoTime() + Duration.ofMinutes(15).toNanos());
      assertThat(cached()).isEmpty();
    }
  }

  @Test
  void aCachedRunIsNeverTakenForItsNamesakeOfAnotherHistory() {
    try (var kept = new StateEngine(objects, cache, 2 * MIB, 64 * MIB);
        var spare = new StateEngine(objects, null, 2 * MIB, 0)) {
      List<Run> lost = totalAsEarlierReleasesNamedIt(kept, 7);
      List<Run> restored = totalAsEarlierReleasesNamedIt(spare, 20);
      assertThat(restored.getFirst().object()).isEqualTo(lost.getFirst().object());

      try (var state = StateRig.open(kept, restored)) {
        assertThat(StateRig.get(state, cell(0).key()).value()).containsExactly(20);
      }
    }
  }

  private List<Run> totalAsEarlierReleasesNamedIt(StateEngine engine, int total) {
    int groups = StateRig.KEY_GROUPS;
    var uploads = StateRig.uploadsTo(objects);
    try (var state =
        engine.open(new StateSpec(groups, 0, groups - 1, List.of(), uploads, _ -> "STATE-1-0"))) {
      StateRig.put(state, new Cell(cell(0).key(), new byte[] {(byte) total}, KeyedState.NO_WAKE));
      return state.snapshot(1).join();
    }
  }

  @Test
  void anOutageCostsOnlyTime() {
    List<Run> runs = written();
    try (var engine = new StateEngine(store, cache, 2 * MIB, 0);
        var state = StateRig.open(engine, runs)) {
      for (int outage = 0; outage < 3; outage++) {
        failingReads.set(5);
        verify(state, 101 + outage);
        assertThat(failingReads.get()).isNegative();
      }
    }
  }

  @Test
  void aTaskWaitsForStalledUploadsRatherThanOutgrowItsMemory() throws Exception {
    var recovered = new CompletableFuture<Void>();
    var uploads = StateRig.uploadsTo(store);
    StateSpec spec =
        StateRig.spec(
            (priority, name, content) ->
                recovered.thenCompose(_ -> uploads.put(priority, name, content)),
            0,
            KEY_GROUPS - 1,
            List.of());
    try (var engine = new StateEngine(store, cache, 4 * MIB, 64 * MIB);
        var state = engine.open(spec)) {
      var filled = new AtomicBoolean();
      Thread task =
          Thread.startVirtualThread(() -> {
            fill(state, KEYS);
            filled.set(true);
          });
      await(() -> task.getState() == Thread.State.WAITING);
      assertThat(filled).isFalse();
      assertThat(engine.memoryBytes()).isLessThan(5 * MIB);
      recovered.complete(null);
      task.join();
      verify(state, 5);
    }
  }

  @Test
  void restoringReadsOnlyWhatAKeyNeeds() throws IOException {
    List<Run> runs = written();
    bytesRead.set(0);
    try (var engine = new StateEngine(store, null, MIB / 2, 0);
        var state = StateRig.open(engine, runs)) {
      verify(state, KEYS);
    }
    assertEquals(cell(5), new SnapshotReader(store, KEY_GROUPS, runs).get(cell(5).key()));
    assertThat(bytesRead.get()).isLessThan(64 * 1024);
  }

  @Test
  void aBatchsMissesAreFetchedTogetherFromASlowStore() {
    List<Run> runs = written();
    latencyMillis = 1_000;
    try (var engine = new StateEngine(store, null, MIB / 2, 0);
        var state = StateRig.open(engine, runs)) {
      List<Cell> batch = IntStream.range(0, 200).mapToObj(i -> cell(i * 199)).toList();
      StateRig.prefetch(state, batch.stream().map(Cell::key).toList());
      assertThat(mostAtOnce.get()).isGreaterThan(16);
      engine.preloads.close(); // Waits for the indexes that are being read ahead.

      bytesRead.set(0);
      batch.forEach(cell -> assertEquals(cell, StateRig.get(state, cell.key())));
      assertThat(bytesRead.get()).isZero();
    }
  }

  private static Cell large(int number) {
    var value = new byte[8192];
    new Random(number).nextBytes(value);
    return new Cell(("key" + number).getBytes(UTF_8), value, KeyedState.NO_WAKE);
  }

  /** Five layers, which is too few to be merged, of about 250 partitions in all. */
  private List<Run> writtenLarge() {
    try (var engine = new StateEngine(objects, null, 256 * MIB, 0);
        var state = StateRig.open(engine, List.of())) {
      List<Run> runs = List.of();
      for (int layer = 0; layer < 5; layer++) {
        IntStream.range(layer * 400, layer * 400 + 400).forEach(i -> StateRig.put(state, large(i)));
        runs = state.snapshot(layer).join();
      }
      return runs;
    }
  }

  @Test
  void aColdKeyWithALargeValueCostsOneReadAndASmallDiskIsNotFilledInVain() throws IOException {
    List<Run> runs = writtenLarge();
    try (var engine = new StateEngine(store, cache, 2 * MIB, 4 * MIB);
        var state = StateRig.open(engine, runs)) {
      for (int i = 0; i < 2000; i += 20) {
        assertEquals(large(i), StateRig.get(state, large(i).key()));
        assertThat(StateRig.get(state, large(-1 - i).key()).value()).isNull();
      }
      assertThat(reads.get()).isBetween(100, 100 + 4 * runs.size() + 5);
      assertThat(cached()).isEmpty();
    }
  }

  @Test
  void aDamagedSummaryIsRefused() throws IOException {
    List<Run> runs = writtenLarge();
    String name = runs.getFirst().object().name();
    byte[] bytes = objects.read(name);
    bytes[(int) LittleEndian.getLong(bytes, bytes.length - 32) - 100] ^= 1;
    store.put(name, ByteBuffer.wrap(bytes));
    var reader = new SnapshotReader(store, KEY_GROUPS, runs);
    List<byte[]> keys = IntStream.range(0, 50).mapToObj(i -> large(i).key()).toList();
    assertThatThrownBy(
            () -> {
              for (byte[] key : keys) {
                reader.get(key);
              }
            })
        .isInstanceOf(Damaged.class);
  }

  /** Each upload of the merge waits for a snapshot, so that every slice of it is seen in one. */
  @Test
  void aLongMergeFreesItsInputsAsItGoesAndBringsNoRemovedKeyBack() throws Exception {
    var clock = new AtomicLong();
    var turns = new Semaphore(0);
    var uploads = StateRig.uploadsTo(objects);
    List<Run> runs = written();
    StateSpec spec =
        StateRig.spec(
            (priority, name, content) -> {
              turns.acquireUninterruptibly(priority == Uploads.Priority.COMPACTION ? 1 : 0);
              return uploads.put(priority, name, content);
            },
            0,
            KEY_GROUPS - 1,
            runs);
    var removed = new Random(1).ints(0, KEYS).distinct().limit(KEYS / 4).boxed().toList();
    var expected = new HashSet<>(IntStream.range(0, KEYS).mapToObj(StateFaultsTest::cell).toList());
    removed.forEach(i -> expected.remove(cell(i)));
    clock.set(System.currentTimeMillis());
    try (var engine =
            new StateEngine(objects, null, 8 * MIB, 0, () -> Instant.ofEpochMilli(clock.get()));
        var state = engine.open(spec)) {
      removed.forEach(i -> StateRig.put(state, new Cell(cell(i).key(), null, KeyedState.NO_WAKE)));
      clock.addAndGet(2 * CompactionPolicy.MAX_AGE.toMillis());
      List<Run> before = state.snapshot(1).join();
      var steps = new ArrayList<List<Run>>(List.of(before));
      while (steps.getLast().stream().anyMatch(run -> run.writtenMillis() < clock.get())) {
        turns.release(turns.hasQueuedThreads() && turns.availablePermits() == 0 ? 1 : 0);
        List<Run> now = state.snapshot(2).join();
        if (!objectsOf(now).equals(objectsOf(steps.getLast()))) {
          steps.add(now);
          var found = new HashSet<Cell>();
          new SnapshotReader(objects, KEY_GROUPS, now).forEach(found::add);
          assertEquals(expected, found);
          assertThat(bytes(now)).isLessThan(bytes(before) * 5 / 4);
        }
      }
      assertThat(steps).hasSizeGreaterThan(3);
      turns.release(1000);
    }
  }

  @Test
  void aTaskSpillsWhileALongMergeOfManyLayersGoesOn() {
    var runs = new ArrayList<Run>();
    var merged = new CompletableFuture<Void>();
    var uploads = StateRig.uploadsTo(objects);
    Uploads slowToMerge =
        (priority, name, content) ->
            priority == Uploads.Priority.COMPACTION
                ? merged.thenCompose(_ -> uploads.put(priority, name, content))
                : uploads.put(priority, name, content);
    try (var engine = new StateEngine(objects, null, 4 * MIB, 0)) {
      while (runs.size() < 2 * CompactionPolicy.STALL_LAYERS) {
        try (var state = StateRig.open(engine, List.of())) {
          fill(state, 10);
          runs.addAll(state.snapshot(1).join());
        }
      }
      try (var state = engine.open(StateRig.spec(slowToMerge, 0, KEY_GROUPS - 1, runs))) {
        state.snapshot(2).join();
        fill(state, KEYS / 4);
        assertThat(objectsOf(state.snapshot(3).join()))
            .containsAll(objectsOf(runs))
            .hasSizeGreaterThan(runs.size() + 8);
        merged.complete(null);
      }
    }
  }

  private static List<StoredObject> objectsOf(List<Run> runs) {
    return runs.stream().map(Run::object).toList();
  }

  @Test
  void aDamagedStoreFailsTheTask() throws IOException {
    List<Run> runs = written();
    String name = runs.getFirst().object().name();
    store.put(name, ByteBuffer.allocate(objects.read(name).length));
    try (var engine = new StateEngine(store, null, 2 * MIB, 0);
        var state = StateRig.open(engine, runs)) {
      assertThatThrownBy(() -> verify(state, 1))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(name);
    }
  }

  @Test
  void everyFlippedByteAndEveryTruncationOfARunIsRefused() throws IOException {
    List<Cell> cells = IntStream.range(0, 8).mapToObj(StateFaultsTest::cell).toList();
    byte[] sound = CellsAsRun.encode(KEY_GROUPS, cells);
    var run = new Run(Checked.describe("run", ByteBuffer.wrap(sound)), 0, KEY_GROUPS - 1);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      for (byte[] bytes : List.of(flipped, Arrays.copyOf(sound, at))) {
        store.put("run", ByteBuffer.wrap(bytes));
        assertThatThrownBy(() -> StoredTimers.due(store, KEY_GROUPS, List.of(run), 8))
            .isInstanceOf(Damaged.class);
      }
    }
  }

  @Test
  void storageStaysBoundedAndADeletedKeyLeavesItInTime() throws Exception {
    var clock = new AtomicLong();
    byte[] secret = "a deleted key's value".getBytes(UTF_8);
    try (var engine =
            new StateEngine(store, cache, 64 * MIB, 0, () -> Instant.ofEpochMilli(clock.get()));
        var state = StateRig.open(engine, List.of())) {
      var epoch = new AtomicLong();
      for (int round = 0; round < 40; round++) {
        fill(state, 1000);
        state.snapshot(epoch.incrementAndGet()).join();
      }
      await(() -> bytes(state.snapshot(epoch.incrementAndGet()).join()) < 6 * 1000 * 540);
      StateRig.put(state, new Cell(secret, secret, KeyedState.NO_WAKE));
      state.snapshot(epoch.incrementAndGet()).join();
      StateRig.put(state, new Cell(secret, null, KeyedState.NO_WAKE));
      state.snapshot(epoch.incrementAndGet()).join();
      clock.addAndGet(CompactionPolicy.MAX_AGE.toMillis() + 1);
      await(() -> !holds(state.snapshot(epoch.incrementAndGet()).join(), secret));
    }
  }

  @Test
  void runsThatNoSnapshotNamedAreDeleted() throws Exception {
    try (var engine = new StateEngine(store, cache, 2 * MIB, 0);
        var state = StateRig.open(engine, List.of())) {
      fill(state, KEYS);
      var named = new ArrayList<Run>();
      await(() -> {
        named.addAll(state.snapshot(1).join());
        return objects.list("", "").size() == named.stream().map(Run::object).distinct().count();
      });
    }
  }

  private static long bytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.object().length()).sum();
  }

  private boolean holds(List<Run> runs, byte[] bytes) {
    try {
      for (Run run : runs) {
        if (new String(objects.read(run.object().name()), UTF_8)
            .contains(new String(bytes, UTF_8))) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
