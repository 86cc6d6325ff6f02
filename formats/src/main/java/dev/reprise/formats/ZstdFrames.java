package dev.reprise.formats;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/**
 * Expands zstd frames, and fails unless the last is whole. The library's own stream ends quietly in
 * a frame that begins in the last buffer that it filled.
 */
final class ZstdFrames extends InputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  private final InputStream file;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final Arena arena = Arena.ofShared();
  private final ByteBuffer packed = arena.allocate(BUFFER_BYTES).asByteBuffer().flip();
  private final ByteBuffer expanded = arena.allocate(BUFFER_BYTES).asByteBuffer().flip();
  private boolean betweenFrames;

  ZstdFrames(InputStream file) {
    this.file = file;
  }

  @Override
  public int read() throws IOException {
    return expandMore() ? expanded.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    if (length > 0 && !expandMore()) {
      return -1;
    }
    int count = Math.min(length, expanded.remaining());
    expanded.get(into, from, count);
    return count;
  }

  /** Returns false at the end of the file. */
  private boolean expandMore() throws IOException {
    while (!expanded.hasRemaining()) {
      if (!packed.hasRemaining()) {
        packed.clear().put(file.readNBytes(BUFFER_BYTES)).flip();
      }
      boolean ended = !packed.hasRemaining();
      if (ended && betweenFrames) {
        return false;
      }
      try {
        betweenFrames = context.decompressDirectByteBufferStream(expanded.clear(), packed);
      } catch (ZstdException e) {
        throw new IOException(e.getMessage(), e);
      } finally {
        expanded.flip();
      }
      if (ended && !betweenFrames && !expanded.hasRemaining()) {
        throw new EOFException("it ends in the middle of a frame");
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    try (file;
        context) {
      if (arena.scope().isAlive()) {
        arena.close();
      }
    }
  }
}
