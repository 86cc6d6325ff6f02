package dev.reprise.formats.fields;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The patterns of the fields that have had one place in their records. */
final class FieldPlace {
  static final int COUNT = 256;

  /** A longer field is taken as several. */
  static final int MAX_FIELD_BYTES = 63;

  // The parts of a field's key.
  static final int LENGTH = MAX_FIELD_BYTES;
  static final int TEXT = 64;
  static final int LAST = 128;

  final @Nullable FieldPattern[] byKey = new FieldPattern[2 * LAST];
  final List<FieldPattern> inOrder = new ArrayList<>();
  int numberBits;

  static boolean isText(int key) {
    return (key & TEXT) != 0;
  }

  /**
   * The place after a field. It counts texts first, so that a double, or a number that only some
   * records have, shifts nothing beyond the next text.
   */
  static int after(int place, int key) {
    return ((place | ((key & TEXT) / TEXT * 7)) + 1) & (COUNT - 1);
  }

  static FieldPlace of(@Nullable FieldPlace[] places, int index) {
    FieldPlace place = places[index];
    if (place == null) {
      place = new FieldPlace();
      places[index] = place;
    }
    return place;
  }

  /** Makes a field fit its pattern from now on. Its array goes on for a word after it. */
  void learn(int key, byte[] field, int from) {
    FieldPattern pattern = byKey[key];
    if (pattern != null) {
      pattern.widen(field, from);
      return;
    }
    int to = from + (key & LENGTH);
    inOrder.add(
        new FieldPattern(inOrder.size() + 1, key, isMostlyHex(field, from, to), field, from, to));
    byKey[key] = inOrder.getLast();
    numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(inOrder.size());
  }

  private static boolean isMostlyHex(byte[] field, int from, int to) {
    int digits = 0;
    for (int at = from; at < to; at++) {
      digits += HexFormat.isHexDigit(field[at]) ? 1 : 0;
    }
    return digits >= 6 && 3 * digits > 2 * (to - from);
  }
}
