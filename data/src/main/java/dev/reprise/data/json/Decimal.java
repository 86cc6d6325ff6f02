package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteWriter;

/** Writes numbers in text other than JSON, as fast as in JSON. */
public final class Decimal {
  /** Twenty characters, which are put a word at a time. */
  private static final int ROOM = 32;

  private Decimal() {}

  public static void write(long value, ByteWriter out) {
    out.size(JsonOutput.putLong(value, out.reserve(ROOM), out.size()));
  }
}
