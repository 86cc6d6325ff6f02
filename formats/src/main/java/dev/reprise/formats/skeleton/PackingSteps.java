package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Unchecked.getLong;
import static dev.reprise.data.bytes.Unchecked.putByte;
import static dev.reprise.data.bytes.Unchecked.putLong;

import dev.reprise.data.bytes.Varints;

/**
 * The small steps of packing, which generated code calls by name. Most take an offset in the rows,
 * and return the next. See {@link LineCursor}.
 */
final class PackingSteps {
  private PackingSteps() {}

  /** The number that defines a piece, and under which it is noted as used. */
  static int numberOfPiece(int piece) {
    return 2 * piece + 1;
  }

  static int numberOfWord(int word) {
    return 2 * word + 2;
  }

  /** Starts a piece, or returns {@link MatchingSteps#NO} if the rows have no room for one. */
  static int piece(LineCursor cursor, int at, int piece, boolean implied) {
    if (at > cursor.limit) {
      return MatchingSteps.NO;
    }
    return implied ? at : Varints.put(PackedLines.FIRST_PIECE + piece, cursor.rows, at);
  }

  static void use(LineCursor cursor, int piece) {
    putByte(cursor.used, numberOfPiece(piece), 1);
  }

  /** Adds the nibbles under a mask to those that have been gathered. */
  static long gather(long gathered, byte[] line, int at, int offset, long mask, int shift) {
    return gathered | Long.compress(getLong(line, (long) at + offset), mask) << shift;
  }

  static int gathered(long nibbles, LineCursor cursor, int at, int bytes) {
    putLong(cursor.rows, at, nibbles);
    return at + bytes;
  }

  static int varint(long value, byte[] rows, int at) {
    return Varints.putWord(value, rows, at);
  }

  static int unsigned(LineCursor cursor, int at) {
    return varint(cursor.number, cursor.rows, at);
  }

  /** As {@link #unsigned}, for a number that is mostly below 128. */
  static int small(LineCursor cursor, int at) {
    return Varints.put(cursor.number, cursor.rows, at);
  }

  static int signed(LineCursor cursor, int at) {
    return Varints.putZigzag(cursor.number, cursor.rows, at);
  }

  static int delta(LineCursor cursor, int at, int slot) {
    return Varints.putZigzag(cursor.number - cursor.slots[slot], cursor.rows, at);
  }

  /** Follows a delta or a time, once it is sure to stay in the rows. */
  static void remember(LineCursor cursor, int slot) {
    cursor.slots[slot] = cursor.number;
  }

  static int uuid(LineCursor cursor, int at) {
    putLong(cursor.rows, at, cursor.number);
    putLong(cursor.rows, at + 8L, cursor.more);
    return at + 16;
  }

  /** An enum's constants are words in a row. */
  static int constant(LineCursor cursor, int at, int firstWord) {
    return word(cursor, at, firstWord + (int) cursor.number);
  }

  /** As {@link LineCursor#packText}, for a string that may be one of the words. */
  static int wordOrText(
      LineCursor cursor,
      int at,
      byte[] line,
      int from,
      int to,
      Alphabet alphabet,
      Vocabulary words,
      int longest) {
    int word = words.find(line, from, to - from, longest);
    return word < 0 ? cursor.packText(at, line, from, to, alphabet) : word(cursor, at, word);
  }

  static int word(LineCursor cursor, int at, int word) {
    putByte(cursor.used, numberOfWord(word), 1);
    return Varints.put(2L * word, cursor.rows, at);
  }
}
