package dev.reprise.capture.recorder;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An object of logs that is being put together: blocks, and then indexes. Not thread-safe. */
final class FillingObject {
  final List<ByteBuffer> chunks = new ArrayList<>();

  private final List<ByteBuffer> indexes = new ArrayList<>();
  private final ChunkPool pool;
  private final String name;
  private long length;
  private int crc32c;

  FillingObject(ChunkPool pool, String name) {
    this.pool = pool;
    this.name = name;
  }

  /** Takes over a chunk. No space is left before it, so a short block keeps no whole chunk. */
  Extent addBlock(ByteBuffer next, int itsCrc32c) {
    Extent extent = extend(next.remaining(), itsCrc32c);
    if (!chunks.isEmpty() && chunks.getLast().limit() < ChunkPool.CHUNK_BYTES) {
      ByteBuffer last = chunks.getLast();
      int end = last.limit();
      int count = Math.min(next.remaining(), ChunkPool.CHUNK_BYTES - end);
      last.limit(end + count).put(end, next, 0, count);
      next.position(count).compact().flip();
    }
    if (next.hasRemaining()) {
      chunks.add(next);
    } else {
      pool.give(next);
    }
    return extent;
  }

  Extent addIndex(ByteBuffer index) {
    indexes.add(index);
    return extend(index.remaining(), Checked.crc32c(index));
  }

  private Extent extend(int bytes, int theirCrc32c) {
    var extent = new Extent(name, length, bytes, theirCrc32c);
    crc32c = Checked.concatenate(crc32c, theirCrc32c, bytes);
    length += bytes;
    return extent;
  }

  long length() {
    return length;
  }

  StoredObject describe() {
    return new StoredObject(name, length, crc32c);
  }

  List<ByteBuffer> content() {
    return Stream.concat(chunks.stream(), indexes.stream()).toList();
  }
}
