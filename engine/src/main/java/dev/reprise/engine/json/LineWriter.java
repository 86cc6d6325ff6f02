package dev.reprise.engine.json;

import dev.reprise.engine.bytes.ByteWriter;

/** Encodes JSON Lines. One task owns each instance. */
public interface LineWriter<T> {
  /** Appends the value and a line feed. */
  void write(T value, ByteWriter out);
}
