package dev.reprise.capture.recorder;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.data.host.Background;
import dev.reprise.state.upload.Uploads;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.TaskLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The logs of one node's tasks, in one epoch of one attempt. Their blocks share objects, which
 * upload all through the epoch; the last object also holds each log's index.
 */
public final class Recording {
  /** The logs that are whole and durable, and why the others are not. */
  public record Result(
      List<TaskLog> logs, List<StoredObject> objects, Map<String, String> abandoned) {}

  record Sealed(
      LogWriter log, int number, ByteBuffer chunk, int crc32c, LogIndex.Kind kind, int rawLength) {
    /** The same block, once its chunk has been compressed in place. */
    Sealed compressed() {
      return new Sealed(log, number, chunk, Checked.crc32c(chunk), LogIndex.Kind.ZSTD, rawLength);
    }
  }

  private static final int CHUNKS_AN_OBJECT = 32;

  /**
   * An object costs the same calls at any size, so a stream that fills one quickly makes it more,
   * unless the store is behind: a write that has begun can not give way to a checkpoint.
   */
  private static final int MOST_CHUNKS_AN_OBJECT = 256;

  private static final long GATHERING_NANOS = 100_000_000;
  private static final int LEAST_CHUNKS_AN_OBJECT = 4;
  private static final double LARGEST_OBJECT_SHARE = 1.0 / 16;
  private static final double SHORT_OF_MEMORY = 0.5;
  private static final double SPARE_MEMORY = 0.25;

  private final Recorder recorder;
  private final Uploads uploads;
  private final Supplier<String> names;
  private final BooleanSupplier behind;
  private final Map<String, String> abandoned = new ConcurrentHashMap<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  // Guarded by this.
  private final List<LogWriter> finished = new ArrayList<>();
  private List<Sealed> unpacked = new ArrayList<>();
  private long handedOverAt = System.nanoTime();
  private int unfinished;
  private boolean discarded;

  // Only the packer's thread touches these.
  private final List<CompletableFuture<StoredObject>> objects = new ArrayList<>();
  private final List<TaskLog> logs = new ArrayList<>();

  /**
   * Starts an epoch's recording.
   *
   * @param logCount how many logs will be opened
   * @param names gives a fresh object name each time
   * @param behind whether the pipeline has a backlog, so that only idle cores may compress
   */
  public Recording(
      Recorder recorder,
      int logCount,
      Uploads uploads,
      Supplier<String> names,
      BooleanSupplier behind) {
    this.recorder = recorder;
    this.unfinished = logCount;
    this.uploads = uploads;
    this.names = names;
    this.behind = behind;
  }

  public LogWriter open(String operator, int task, boolean source) {
    return new LogWriter(this, operator, task, source);
  }

  /** Completes once every log has finished and all that is kept of them is durable. */
  public CompletableFuture<Result> result() {
    return result;
  }

  /** A chunk, or null if the operator's logs are abandoned for this epoch. */
  @Nullable ByteBuffer takeChunk(String operator, double memoryShare) {
    if (abandoned.containsKey(operator)) {
      return null;
    }
    ByteBuffer chunk = recorder.chunks.takeBelow(memoryShare);
    if (chunk == null) {
      abandoned.put(operator, "the recorder's memory filled faster than the store took it");
    }
    return chunk;
  }

  void giveChunk(ByteBuffer chunk) {
    recorder.chunks.give(chunk);
  }

  synchronized void add(Sealed block) {
    if (discarded) {
      giveChunk(block.chunk);
      return;
    }
    unpacked.add(block);
    // Small objects free memory that is gathering here. They would only slow a store that is
    // behind.
    double gathering = recorder.chunks.used() - recorder.chunks.share(recorder.uploading.get());
    boolean hurry = gathering > SHORT_OF_MEMORY;
    boolean soonFull =
        System.nanoTime() - handedOverAt < GATHERING_NANOS
            && recorder.chunks.share(unpacked.size()) < LARGEST_OBJECT_SHARE
            && recorder.uploading.get() < 2 * MOST_CHUNKS_AN_OBJECT;
    int enough =
        hurry ? LEAST_CHUNKS_AN_OBJECT : soonFull ? MOST_CHUNKS_AN_OBJECT : CHUNKS_AN_OBJECT;
    if (unpacked.size() >= enough) {
      handOver(List.of());
    }
  }

  synchronized void finished(LogWriter log) {
    finished.add(log);
    if (--unfinished == 0) {
      handOver(finished);
    }
  }

  /** Frees what has not been packed, since one of the logs will never finish. */
  public synchronized void discard() {
    discarded = true;
    unpacked.forEach(block -> giveChunk(block.chunk));
    unpacked.clear();
  }

  /** Withdraws the uploads of an epoch that has ended, and will never be listed. */
  public void withdraw() {
    recorder.packer.execute(() -> objects.reversed().forEach(upload -> upload.cancel(false)));
  }

