package dev.reprise.data.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Fixed-width numbers at any offset of an array. */
public final class LittleEndian {
  /** The top bit of each of a word's eight bytes. */
  public static final long HIGH_BITS = 0x8080808080808080L;

  /** Multiplying a byte by this repeats it through a word. */
  public static final long ONES = 0x0101010101010101L;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  /** Keeps a word's first {@code count} bytes, or all eight. */
  public static long lowBytes(long word, int count) {
    int half = Math.min(count, 8) * 4; // In two steps, since a shift by 64 does nothing.
    return word & ~(-1L << half << half);
  }

  /** The index of the first byte that is not zero in two words, or 16. It takes no branch. */
  public static int firstMarked(long first, long second) {
    int bits = Long.numberOfTrailingZeros(first);
    return (bits + (Long.numberOfTrailingZeros(second) & -(bits >>> 6))) >>> 3;
  }

  public static int getInt(byte[] array, int offset) {
    return (int) INT.get(array, offset);
  }

  public static long getLong(byte[] array, int offset) {
    return (long) LONG.get(array, offset);
  }

  /** Up to eight bytes, as a word whose other bytes are zero. */
  public static long getPartialLong(byte[] array, int offset, int count) {
    return offset <= array.length - 8
        ? lowBytes(getLong(array, offset), count)
        : lowBytes(getLong(Arrays.copyOfRange(array, offset, offset + 8), 0), count);
  }

  public static void putInt(byte[] array, int offset, int value) {
    INT.set(array, offset, value);
  }

  public static void putLong(byte[] array, int offset, long value) {
    LONG.set(array, offset, value);
  }
}
