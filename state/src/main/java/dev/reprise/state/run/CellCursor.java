package dev.reprise.state.run;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cells in order of unsigned hash and then unsigned key. The fields hold the current cell until the
 * next move. Its key is at {@link #offset} of {@link #bytes}, and its value follows directly once
 * the cell is {@link #whole}.
 */
public abstract class CellCursor {
  public long hash;
  public long wake;
  public byte[] bytes = new byte[0];
  public int offset;
  public int keyLength;

  /** -1 if there is no value. */
  public int valueLength;

  /** Reads a cell again. */
  interface Source {
    CellCursor read() throws IOException;
  }

  /** Where the cell is to be had, if its value is so large that only its key is in the array. */
  @Nullable Source elsewhere;

  /** The current cell with its value, which a cursor over runs may have left in its run. */
  public final CellCursor whole() throws IOException {
    return elsewhere == null ? this : elsewhere.read();
  }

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
    elsewhere = other.elsewhere;
    wake = other.wake;
    bytes = other.bytes;
    offset = other.offset;
    keyLength = other.keyLength;
    valueLength = other.valueLength;
  }

  /** Copies a cell that is {@link #whole}. */
  public final StoredCell copy() {
    byte[] copied = Arrays.copyOfRange(bytes, offset, offset + length());
    return new StoredCell(hash, copied, keyLength, valueLength, wake);
  }
}
