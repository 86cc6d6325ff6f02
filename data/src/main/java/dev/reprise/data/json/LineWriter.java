package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteWriter;

/** Encodes JSON Lines. One task owns each instance. */
public interface LineWriter<T> {
  /** Appends the value and a line feed. */
  void write(T value, ByteWriter out);
}
