package dev.reprise.data.bytes;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;

/**
 * Puts numbers into an array, seven bits a byte, lowest first. Each put method may overwrite {@link
 * #MAX_BYTES}, which the caller must have made room for, and returns the offset after the number.
 * The others take a number from the word that it starts.
 */
public final class Varints {
  public static final int MAX_BYTES = 10;

  private Varints() {}

  /** Puts an unsigned number. It is fastest below 128, as lengths and counts mostly are. */
  public static int put(long value, byte[] to, int at) {
    if ((value & ~0x7FL) != 0) {
      return putWord(value, to, at);
    }
    Unchecked.putByte(to, at, (int) value);
    return at + 1;
  }

  /** Puts a signed number as Avro does, with no branch on its size for the CPU to mispredict. */
  public static int putZigzag(long value, byte[] to, int at) {
    return putWord(zigzag(value), to, at);
  }

  /** The bytes of an unsigned number below 2^56, as a word whose other bytes are zero. */
  public static long word(long value) {
    long bits = Long.expand(value, ~HIGH_BITS);
    return bits | (HIGH_BITS & (-1L >>> Long.numberOfLeadingZeros(bits | 1)));
  }

  /** Puts an unsigned number, with no branch on its size. */
  public static int putWord(long value, byte[] to, int at) {
    long bits = Long.expand(value, ~HIGH_BITS);
    if (value >>> 56 != 0) {
      return putNineOrTen(bits, (int) (value >>> 56), to, at);
    }
    int unused = Long.numberOfLeadingZeros(bits | 1);
    Unchecked.putLong(to, at, bits | (HIGH_BITS & (-1L >>> unused)));
    return at + 8 - (unused >>> 3);
  }

  public static boolean endsIn(long word) {
    return (~word & HIGH_BITS) != 0;
  }

  public static int width(long word) {
    return (Long.numberOfTrailingZeros(~word & HIGH_BITS) >>> 3) + 1;
  }

  public static long take(long word) {
    long stops = ~word & HIGH_BITS;
    return Long.compress(word & (stops ^ (stops - 1)), ~HIGH_BITS);
  }

  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long unzigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  private static int putNineOrTen(long firstEight, int top, byte[] to, int at) {
    LittleEndian.putLong(to, at, firstEight | HIGH_BITS);
    to[at + 8] = (byte) top;
    to[at + 9] = 1;
    return at + 9 + (top >>> 7);
  }
}
