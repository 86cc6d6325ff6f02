package dev.reprise.s3;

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
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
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
