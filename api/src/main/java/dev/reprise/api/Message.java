package dev.reprise.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.internal.text.LossyText;
import java.util.Arrays;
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

  /**
   * The key, read as UTF-8.
   *
   * @throws IllegalArgumentException if it is not UTF-8, since different keys would read the same
   */
  public @Nullable String keyText() {
    return text(key, null);
  }

  /**
   * The value of the last header of this name, read as UTF-8.
   *
   * @throws IllegalArgumentException if it is not UTF-8
   */
  public @Nullable String header(String name) {
    return text(headerBytes(name), name);
  }

  /** The value of the last header of this name. */
  public byte @Nullable [] headerBytes(String name) {
    for (Header header : headers.reversed()) {
      if (header.name.equals(name)) {
        return header.value;
      }
    }
    return null;
  }

  private static @Nullable String text(byte @Nullable [] bytes, @Nullable String header) {
    if (bytes == null) {
      return null;
    }
    var text = new String(bytes, UTF_8);
    if (text.indexOf('\uFFFD') < 0
        || Arrays.equals(text.getBytes(UTF_8), bytes)
        || LossyText.isAllowed()) {
      return text;
    }
    throw new IllegalArgumentException(
        header == null
            ? "the message's key is not UTF-8; take its bytes with key(), and decode them or give"
                + " them to HexFormat"
            : "the message's header " + header + " is not UTF-8; take it with headerBytes");
  }
}
