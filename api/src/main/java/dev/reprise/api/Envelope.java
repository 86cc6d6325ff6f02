package dev.reprise.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** What goes with one output record's value. See {@link Format#envelope}. */
public interface Envelope {
  Envelope key(byte[] key);

  default Envelope key(String key) {
    return key(key.getBytes(UTF_8));
  }

  Envelope header(String name, byte @Nullable [] value);

  default Envelope header(String name, String value) {
    return header(name, value.getBytes(UTF_8));
  }

  /** In epoch milliseconds. Without it, a message has the time at which it is published. */
  Envelope timestamp(long millis);

  /** Leaves the value out, which says that the key was deleted. */
  Envelope tombstone();
}
