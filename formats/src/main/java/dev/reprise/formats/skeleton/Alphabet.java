package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.LittleEndian.ONES;

/**
 * The characters of a field whose text takes six bits each, as most ids and codes can. Both narrow
 * alphabets have the digits and most punctuation. Logs hold the ordinal.
 */
enum Alphabet {
  /** No narrow one suits the field. */
  ANY(0),

  /** From 0x20 to 0x3F, and from 0x60 to 0x7F. Bit 5 is left out, and is always set. */
  LOWER(0),

  /** From 0x20 to 0x5F. Bit 5 is left out, and is set unless bit 6 is. */
  UPPER(0x20 * ONES);

  /** The bits of each byte that are kept. */
  static final long KEPT = 0x5F * ONES;

  static final long LEFT_OUT = 0x20 * ONES;

  private final long clearedInLetters;

  Alphabet(long clearedInLetters) {
    this.clearedInLetters = clearedInLetters;
  }

  /** Eight characters, from the bits of them that are kept. */
  long restore(long kept) {
    return (kept | 0x20 * ONES) ^ (kept >>> 1 & clearedInLetters);
  }

  /** Has the bit that is {@link #LEFT_OUT} set in each ASCII character that the alphabet has. */
  long fitting(long word) {
    return word ^ (word >>> 1 & clearedInLetters);
  }

  boolean has(int c) {
    return (restore(c & KEPT) & 0xFF) == c;
  }
}
