package dev.reprise.data.codec;

import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;

/**
 * The bytes of {@link Scalars}, read and written only as words at multiples of eight. A value of
 * state is copied in such words just before it is decoded, and hashed and copied just after it is
 * encoded. A load that spans two fresh stores would wait for all stores to reach the cache.
 */
final class AlignedScalars {
  private AlignedScalars() {}

  /** The word at any offset, of an array that goes on for 16 bytes from there. */
  static long word(byte[] array, long at) {
    long first = at & -8;
    int shift = 8 * (int) at;
    return Unchecked.getLong(array, first) >>> shift
        | Unchecked.getLong(array, first + 8) << 1 << ~shift;
  }

  /** Puts a word whose bytes beyond the first {@code count} are zero. */
  private static int put(long word, int count, byte[] to, int at) {
    long first = at & -8L;
    int shift = 8 * at;
    Unchecked.putLong(
        to, first, (Unchecked.getLong(to, first) & ((1L << shift) - 1)) | word << shift);
    Unchecked.putLong(to, first + 8, word >>> 1 >>> ~shift);
    return at + count;
  }

  static int putBoolean(boolean value, byte[] to, int at) {
    return put(value ? 1 : 0, 1, to, at);
  }

  static int putInt(int value, byte[] to, int at) {
    return putLong(value, to, at);
  }

  static int putLong(long value, byte[] to, int at) {
    long zigzag = (value << 1) ^ (value >> 63);
    if (zigzag >>> 56 != 0) {
      return Scalars.putLong(value, to, at);
    }
    long word = Varints.word(zigzag);
    return put(word, 8 - (Long.numberOfLeadingZeros(word | 1) >>> 3), to, at);
  }

  static int putFloat(float value, byte[] to, int at) {
    return put(Integer.toUnsignedLong(Float.floatToIntBits(value)), 4, to, at);
  }

  static int putDouble(double value, byte[] to, int at) {
    return put(Double.doubleToLongBits(value), 8, to, at);
  }

  static int putString(String value, byte[] to, int at) {
    byte[] bytes = Ascii.fewBytes(value, 7);
    long word = bytes == null ? -1 : Ascii.firstWord(bytes);
    return bytes != null && Ascii.isAscii(word)
        ? put(word << 8 | 2L * bytes.length, bytes.length + 1, to, at)
        : Scalars.putString(value, to, at);
  }

  static void writeString(String value, ByteWriter out) {
    Scalars.writeString(value, out);
  }
}
