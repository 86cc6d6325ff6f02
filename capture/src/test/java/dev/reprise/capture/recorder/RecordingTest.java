package dev.reprise.capture.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEncoder;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.upload.Uploads;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recorder in front of a store that takes nothing until the test lets it. */
class RecordingTest {
  private static final int MEGABYTE = 1 << 20;
  private static final int MEMORY = 16 * MEGABYTE;

  private record Tasks(boolean busy, CompressionTrials trials) implements Recording.Load {
    Tasks(boolean busy) {
      this(busy, new CompressionTrials());
    }
  }

  private final Store store = new MemoryStore();
  @TempDir Path disk;
  private final CompletableFuture<Void> storeIsBack = new CompletableFuture<>();
  private final List<Long> lengths = new CopyOnWriteArrayList<>();
  private final AtomicLong logged = new AtomicLong();
  private final Random random = new Random(1);
  private volatile long mostLogBytes = Long.MAX_VALUE;
  private final Uploads uploads =
      new Uploads() {
        @Override
        public CompletableFuture<StoredObject> put(
            Priority priority, String name, ByteBuffer... content) {
          lengths.add(Checked.length(content));
          return storeIsBack.thenApply(_ -> RecordingTest.this.put(name, content));
        }

        @Override
        public void logged(long bytes) {
          logged.addAndGet(bytes);
        }

        @Override
        public long mostLogBytes() {
          return mostLogBytes;
        }
      };

  /** An epoch with one log, and the bytes that it should hold. */
  private record Epoch(Recording recording, Bytes entries) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsAreCompressedUnlessRecordsWaitForACore(boolean busy) throws Exception {
    try (var recorder = recorder(128 << 20, LogDisk.NONE)) {
      var recording = new Recording(recorder, 1, uploads, "log-", new Tasks(busy));
      recording.open("a", 0).append(new LogEntry.Output(0, Bytes.of(new byte[9 << 20])));
      recorder.packer.submit(() -> {}).get();
      assertThat(lengths).hasSize(1).allMatch(length -> (length < 1 << 20) != busy);
    }
  }

  @Test
  void anOperatorWhoseLogsHardlyShrinkIsSeldomTried() {
    var trials = new CompressionTrials();
    int packedTries = 0;
    for (int block = 0; block < 650; block++) {
      assertThat(trials.worthTrying("text", 1000)).isTrue();
      trials.tried("text", 1000, 400);
      if (trials.worthTrying("packed", 1000)) {
        trials.tried("packed", 1000, 800);
        packedTries++;
      }
    }
    assertThat(packedTries).isEqualTo(10);
  }