  private void handOver(List<LogWriter> ended) {
    List<Sealed> blocks = unpacked;
    unpacked = new ArrayList<>();
    handedOverAt = System.nanoTime();
    recorder.backlog.addAndGet(blocks.size());
    recorder.packer.execute(() -> pack(blocks, ended));
  }

  /** Uploads the blocks as one object, followed by the indexes of the logs that have ended. */
  private void pack(List<Sealed> blocks, List<LogWriter> ended) {
    String name = names.get();
    recorder.backlog.addAndGet(-blocks.size());
    blocks.replaceAll(block -> worthCompressing(block) ? compress(block) : block);
    // Whole chunks go first, so that they stay aligned for direct writes. A log's stand together,
    // so that one read gets them all.
    blocks.sort(
        Comparator.comparing((Sealed block) -> block.chunk.remaining() < ChunkPool.CHUNK_BYTES)
            .thenComparing(block -> block.log.operator)
            .thenComparingInt(block -> block.log.task)
            .thenComparing(Sealed::kind));
    List<ByteBuffer> content = new ArrayList<>();
    long offset = 0;
    int crc = 0;
    for (Sealed block : blocks) {
      if (!abandoned.containsKey(block.log.operator)) {
        Extent extent = place(block, name, offset);
        crc = Checked.concatenate(crc, extent.crc32c(), extent.length());
        content.add(block.chunk);
        offset += block.chunk.remaining();
      }
    }
    for (LogWriter log : ended) {
      if (!abandoned.containsKey(log.operator)) {
        ByteBuffer index = index(log, name, offset);
        crc = Checked.concatenate(crc, Checked.crc32c(index), index.remaining());
        content.add(index);
        offset += index.remaining();
      }
    }
    recorder.uploading.addAndGet(blocks.size());
    Runnable free =
        () -> {
          blocks.forEach(block -> giveChunk(block.chunk));
          recorder.uploading.addAndGet(-blocks.size());
        };
    if (content.isEmpty()) {
      free.run();
    } else {
      var upload =
          uploads.put(
              Uploads.Priority.CAPTURE,
              new StoredObject(name, offset, crc),
              content.toArray(ByteBuffer[]::new));
      var _ = upload.whenComplete((_, _) -> free.run());
      objects.add(upload);
    }
    if (!ended.isEmpty()) {
      var _ =
          CompletableFuture.allOf(objects.toArray(CompletableFuture<?>[]::new))
              .whenComplete((_, failure) -> result.complete(outcome(ended, failure)));
    }
  }

  /** Memory that waits for the store is no reason to stop: a slow store needs fewer bytes. */
  private boolean worthCompressing(Sealed block) {
    long backlog = recorder.backlog.get();
    if (block.kind != LogIndex.Kind.PLAIN
        || abandoned.containsKey(block.log.operator)
        || recorder.chunks.share(backlog) >= SPARE_MEMORY) {
      return false;
    }
    return (recorder.spare.any() && backlog < MOST_CHUNKS_AN_OBJECT) || !behind.getAsBoolean();
  }

  private Sealed compress(Sealed block) {
    long start = System.nanoTime();
    boolean smaller = recorder.compressor.compress(block.chunk);
    recorder.spare.spend(System.nanoTime() - start);
    Background.giveWay();
    return smaller ? block.compressed() : block;
  }

  private static Extent place(Sealed block, String object, long offset) {
    while (block.log.stored.size() <= block.number) {
      block.log.stored.add(null);
    }
    var extent = new Extent(object, offset, block.chunk.remaining(), block.crc32c);
    block.log.stored.set(block.number, new LogIndex.Block(extent, block.kind, block.rawLength));
    return extent;
  }

  private ByteBuffer index(LogWriter log, String object, long offset) {
    List<LogIndex.Block> blocks = new ArrayList<>();
    log.stored.forEach(block -> blocks.add(Objects.requireNonNull(block)));
    ByteBuffer index = ByteBuffer.wrap(new LogIndex(blocks, log.marks()).encode());
    var extent = new Extent(object, offset, index.remaining(), Checked.crc32c(index));

    logs.add(new TaskLog(log.operator, log.task, extent, log.length()));
    return index;
  }

  private Result outcome(List<LogWriter> ended, @Nullable Throwable failure) {
    if (failure == null) {
      return new Result(
          List.copyOf(logs),
          objects.stream().map(CompletableFuture::join).toList(),
          Map.copyOf(abandoned));
    }
    String reason = Objects.requireNonNullElse(failure.getCause(), failure).getMessage();
    ended.forEach(log -> abandoned.putIfAbsent(log.operator, "a log's upload failed: " + reason));
    return new Result(List.of(), List.of(), Map.copyOf(abandoned));
  }
}
