package dev.reprise.formats.skeleton;

import dev.reprise.data.json.MemberNames;
import java.util.List;

/** What varies in a value: how it is matched, and how it is packed. */
sealed interface Hole {
  /** The value is all in its template. */
  record None() implements Hole {}

  record Flag() implements Hole {}

  record Whole(Coding coding, int slot) implements Hole {}

  enum Coding {
    /** Mostly a single digit. */
    SMALL,
    UNSIGNED,
    SIGNED,
    DELTA
  }

  record Fraction() implements Hole {}

  record Time(int slot) implements Hole {}

  record Uuid(Template template) implements Hole {}

  record Hex(Template template) implements Hole {}

  /** An enum's constant, whose names are the words from {@code firstWord} on. */
  record Constant(MemberNames names, int firstWord) implements Hole {}

  /**
   * The rest of a string. It is sought among the words up to a length, which is -1 if none recur.
   */
  record Text(int longestWord, Alphabet alphabet) implements Hole {}

  /** Any JSON at all, which is packed as it is. */
  record Any() implements Hole {}

  /** An object or an array, in any of these forms. */
  record Nested(List<Form> forms) implements Hole {}
}
