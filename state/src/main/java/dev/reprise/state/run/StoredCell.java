package dev.reprise.state.run;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A cell copied out of a run: its key and then its value, whose length is -1 if it has none. */
@SuppressWarnings("ArrayRecordComponent") // Compared only by order.
public record StoredCell(long hash, byte[] bytes, int keyLength, int valueLength, long wake)
    implements Comparable<StoredCell> {

  public static StoredCell of(long hash, byte[] key, byte @Nullable [] value, long wake) {
    if (value == null) {
      return new StoredCell(hash, key, key.length, -1, wake);
    }
    byte[] bytes = Arrays.copyOf(key, key.length + value.length);
    System.arraycopy(value, 0, bytes, key.length, value.length);
    return new StoredCell(hash, bytes, key.length, value.length, wake);
  }

  public byte[] key() {
    return Arrays.copyOf(bytes, keyLength);
  }

  public byte @Nullable [] value() {
    return valueLength < 0 ? null : Arrays.copyOfRange(bytes, keyLength, bytes.length);
  }

  public boolean isEmpty() {
    return valueLength < 0 && wake == Timer.NO_WAKE;
  }

  @Override
  public int compareTo(StoredCell other) {
    return hash != other.hash
        ? Long.compareUnsigned(hash, other.hash)
        : Arrays.compareUnsigned(bytes, 0, keyLength, other.bytes, 0, other.keyLength);
  }
}
