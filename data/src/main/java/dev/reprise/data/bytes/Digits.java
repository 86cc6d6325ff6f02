package dev.reprise.data.bytes;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.data.bytes.LittleEndian.ONES;

/** Decimal and hexadecimal digits, eight to a word. A word's first digit is its lowest byte. */
public final class Digits {
  /** How far {@code a} and {@code A} are beyond the character after {@code 9}. */
  public static final int LOWER_CASE = 'a' - ':';

  public static final int UPPER_CASE = 'A' - ':';

  /** The low four bits of each byte. */
  public static final long NIBBLES = 0x0F * ONES;

  private Digits() {}

  /** Sets the top bit of the word's first byte that is no digit. Later bytes mean nothing. */
  public static long others(long word) {
    return ((word + 0x46 * ONES) | (word - '0' * ONES)) & HIGH_BITS;
  }

  /** The value of eight digits. It joins neighbours into pairs, then fours, then all eight. */
  public static long valueOf(long word) {
    long value = (((word & NIBBLES) * (10 << 8 | 1)) >>> 8) & 0x00FF00FF00FF00FFL;
    value = ((value * (100 << 16 | 1)) >>> 16) & 0x0000FFFF0000FFFFL;
    return (value * (10_000L << 32 | 1)) >>> 32;
  }

  /** Turns each hex digit into its value. Other bytes give rubbish, which {@link #hex} shows up. */
  public static long unhex(long word) {
    return ((word & NIBBLES) + 9 * ((word >>> 6) & ONES)) & NIBBLES;
  }

  /** Turns each byte below 16 into a hex digit, in {@link #LOWER_CASE} or {@link #UPPER_CASE}. */
  public static long hex(long values, int letters) {
    return values + '0' * ONES + letters * (((values + 6 * ONES) >>> 4) & ONES);
  }

  /**
   * Permutes each byte's values, so that a hex digit becomes its value, or in upper case 32 more.
   * Hex digits then differ in four or five bits, and not in six or seven. No byte is lost.
   */
  public static long foldHex(long word) {
    long values = unhex(word);
    return flipHighNibbles(word, values) | values;
  }

  /** Folds so many words in place, in a loop that the JIT turns into vector instructions. */
  public static void foldHex(byte[] array, int from, int words) {
    for (int i = 0; i < words; i++) {
      long at = from + (long) i * Long.BYTES;
      Unchecked.putLong(array, at, foldHex(Unchecked.getLong(array, at)));
    }
  }

  /** Undoes {@link #foldHex(byte[], int, int)}. */
  public static void unfoldHex(byte[] array, int from, int words) {
    for (int i = 0; i < words; i++) {
      long at = from + (long) i * Long.BYTES;
      Unchecked.putLong(array, at, unfoldHex(Unchecked.getLong(array, at)));
    }
  }

  /** Undoes {@link #foldHex(long)}. */
  public static long unfoldHex(long folded) {
    long values = folded & NIBBLES;
    long high = flipHighNibbles(folded, values);
    return high | ((values + 7 * ((high >>> 6) & ONES)) & NIBBLES);
  }

  /** The word's high nibbles, less those that these values have as digits in lower case. */
  private static long flipHighNibbles(long word, long values) {
    return (word & ~NIBBLES) ^ ('0' * ONES + 3 * ((values + 6 * ONES) & (0x10 * ONES)));
  }

  /** Reverses the order of a word's sixteen nibbles. */
  public static long reverseNibbles(long word) {
    long bytes = Long.reverseBytes(word);
    return (bytes & NIBBLES) << 4 | ((bytes >>> 4) & NIBBLES);
  }
}
