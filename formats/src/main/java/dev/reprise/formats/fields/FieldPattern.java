package dev.reprise.formats.fields;

import static dev.reprise.data.bytes.Digits.NIBBLES;
import static dev.reprise.data.bytes.LittleEndian.ONES;

import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import org.jspecify.annotations.Nullable;

/**
 * The bits that have varied among the fields of one place, length and kind. Each object has {@link
 * #STEP} bytes of them, whose bits fit a word beside the rest of a byte.
 */
final class FieldPattern {
  static final int STEP = 7;

  final int number;
  final int key;
  final @Nullable FieldPattern rest;

  /** Whether words are {@linkplain Digits#foldHex folded} before they are compared. */
  final boolean hex;

  long varying;
  int varyingBits;
  long constant;

  /** The values of the {@link #constant} bits. */
  long values;

  FieldPattern(int number, int key, boolean hex, byte[] first, int from, int to) {
    this.number = number;
    this.key = key;
    this.hex = hex;
    constant = LittleEndian.lowBytes(-1, Math.min(STEP, to - from));
    values = word(first, from) & constant;
    rest = to - from > STEP ? new FieldPattern(number, key, hex, first, from + STEP, to) : null;
  }

  long word(byte[] field, long at) {
    long word = Unchecked.getLong(field, at);
    return hex ? Digits.foldHex(word) : word;
  }

  /** Makes a field fit. A digit that has varied is expected to take every value. */
  void widen(byte[] field, int from) {
    long differing = (word(field, from) & constant) ^ values;
    if (FieldPlace.isText(key)) {
      differing |= ((((differing & NIBBLES) + NIBBLES) >>> 4) & ONES) * 0x0F;
    }
    varying |= differing;
    varyingBits = Long.bitCount(varying);
    constant &= ~differing;
    values &= ~differing;
    if (rest != null) {
      rest.widen(field, from + STEP);
    }
  }
}
