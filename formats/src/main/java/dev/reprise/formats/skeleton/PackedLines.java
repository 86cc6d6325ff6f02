package dev.reprise.formats.skeleton;

/**
 * The stored form of some lines. It says nothing of JSON or of types: a line is a series of
 * <em>pieces</em>, each of which is fixed text with holes, and of the values in those holes.
 *
 * <pre>
 * head       = the lines' length | definition... | 0
 * definition = 2 * piece + 1, or 2 * word + 2 | length | a piece's holes, or a word's text
 * rows       = (code | what it takes)...
 *
 * code       takes                                    stands for
 * VERBATIM   length, bytes                            those bytes
 *            or 0, a record                           see {@link dev.reprise.formats.fields}
 * FORGET                                              nothing; every slot becomes 0
 * MESSAGE    offset: d, timestamp: d, field...        the start of a message's line, or all of it
 * a piece    a value for each hole                    the piece, filled in
 *
 * field      = 8 * length + 4 if it ends the line + its kind | bytes
 *              kinds: null, text, binary, or text that is in the pieces that follow
 *              A null that has a length is text that comes again, as a key often does in its
 *              value. In place of its bytes is how far beyond its end they start.
 *              The last kind can't end a line. If it does, its length is the kind of a value, and
 *              such a record follows. With FOLLOWED, so do the fields of a message that has the
 *              next offset and the same timestamp.
 *
 * hole       is defined by     and its value is
 * TEMPLATE   length, text      a nibble for each of the text's marks, low nibble first
 * UNSIGNED                     a varint
 * SIGNED                       a zigzag varint
 * DELTA      slot              d
 * DECIMAL                      2 * scale + 1 if negative | the digits, as a varint
 * TEXT       alphabet          2 * word, or 4 * length + 1 | bytes,
 *                              or 4 * length + 3 | six bits a character; see {@link Alphabet}
 * FLAG                         1 for true, 0 for false
 * TIME       slot              fraction's digits + 16 * zone + 64 if a space stands for the T
 *                              | local seconds: d | fraction, if any | offset's minutes, if any
 *                              zones: none, Z, +, -
 * NESTED     a code, or 0      (piece | what it takes)..., up to one that has CLOSE; the first
 *                              piece is left out if the definition has its code
 * CLOSE                        nothing
 * </pre>
 *
 * Numbers are varints. A {@code d} is a zigzag varint, less the last value in its slot; slots start
 * each entry at 0. A definition holds until it is replaced or its log restarts, and is written only
 * once a line has used it.
 */
final class PackedLines {
  /** The most bytes of lines that one entry may stand for. */
  static final int MAX_BYTES = 32 << 20;

  static final int MAX_DEFINITIONS = 1 << 14;
  static final int SLOTS = 64;

  // Codes.
  static final int VERBATIM = 0;
  static final int FORGET = 1;
  static final int MESSAGE = 2;
  static final int FIRST_PIECE = 3;

  // A message's fields.
  static final int NULL_FIELD = 0;
  static final int TEXT_FIELD = 1;
  static final int BINARY_FIELD = 2;
  static final int OPEN_FIELD = 3;
  static final int LAST_FIELD = 4;
  static final byte FOLLOWED = 32;

  // Holes.
  static final int TEMPLATE = 0;
  static final int UNSIGNED = 1;
  static final int SIGNED = 2;
  static final int DELTA = 3;
  static final int DECIMAL = 4;
  static final int TEXT = 5;
  static final int FLAG = 6;
  static final int TIME = 7;
  static final int NESTED = 8;
  static final int CLOSE = 9;

  /** The most objects and arrays that are packed one inside another. */
  static final int MAX_DEPTH = 12;

  // A template's marks, which JSON has no use for. A digit is any byte from 0x30 to 0x3F.
  static final char DIGIT = 0;
  static final char LOWER_HEX = 1;
  static final char UPPER_HEX = 2;

  // A time's first byte.
  static final int FRACTION_DIGITS = 15;
  static final int ZONE = 3 << 4;
  static final int UTC = 1 << 4;
  static final int EAST = 2 << 4;
  static final int WEST = 3 << 4;
  static final int SPACED = 1 << 6;

  private PackedLines() {}
}
