package dev.reprise.capture.recorder;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.reprise.capture.buffer.ChunkPool;
import java.nio.ByteBuffer;

/** Compresses chunks in place. One thread uses it. */
final class BlockCompressor implements AutoCloseable {
  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
  private final ByteBuffer scratch =
      ByteBuffer.allocateDirect((int) Zstd.compressBound(ChunkPool.CHUNK_BYTES));

  /** Returns whether the chunk was replaced, which it is only if that makes it smaller. */
  boolean compress(ByteBuffer chunk) {
    if (zstd.compress(scratch.clear(), chunk.duplicate()) >= chunk.remaining()) {
      return false;
    }
    chunk.clear().put(scratch.flip()).flip();
    return true;
  }

  @Override
  public void close() {
    zstd.close();
  }
}
