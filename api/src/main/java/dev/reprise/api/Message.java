package dev.reprise.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record as a broker holds it: bytes, and what goes with them. Nobody changes its arrays.
 *
 * @param value null for a tombstone, which says that its key was deleted
 * @param timestamp in epoch milliseconds, or {@link #NO_TIMESTAMP}
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are passed on, never compared.
public record Message(
    byte @Nullable [] key, byte @Nullable [] value, List<Header> headers, long timestamp) {
  public static final long NO_TIMESTAMP = -1;

  /** Several headers may have one name. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Header(String name, byte @Nullable [] value) {}

  /** A message that is only a value. */
  public static Message of(byte[] value) {
    return new Message(null, value, List.of(), NO_TIMESTAMP);
  }

  /** The key, read as UTF-8. */
  public @Nullable String keyText() {
    return text(key);
  }

  /** The value of the last header of this name, read as UTF-8. */
  public @Nullable String header(String name) {
    for (Header header : headers.reversed()) {
      if (header.name.equals(name)) {
        return text(header.value);
      }
    }
    return null;
  }

  private static @Nullable String text(byte @Nullable [] bytes) {
    return bytes == null ? null : new String(bytes, UTF_8);
  }
}
