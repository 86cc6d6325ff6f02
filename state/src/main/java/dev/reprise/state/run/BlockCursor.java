package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;

/** The cells of one verified block. */
final class BlockCursor extends CellCursor {
  private final ByteReader in = new ByteReader(bytes);

  BlockCursor reset(byte[] array, int from, int blockBytes) {
    bytes = array;
    in.reset(array, from, from + blockBytes - RunFormat.CHECK_BYTES);
    return this;
  }

  /** Moves to a key's cell, if the block has one. */
  boolean seek(long wanted, byte[] key, int keyOffset, int length) {
    // Passes over small cells without decoding them.
    int at = in.position();
    while (at + 10 <= in.limit()
        && Long.compareUnsigned(LittleEndian.getLong(bytes, at), wanted) < 0
        && (bytes[at + 8] | bytes[at + 9]) >= 0) {
      int form = bytes[at + 9];
      at += 10 + bytes[at + 8] + Math.max((form >> 1) - 1, 0) + 8 * (form & 1);
    }
    in.skip(at - in.position());
    while (next()) {
      int order = compareTo(wanted, key, keyOffset, length);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  @Override
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    hash = in.readFixedLong();
    long key = in.readVarint();
    long form = in.readVarint();
    if (key < 0 || key > 2 * Keys.MAX_BYTES - 1) {
      throw new Malformed("a key is too long");
    }
    offset = in.skip(key);
    in.skip(Math.max((form >>> 1) - 1, 0));
    keyLength = (int) key;
    valueLength = (int) (form >>> 1) - 1;
    wake = (form & 1) == 0 ? Timer.NO_WAKE : in.readFixedLong();
    return true;
  }
}
