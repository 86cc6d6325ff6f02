package dev.reprise.capture.recorder;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.host.Background;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.upload.Uploads;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The logs of one node's tasks, in one epoch of one attempt. Their blocks share objects, which
 * upload all through the epoch; the last object also holds each log's index. Once every log has
 * finished it no longer needs the tasks, and may outlive them.
 */
public final class Recording {
  /**
   * The logs, which are whole and durable, or else none.
   *
   * @param lost why there are none
   */
  public record Result(List<TaskLog> logs, List<StoredObject> objects, @Nullable String lost) {}

  /** What the recorder asks of the tasks that it records. */
  public interface Load {
    /** Whether records are waiting for a core. */
    boolean busy();

    /** What compression has gained so far, which their epochs share. */
    CompressionTrials trials();
  }

  record Sealed(
      LogWriter log, int number, ByteBuffer chunk, int crc32c, LogIndex.Kind kind, int rawLength) {
    /** The same block, once its chunk has been compressed in place. */
    Sealed compressed() {
      return new Sealed(log, number, chunk, Checked.crc32c(chunk), LogIndex.Kind.ZSTD, rawLength);
    }
  }

  private final Recorder recorder;
  private final Uploads uploads;
  private final String namePrefix;
  private final CompletableFuture<Result> result = new CompletableFuture<>();

  // Guarded by this.
  private final List<WaitingLogs.LogObject> objects = new ArrayList<>();
  private List<LogWriter> finished = new ArrayList<>();
  private List<Sealed> unpacked = new ArrayList<>();
  private @Nullable Load load;
  private long unpackedBytes;
  private int unfinished;

  /** How many blocks have come since {@link RecordingPolicy} last ended an object. */
  private int blocksSinceCut;

  /** An object that has room for more, while the packer is not at work on it. */
  private @Nullable FillingObject unfilled;

  // Only the packer's thread touches these.
  private final List<TaskLog> logs = new ArrayList<>();
  private int names;

  /**
   * Starts an epoch's recording.
   *
   * @param logCount how many logs will be opened
   * @param namePrefix begins the names of its objects, and of no others
   */
  public Recording(Recorder recorder, int logCount, Uploads uploads, String namePrefix, Load load) {
    this.recorder = recorder;
    this.unfinished = logCount;
    this.uploads = uploads;
    this.namePrefix = namePrefix;
    this.load = load;
  }

  public LogWriter open(String operator, int task) {
    return new LogWriter(this, operator, task);
  }

  /**
   * Completes once every log has finished and is durable, or as soon as one is lost. It is
   * cancelled if they are withdrawn.
   */
  public CompletableFuture<Result> result() {
    return result;
  }

  /** Frees the logs of an epoch that will never be listed. */
  public void withdraw() {
    result.cancel(false);
    free();
  }

  /** A capture needs every log, so the others are worth no room either. */
  private void lose(String why) {
    if (result.complete(new Result(List.of(), List.of(), why))) {
      free();
    }
  }

  private void free() {
    List<WaitingLogs.LogObject> unwanted;
    synchronized (this) {
      unpacked.forEach(block -> giveChunk(block.chunk));
      unpacked.clear();
      if (unfilled != null) {
        unfilled.chunks.forEach(this::giveChunk);
        unfilled = null;
      }
      finished = new ArrayList<>();
      load = null;
      unwanted = List.copyOf(objects);
      objects.clear();
    }
    unwanted.reversed().forEach(recorder.waiting::withdraw);
  }

  /** A chunk, or null if the logs are lost. */
  @Nullable ByteBuffer takeChunk() {
    ByteBuffer chunk = result.isDone() ? null : recorder.chunks.tryTake();
    if (chunk == null) {
      lose("a node ran out of room for logs that the store had not taken");
    }
    return chunk;
  }

  /** A block lies within one object. */
  int blockBytes() {
    return (int) Math.min(uploads.mostLogBytes(), ChunkPool.CHUNK_BYTES);
  }

  void giveChunk(ByteBuffer chunk) {
    recorder.chunks.give(chunk);
  }

  synchronized void add(Sealed block) {
    if (result.isDone()) {
      giveChunk(block.chunk);
      return;
    }
    unpacked.add(block);
    unpackedBytes += block.rawLength;
    ChunkPool pool = recorder.chunks;
    double gathering = pool.used() - pool.share(recorder.waiting.chunksInMemory());
    if (++blocksSinceCut >= RecordingPolicy.chunksAnObject(pool.budget(), gathering)) {
      blocksSinceCut = 0;
      handOver(List.of(), true);
    } else if (unpackedBytes >= uploads.mostLogBytes()) {
      handOver(List.of(), false);
    }
  }

