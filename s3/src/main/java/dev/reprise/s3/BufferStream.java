package dev.reprise.s3;

import dev.reprise.store.Abort;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** Reads buffers one after another, leaving their positions alone. */
final class BufferStream extends InputStream {
  private final Queue<ByteBuffer> rest = new ArrayDeque<>();

  BufferStream(ByteBuffer... content) {
    for (ByteBuffer buffer : content) {
      if (buffer.hasRemaining()) {
        rest.add(buffer.duplicate());
      }
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (Abort.isWanted()) {
      throw new IOException("the write was aborted");
    }
    ByteBuffer buffer = rest.peek();
    if (buffer == null) {
      return length == 0 ? 0 : -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(into, offset, count);
    if (!buffer.hasRemaining()) {
      rest.remove();
    }
    return count;
  }
}
