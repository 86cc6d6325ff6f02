package dev.reprise.engine.state.run;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.engine.record.Keys;
import dev.reprise.engine.state.KeyedState;

/** The cells of one verified block. */
final class BlockCursor extends CellCursor {
  private final ByteReader in = new ByteReader(bytes);

  BlockCursor reset(byte[] array, int from, int blockBytes) {
    bytes = array;
    in.reset(array, from, from + blockBytes - RunFormat.CHECK_BYTES);
    return this;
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
    wake = (form & 1) == 0 ? KeyedState.NO_WAKE : in.readFixedLong();
    return true;
  }
}