  synchronized void finished(LogWriter log) {
    if (!result.isDone()) {
      finished.add(log);
      if (--unfinished == 0) {
        handOver(finished, true);
        finished = new ArrayList<>();
        load = null;
      }
    }
  }

  private void handOver(List<LogWriter> ended, boolean cut) {
    List<Sealed> blocks = unpacked;
    Load tasks = Objects.requireNonNull(load);
    unpacked = new ArrayList<>();
    unpackedBytes = 0;
    recorder.backlog.addAndGet(blocks.size());
    recorder.packer.execute(() -> pack(blocks, ended, cut, tasks));
  }

  /**
   * Makes objects of the blocks, followed by the indexes of the logs that have ended. The last may
   * wait for more, unless it is to be {@code cut}.
   */
  private void pack(List<Sealed> blocks, List<LogWriter> ended, boolean cut, Load tasks) {
    recorder.backlog.addAndGet(-blocks.size());
    if (result.isDone()) {
      blocks.forEach(block -> giveChunk(block.chunk));
      return;
    }
    blocks.replaceAll(block -> compressIfWorthIt(block, tasks));
    // Whole chunks go first, so that they need not move. A log's stand together, so that one read
    // gets them all.
    blocks.sort(
        Comparator.comparing((Sealed block) -> block.chunk.remaining() < ChunkPool.CHUNK_BYTES)
            .thenComparing(block -> block.log.operator)
            .thenComparingInt(block -> block.log.task)
            .thenComparing(Sealed::kind));
    long most = uploads.mostLogBytes();
    FillingObject object = nextObject();
    for (Sealed block : blocks) {
      if (object.length() > 0 && object.length() + block.chunk.remaining() > most) {
        send(object, false);
        object = nextObject();
      }
      place(block, object.addBlock(block.chunk, block.crc32c));
    }
    for (LogWriter log : ended) {
      logs.add(new TaskLog(log.operator, log.task, object.addIndex(index(log)), log.length()));
    }
    if (cut || object.length() >= most) {
      send(object, !ended.isEmpty());
      return;
    }
    synchronized (this) {
      unfilled = object;
    }
    if (result.isDone()) {
      free();
    }
  }

  private synchronized FillingObject nextObject() {
    FillingObject begun = unfilled;
    unfilled = null;
    return begun != null
        ? begun
        : new FillingObject(recorder.chunks, uploads.name(() -> namePrefix + names++));
  }

  private void send(FillingObject filled, boolean last) {
    uploads.logged(filled.length());
    WaitingLogs.LogObject object =
        recorder.waiting.add(uploads, filled.describe(), filled.chunks, filled.content());
    List<CompletableFuture<StoredObject>> all;
    synchronized (this) {
      objects.add(object);
      all = last ? objects.stream().map(each -> each.landed).toList() : List.of();
    }
    if (result.isDone()) {
      free();
      return;
    }
    var _ =
        object.landed.whenComplete((_, failure) -> {
          if (failure != null) {
            lose("a log did not reach the store: " + failure.getMessage());
          }
        });
    if (last) {
      List<TaskLog> whole = List.copyOf(logs);
      var _ =
          CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
              .thenRun(() ->
                  result.complete(
                      new Result(whole, all.stream().map(CompletableFuture::join).toList(), null)));
    }
  }

  private Sealed compressIfWorthIt(Sealed block, Load tasks) {
    double backlog = recorder.chunks.share(recorder.backlog.get());
    if (block.kind != LogIndex.Kind.PLAIN
        || !RecordingPolicy.mayCompress(tasks.busy(), backlog)
        || !tasks.trials().worthTrying(block.log.operator, block.rawLength)) {
      return block;
    }
    boolean smaller = recorder.compressor.compress(block.chunk);
    tasks.trials().tried(block.log.operator, block.rawLength, block.chunk.remaining());
    Background.giveWay();
    return smaller ? block.compressed() : block;
  }

  private static void place(Sealed block, Extent extent) {
    while (block.log.stored.size() <= block.number) {
      block.log.stored.add(null);
    }
    block.log.stored.set(block.number, new LogIndex.Block(extent, block.kind, block.rawLength));
  }

  private static ByteBuffer index(LogWriter log) {
    List<LogIndex.Block> blocks = new ArrayList<>();
    log.stored.forEach(block -> blocks.add(Objects.requireNonNull(block)));
    return ByteBuffer.wrap(new LogIndex(blocks, log.marks()).encode());
  }
}
