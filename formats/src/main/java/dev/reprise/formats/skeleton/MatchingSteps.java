package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Ascii.specialInJson;
import static dev.reprise.data.bytes.LittleEndian.lowBytes;
import static dev.reprise.data.bytes.Unchecked.getLong;

import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.json.JsonValues;
import dev.reprise.data.json.MemberNames;

/** The small steps of matching, which generated code calls by name. See {@link LineCursor}. */
final class MatchingSteps {
  /** The line has something else here. */
  static final int NO = -1;

  /** The most bytes that {@link #text} compares. */
  static final int MAX_TEXT = 24;

  static final long[] POWERS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000
  };

  static final long TRUE = 0x65757274L;
  static final long FALSE = 0x65736C6166L;

  private MatchingSteps() {}

  /** Whether the line has the first {@code length} bytes of these three words. */
  static boolean text(byte[] line, int at, int offset, long a, long b, long c, int length) {
    long from = (long) at + offset;
    long difference = lowBytes(getLong(line, from) ^ a, length);
    if (length > 8) {
      difference |= lowBytes(getLong(line, from + 8) ^ b, length - 8);
    }
    if (length > 16) {
      difference |= lowBytes(getLong(line, from + 16) ^ c, length - 16);
    }
    return difference == 0;
  }

  /** Whether the line has these bits of a word. */
  static boolean bits(byte[] line, int at, int offset, long expected, long mask) {
    return (getLong(line, (long) at + offset) & mask) == expected;
  }

  static int integer(LineCursor cursor, byte[] line, int at) {
    long word = getLong(line, at);
    long others = Digits.others(word);
    if ((word & 0xF0FF) == 0x3030 || (byte) others != 0) { // A leading zero, or no digit.
      return cursor.matchAnyInteger(line, at);
    }
    if (others != 0) {
      int count = Long.numberOfTrailingZeros(others) >>> 3;
      cursor.number = Digits.valueOf(word << (-8 * count));
      return at + count;
    }
    long rest = getLong(line, at + 8L);
    int count = Long.numberOfTrailingZeros(Digits.others(rest)) >>> 3;
    if (count == 8) {
      return cursor.matchAnyInteger(line, at);
    }
    cursor.number =
        Digits.valueOf(word) * POWERS[count] + Digits.valueOf(rest << 8 << (56 - 8 * count));
    return at + 8 + count;
  }

  /** As {@link #integer}, for one that is mostly a single digit. */
  static int digit(LineCursor cursor, byte[] line, int at) {
    long word = getLong(line, at);
    if ((short) Digits.others(word) != Short.MIN_VALUE) {
      return cursor.matchAnyInteger(line, at);
    }
    cursor.number = word & 0x0F;
    return at + 1;
  }

  static int flag(LineCursor cursor, byte[] line, int at) {
    long word = getLong(line, at);
    int odd = (int) (word >>> 4) & 1; // Set in a "t", and not in an "f".
    long expected = FALSE ^ ((FALSE ^ TRUE) & -odd);
    cursor.number = odd;
    return (word ^ expected) << (24 + 8 * odd) == 0 ? at + 5 - odd : NO;
  }

  /** One of an enum's constants, in plain ASCII. */
  static int constant(LineCursor cursor, byte[] line, int at, MemberNames constants) {
    int length =
        LittleEndian.firstMarked(
            specialInJson(getLong(line, at)), specialInJson(getLong(line, at + 8L)));
    int end = length < 16 ? at + length : JsonValues.plainEnd(line, at);
    int index = constants.find(line, at, end - at);
    cursor.number = index;
    return index < 0 ? NO : end;
  }
}
