package dev.reprise.state.run;

import java.io.IOException;
import java.util.Arrays;

/**
 * Cells in order of unsigned hash and then unsigned key. The fields hold the current cell until the
 * next move. Its key is at {@link #offset} of {@link #bytes}, and its value follows directly.
 */
public abstract class CellCursor {
  public long hash;
  public long wake;
  public byte[] bytes = new byte[0];
  public int offset;
  public int keyLength;

  /** -1 if there is no value. */
  public int valueLength;

  /** Moves to the next cell, if there is one. */
  public abstract boolean next() throws IOException;

  /** The length of key and value together. */
  public final int length() {
    return keyLength + Math.max(valueLength, 0);
  }

  /** Whether this marks a removal. */
  public final boolean isEmpty() {
    return valueLength < 0 && wake == Timer.NO_WAKE;
  }

  public final int compareTo(long otherHash, byte[] key, int keyOffset, int length) {
    return hash != otherHash
        ? Long.compareUnsigned(hash, otherHash)
        : Arrays.compareUnsigned(
            bytes, offset, offset + keyLength, key, keyOffset, keyOffset + length);
  }

  public final void pointAt(CellCursor other) {
    hash = other.hash;
    wake = other.wake;
    bytes = other.bytes;
    offset = other.offset;
    keyLength = other.keyLength;
    valueLength = other.valueLength;
  }

  public final StoredCell copy() {
    byte[] copied = Arrays.copyOfRange(bytes, offset, offset + length());
    return new StoredCell(hash, copied, keyLength, valueLength, wake);
  }
}
