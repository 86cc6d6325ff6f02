package dev.reprise.api.connect;

import dev.reprise.api.Message;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the two forms in which receivers take a message. */
final class Buffers {
  private Buffers() {}

  static Message message(
      long timestamp,
      @Nullable ByteBuffer key,
      List<Message.Header> headers,
      @Nullable ByteBuffer value) {
    return new Message(
        key == null ? null : copy(key), value == null ? null : copy(value), headers, timestamp);
  }

  static byte[] copy(ByteBuffer buffer) {
    var bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
    return bytes == null ? null : ByteBuffer.wrap(bytes);
  }
}
