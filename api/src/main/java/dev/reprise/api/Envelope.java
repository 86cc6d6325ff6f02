package dev.reprise.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** What goes with one output record's value. See {@link Format#envelope}. */
public interface Envelope {
  /** With null, the message has no key. */
  Envelope key(byte @Nullable [] key);

  default Envelope key(@Nullable String key) {
    return key(key == null ? null : key.getBytes(UTF_8));
  }

  /** With null, the header is there and has no value. */
  Envelope header(String name, byte @Nullable [] value);

  default Envelope header(String name, @Nullable String value) {
    return header(name, value == null ? null : value.getBytes(UTF_8));
  }

  /**
   * In epoch milliseconds. Without it, or with {@link Message#NO_TIMESTAMP}, a message has the time
   * at which it is published.
   */
  Envelope timestamp(long millis);

  /** Leaves the value out, which says that the key was deleted. */
  Envelope tombstone();
}
