package dev.reprise.data.json;

import dev.reprise.data.codec.Shape;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Finds a record's field by a name that differs from its own only in case, or in the separators
 * between its words: {@code FIRST_NAME}, {@code FirstName} and {@code first-name} are all {@code
 * firstName}. A separator at either end counts, since {@code _id} is seldom {@code id}. A field
 * with a chosen name has no other spellings.
 */
public final class FieldSpelling {
  /** No field is spelt so. */
  public static final int NONE = -1;

  static final FieldSpelling EXACT = new FieldSpelling();

  private final Map<String, Integer> fields = new HashMap<>();

  /** A bit for the {@link #sketch} of each field, which rules out most other names. */
  private final long[] sketches = new long[16];

  private FieldSpelling() {}

  public FieldSpelling(Shape record) {
    for (int i = 0; i < record.memberCount(); i++) {
      Shape.Member field = record.member(i);
      if (!field.jsonNameIsChosen()) {
        String plain = plain(field.name());
        fields.merge(plain, i, (_, _) -> NONE); // Two fields that are spelt alike stay exact.
        int sketch = plain.chars().reduce(0, FieldSpelling::sketch);
        sketches[sketch >>> 6] |= 1L << sketch;
      }
    }
  }

  /** The index of the field, or {@link #NONE}. */
  public int find(String name) {
    return fields.getOrDefault(plain(name), NONE);
  }

  /** False if the name in these bytes, which has no escapes and is ASCII, is surely no field's. */
  boolean mayFind(byte[] array, int from, int to) {
    int sketch = 0;
    for (int at = from; at < to; at++) {
      sketch = sketch(sketch, array[at]);
    }
    return (sketches[sketch >>> 6] & 1L << sketch) != 0;
  }

  private static int sketch(int before, int next) {
    return next >= '0' && next != '_' ? (before * 31 + (next | 0x20)) & 1023 : before;
  }

  /** The name in lower case, without the separators between its words. */
  public static String plain(String name) {
    int from = 0;
    int to = name.length();
    while (from < to && isSeparator(name.charAt(from))) {
      from++;
    }
    while (from < to && isSeparator(name.charAt(to - 1))) {
      to--;
    }
    var plain = new StringBuilder(name.length());
    for (int i = 0; i < name.length(); i++) {
      if (i < from || i >= to || !isSeparator(name.charAt(i))) {
        plain.append(name.charAt(i));
      }
    }
    return plain.toString().toLowerCase(Locale.ROOT);
  }

  private static boolean isSeparator(char c) {
    return c == '_' || c == '-' || c == ' ';
  }
}
