package dev.reprise.data.bytes;

import java.nio.ByteBuffer;

/** Shows one range of bytes after another as a buffer, with no new object for each. */
public final class BufferView {
  private byte[] array = {};
  private ByteBuffer buffer = ByteBuffer.wrap(array);

  /** The result lasts until the next call. */
  @SuppressWarnings("ReferenceEquality")
  public ByteBuffer of(byte[] bytes, int from, int to) {
    if (bytes != array) {
      array = bytes;
      buffer = ByteBuffer.wrap(bytes);
    }
    return buffer.limit(to).position(from);
  }

  public ByteBuffer of(ByteWriter bytes) {
    return of(bytes.array(), 0, bytes.size());
  }
}