  @Test
  void objectsStayLargeAndAWithdrawalFreesThem() throws Exception {
    try (var recorder = recorder(128 << 20, LogDisk.NONE)) {
      Recording recording = record(recorder, 1, 58).recording;
      assertThat(lengths.subList(0, 7)).containsOnly(8L << 20);
      recording.withdraw();
      assertThat(recording.result()).isCancelled();
      await(() -> recorder.chunks.used() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {140_000, 600_000})
  void objectsAreCutToWhatMayBeInFlight(int bytes) throws Exception {
    mostLogBytes = bytes;
    try (var recorder = recorder(64 << 20, LogDisk.NONE)) {
      Epoch epoch = record(recorder, 1, 10);

      storeIsBack.complete(null);

      assertThat(lengths)
          .hasSizeLessThan(13 * MEGABYTE / bytes)
          .allMatch(length -> length <= mostLogBytes);
      assertWhole(epoch);
    }
  }

  @Test
  void blocksThatShrinkShareAnObjectWhichAWithdrawalFrees() throws Exception {
    mostLogBytes = 256 << 10;
    try (var recorder = recorder(128 << 20, LogDisk.NONE)) {
      var recording = new Recording(recorder, 1, uploads, "log-", new Tasks(false));
      LogWriter log = recording.open("a", 0);
      log.append(new LogEntry.Output(0, Bytes.of(new byte[10 << 20])));
      recorder.packer.submit(() -> {}).get();

      assertThat(lengths).hasSize(1);
      log.discard();
      await(() -> recorder.chunks.used() == 0);
    }
  }

  @Test
  void logsWaitOnTheDiskAndLandWhole() throws Exception {
    try (var recorder = recorder(MEMORY, new LogDisk(disk, 100 * MEGABYTE))) {
      List<Epoch> epochs = List.of(record(recorder, 1, 25), record(recorder, 2, 25));
      assertThat(bytesOnDisk()).isGreaterThan(40L * MEGABYTE);
      assertThat(recorder.roomUsed()).isBetween(0.4, 0.5);
      storeIsBack.complete(null);
      for (Epoch epoch : epochs) {
        assertWhole(epoch);
      }
      await(() -> recorder.chunks.used() == 0 && bytesOnDisk() == 0 && recorder.roomUsed() == 0);
    }
  }

  @Test
  void anEpochThatOutgrowsTheRoomIsLostAndTheOneBeforeItIsNot() throws Exception {
    try (var recorder = recorder(MEMORY, new LogDisk(disk, 10 * MEGABYTE))) {
      Epoch first = record(recorder, 1, 15);
      Epoch second = record(recorder, 2, 15);
      assertThat(bytesOnDisk()).isLessThanOrEqualTo(10L * MEGABYTE);
      assertThat(second.recording.result().get().lost()).contains("ran out of room");
      assertThat(second.recording.result().get().logs()).isEmpty();
      storeIsBack.complete(null);
      assertWhole(first);
      await(() -> recorder.chunks.used() == 0 && bytesOnDisk() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"changed", "cut short", "lengthened", "deleted"})
  void aLogThatTheDiskDamagedIsNeverReported(String how) throws Exception {
    try (var recorder = recorder(MEMORY, new LogDisk(disk, 100 * MEGABYTE))) {
      Epoch first = record(recorder, 1, 15);
      for (File file : files()) {
        byte[] bytes = Files.readAllBytes(file.toPath());
        switch (how) {
          case "changed" -> bytes[bytes.length / 2] ^= 1;
          case "cut short" -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
          default -> bytes = Arrays.copyOf(bytes, bytes.length + 1);
        }
        Files.write(file.toPath(), bytes);
        if (how.equals("deleted")) {
          Files.delete(file.toPath());
        }
      }
      Epoch second = record(recorder, 2, 15);
      storeIsBack.complete(null);
      assertThat(first.recording.result().get().lost()).contains("damaged");
      assertWhole(second);
      await(() -> recorder.chunks.used() == 0 && bytesOnDisk() == 0);
    }
  }

  @Test
  void aDiskThatRefusesLeavesLogsInMemoryAndCountsAsNoRoom(@TempDir Path dir) throws Exception {
    var broken = Files.createFile(dir.resolve("not a folder"));
    try (var recorder = recorder(MEMORY, new LogDisk(broken, 100 * MEGABYTE))) {
      Epoch epoch = record(recorder, 1, 15);
      assertThat(RecordingPolicy.sheds(recorder.roomUsed(), 0)).isTrue();
      storeIsBack.complete(null);
      assertWhole(epoch);
    }
  }

  @Test
  void shortLogsShareChunks() throws Exception {
    try (var recorder = recorder(MEMORY, LogDisk.NONE)) {
      List<Recording> recordings = new ArrayList<>();
      for (int epoch = 0; epoch < 30; epoch++) {
        Recording recording = recording(recorder, epoch, 3);
        for (int task = 0; task < 3; task++) {
          LogWriter log = recording.open("a", task);
          log.append(new LogEntry.Output(0, Bytes.of(new byte[50_000])));
          log.finish();
        }
        recordings.add(recording);
        recorder.packer.submit(() -> {}).get();
      }
      storeIsBack.complete(null);
      for (Recording recording : recordings) {
        assertThat(recording.result().get().logs())
            .hasSize(3)
            .allSatisfy(log -> assertThat(read(log)).hasSizeGreaterThan(50_000));
      }
    }
  }

  @Test
  void logsThatWaitOnTheDiskCountAsLogged() throws Exception {
    try (var recorder = recorder(MEMORY, new LogDisk(disk, 100 * MEGABYTE))) {
      record(recorder, 1, 15);

      assertThat(bytesOnDisk()).isPositive();
      assertThat(logged).hasValueGreaterThanOrEqualTo(15L * MEGABYTE);
    }
  }

  private static Recorder recorder(long memoryBytes, LogDisk disk) {
    return new Recorder(memoryBytes, disk);
  }

  private Recording recording(Recorder recorder, int epoch, int logs) {
    return new Recording(recorder, logs, uploads, epoch + "/log-", new Tasks(true));
  }

  /** Logs no faster than the disk takes it. */
  private Epoch record(Recorder recorder, int epoch, int megabytes) throws Exception {
    Recording recording = recording(recorder, epoch, 1);
    LogWriter log = recording.open("count", 0);
    var expected = new ByteWriter();
    var encoder = new LogEncoder(expected::write);
    for (int i = 0; i < megabytes; i++) {
      byte[] bytes = new byte[MEGABYTE];
      random.nextBytes(bytes);
      log.append(new LogEntry.Output(0, Bytes.of(bytes)));
      encoder.append(new LogEntry.Output(0, Bytes.of(bytes)));
      settle(recorder);
    }
    log.finish();
    settle(recorder);
    return new Epoch(recording, Bytes.of(expected.toArray()));
  }

  private static void settle(Recorder recorder) throws Exception {
    recorder.packer.submit(() -> {}).get();
    await(() -> !recorder.waiting.writing());
  }

  private void assertWhole(Epoch epoch) throws Exception {
    Recording.Result result = epoch.recording.result().get();
    assertThat(result.lost()).isNull();
    for (StoredObject object : result.objects()) {
      Checked.read(store, object);
    }
    assertThat(Arrays.equals(read(result.logs().getFirst()), epoch.entries.toArray())).isTrue();
  }

  private byte[] read(TaskLog log) throws IOException {
    var entries = new ByteWriter();
    for (LogIndex.Block block : LogIndex.decode(Checked.read(store, log.index())).entries()) {
      entries.write(Checked.read(store, block.stored()));
    }
    return entries.toArray();
  }

  private long bytesOnDisk() {
    return files().stream().mapToLong(File::length).sum();
  }

  private List<File> files() {
    return List.of(Objects.requireNonNull(disk.toFile().listFiles()));
  }

  private StoredObject put(String name, ByteBuffer[] content) {
    try {
      store.put(name, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Checked.describe(name, content);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(1);
    }
  }
}
