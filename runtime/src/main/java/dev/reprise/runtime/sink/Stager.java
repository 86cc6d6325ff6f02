package dev.reprise.runtime.sink;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.Mark;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.upload.Uploads;
import dev.reprise.state.upload.Uploads.Priority;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.StagedPart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Stages one route's lines in the store, as parts that each become one file of the output. */
public final class Stager {
  /** What the sinks of one deployment share. */
  public record Shared(OutputMemory memory, Uploads uploads) {}

  private final Shared shared;
  private final String output;
  private final int route;
  private final Supplier<String> names;
  private List<CompletableFuture<StagedPart>> parts = new ArrayList<>();
  private List<ByteBuffer> chunks = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private long bytes;
  private long bytesStaged;
  private long linesStaged;

  /** {@code names} gives a fresh object name in the task's current epoch. */
  public Stager(Shared shared, String output, int route, Supplier<String> names) {
    this.shared = shared;
    this.output = output;
    this.route = route;
    this.names = names;
  }

  /**
   * Takes whole lines, and waits if the store is behind.
   *
   * @param linesInEpoch the route's count, these lines included
   */
  public void append(ByteWriter lines, long linesInEpoch) throws InterruptedException {
    for (int at = 0; at < lines.size(); ) {
      if (chunks.isEmpty() || !chunks.getLast().hasRemaining()) {
        chunks.add(shared.memory.take());
      }
      int count = Math.min(lines.size() - at, chunks.getLast().remaining());
      ChunkPool.append(chunks.getLast(), lines.array(), at, count);
      at += count;
    }
    checksum.update(lines.array(), 0, lines.size());
    bytes += lines.size();
    if (bytes >= shared.memory.partBytes()) {
      cut(linesInEpoch, false);
    }
  }

  /** Where the route stands, given its count of lines. */
  public Mark.Sent sent(long linesInEpoch) {
    return new Mark.Sent(linesInEpoch, bytesStaged + bytes, (int) checksum.getValue());
  }

  /** Returns the epoch's parts in order, each of which completes once it is durable. */
  public List<CompletableFuture<StagedPart>> endEpoch(long linesInEpoch)
      throws InterruptedException {
    if (bytes > 0) {
      cut(linesInEpoch, true);
    }
    List<CompletableFuture<StagedPart>> ended = parts;
    parts = new ArrayList<>();
    linesStaged = 0;
    bytesStaged = 0;
    return ended;
  }

  private void cut(long linesInEpoch, boolean atBarrier) throws InterruptedException {
    boolean awaited = shared.memory.beginUpload(chunks.size()) || atBarrier;
    List<ByteBuffer> content = chunks;
    long lines = linesInEpoch - linesStaged;
    var part = new StoredObject(names.get(), bytes, (int) checksum.getValue());
    checksum.reset();
    bytesStaged += bytes;
    chunks = new ArrayList<>();
    bytes = 0;
    linesStaged = linesInEpoch;
    content.forEach(ByteBuffer::flip);
    parts.add(
        shared
            .uploads
            .put(
                awaited ? Priority.CHECKPOINT : Priority.OUTPUT,
                part,
                content.toArray(ByteBuffer[]::new))
            .whenComplete((_, _) -> shared.memory.uploaded(content))
            .thenApply(object -> new StagedPart(output, route, object, lines)));
  }

  /** Frees lines that will never be staged. */
  public void discard() {
    shared.memory.discard(chunks);
    chunks.clear();
  }
}
