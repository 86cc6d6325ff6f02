package dev.reprise.connect.sink;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.Mark;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.store.upload.Pack;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Stages one route's lines in the store, as parts. */
public final class Stager {
  /**
   * A part. Unless it is for a pack, its chunks have room among the uploads until their taker gives
   * it back.
   *
   * @param firstLine how many lines the route had before it, in the epoch
   * @param awaited whether a commit or a task will soon be waiting for it
   * @param packed whether it is small and is the route's only part of the epoch. Its chunks still
   *     count as gathering, since it waits for other tasks, which may be waiting for room
   * @param positions as {@link KeyPositions} draws them, if the route keeps those
   */
  record Cut(
      List<ByteBuffer> chunks,
      int crc32c,
      long firstLine,
      long lines,
      boolean awaited,
      boolean packed,
      @Nullable ByteBuffer positions) {}

  private final OutputMemory memory;
  private final Consumer<Cut> cuts;
  private @Nullable KeyPositions positions;
  private List<ByteBuffer> chunks = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private long bytes;
  private long bytesStaged;
  private long linesStaged;

  Stager(OutputMemory memory, Consumer<Cut> cuts) {
    this.memory = memory;
    this.cuts = cuts;
  }

  /** Has each part staged with these positions, which must be told of its lines before this is. */
  void stageWith(KeyPositions ofLines) {
    positions = ofLines;
  }

  /**
   * Takes whole lines, and waits if the store is behind.
   *
   * @param linesInEpoch the route's count, these lines included
   */
  public void append(ByteWriter lines, long linesInEpoch) throws InterruptedException {
    for (int at = 0; at < lines.size(); ) {
      if (chunks.isEmpty() || !chunks.getLast().hasRemaining()) {
        chunks.add(memory.take());
      }
      int count = Math.min(lines.size() - at, chunks.getLast().remaining());
      ChunkPool.append(chunks.getLast(), lines.array(), at, count);
      at += count;
    }
    checksum.update(lines.array(), 0, lines.size());
    bytes += lines.size();
    if (bytes >= memory.partBytes()) {
      cut(linesInEpoch, false);
    }
  }

  /** Where the route stands, given its count of lines. */
  public Mark.Sent sent(long linesInEpoch) {
    return new Mark.Sent(linesInEpoch, bytesStaged + bytes, (int) checksum.getValue());
  }

  /** Cuts the epoch's last part. */
  public void endEpoch(long linesInEpoch) throws InterruptedException {
    if (bytes > 0) {
      cut(linesInEpoch, true);
    }
    linesStaged = 0;
    bytesStaged = 0;
  }

  private void cut(long linesInEpoch, boolean atBarrier) throws InterruptedException {
    boolean packed = atBarrier && bytesStaged == 0 && bytes <= Pack.MOST_PIECE_BYTES;
    boolean awaited = packed || memory.beginUpload(chunks.size()) || atBarrier;
    chunks.forEach(ByteBuffer::flip);
    var cut =
        new Cut(
            chunks,
            (int) checksum.getValue(),
            linesStaged,
            linesInEpoch - linesStaged,
            awaited,
            packed,
            positions == null ? null : positions.endPart());
    checksum.reset();
    bytesStaged += bytes;
    chunks = new ArrayList<>();
    bytes = 0;
    linesStaged = linesInEpoch;
    cuts.accept(cut);
  }

  /** Frees lines that will never be staged. */
  public void discard() {
    memory.discard(chunks);
    chunks.clear();
  }
}
