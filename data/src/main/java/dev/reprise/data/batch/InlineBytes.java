package dev.reprise.data.batch;

import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.Varints;
import dev.reprise.data.record.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Builds a few canonical bytes in two words, which the JIT keeps in registers. A row holds a piece
 * in one of two forms:
 *
 * <pre>
 * inline     bytes 0 to 7                         | bytes 8 to 14, zeros, and the length on top
 * elsewhere  offset in the high half, and length  | -1
 * </pre>
 */
public final class InlineBytes {
  static final long ELSEWHERE = -1;
  static final int MAX_INLINE = 15;

  /** The byte before a nullable value that is there. */
  private static final long PRESENT = 2;

  long low;
  private long high;
  private int length;

  static long place(int offset, int length) {
    return (long) offset << 32 | length;
  }

  static int offset(long place) {
    return (int) (place >>> 32);
  }

  static int length(long place) {
    return (int) place;
  }

  static int inlineLength(long secondWord) {
    return (int) (secondWord >>> 56);
  }

  /** The string that an inline piece holds. */
  static String string(long first, long second) {
    return Ascii.ofWords(first >>> 8 | second << 56, second >>> 8, (int) first >>> 1 & 0xF);
  }

  /** Whether all that was appended fits. If not, the piece holds rubbish. */
  public boolean isInline() {
    return length <= MAX_INLINE;
  }

  /** The {@link Keys#hash} of an inline piece. */
  public long hash() {
    return Keys.hash(low, high, length);
  }

  long secondWord() {
    return high | (long) length << 56;
  }

  void appendString(String text) {
    byte[] ascii = Ascii.fewBytes(text, MAX_INLINE - 1);
    if (ascii == null) {
      overflow();
      return;
    }
    long first = Ascii.firstWord(ascii);
    long second = Ascii.secondWord(ascii);
    append(first << 8 | 2L * ascii.length, second << 8 | first >>> 56, ascii.length + 1);
    length |= Ascii.isAscii(first | second) ? 0 : MAX_INLINE + 1;
  }

  void appendLong(long value) {
    long zigzag = (value << 1) ^ (value >> 63);
    if (zigzag >>> 56 != 0) {
      overflow();
      return;
    }
    long word = Varints.word(zigzag);
    append(word, 0, Varints.width(word));
  }

  void appendInt(int value) {
    appendLong(value);
  }

  void appendNullableLong(@Nullable Object value) {
    append(value == null ? 0 : PRESENT, 0, 1);
    if (value != null) {
      appendLong((Long) value);
    }
  }

  void appendNullableInteger(@Nullable Object value) {
    append(value == null ? 0 : PRESENT, 0, 1);
    if (value != null) {
      appendLong((Integer) value);
    }
  }

  void appendNullableString(@Nullable Object value) {
    append(value == null ? 0 : PRESENT, 0, 1);
    if (value != null) {
      appendString((String) value);
    }
  }

  void overflow() {
    length = MAX_INLINE + 1;
  }

  private void append(long first, long second, int bytes) {
    int shift = 8 * length;
    if (length == 0) {
      low = first;
      high = second;
    } else if (length < 8) {
      low |= first << shift;
      high = second << shift | first >>> -shift;
    } else {
      high |= first << shift;
    }
    length += bytes;
  }

  /** The first word of a string whose canonical bytes start this word, if it is inline. */
  static long firstOfCanonical(long word) {
    int bits = 8 + 4 * ((int) word & 0xFE);
    return bits >= Long.SIZE ? word : word & ~(-1L << bits);
  }

  /** The second word of such a string, given the word that follows if it has over seven bytes. */
  static long secondOfCanonical(long word, long next) {
    int length = ((int) word & 0xFF) >>> 1;
    long rest = length < 8 ? 0 : next & ~(-1L << (8 * (length - 7)));
    return length < MAX_INLINE && Ascii.isAscii(firstOfCanonical(word) | rest)
        ? rest | (length + 1L) << 56
        : ELSEWHERE;
  }

  /** The hash of an inline key. */
  static long hash(long first, long second) {
    return Keys.hash(first, second << 8 >>> 8, inlineLength(second));
  }
}
