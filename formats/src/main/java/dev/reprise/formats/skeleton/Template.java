package dev.reprise.formats.skeleton;

import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Text of a fixed length in which some bytes are marks, each of which stands for a digit. It is
 * taken a word at a time. All its marks are of one kind.
 *
 * <p>Here and in the learner, a string holds bytes, one to a character.
 */
final class Template {
  final int length;

  /** Its text, with enough after it to be copied by the word. */
  final byte[] bytes;

  /** For each word, its fixed bytes, a mask of those, and a mask of its marks. */
  final long[] fixed;

  final long[] fixedMask;
  final long[] marks;

  /** The words that have marks. */
  final int[] marked;

  /** As {@link Digits#hex} takes it; 0 for digits. */
  final int letters;

  /** The bytes that the marks' nibbles take. */
  final int packedBytes;

  Template(String text) {
    length = text.length();
    int words = Math.ceilDiv(length, 8);
    bytes = Arrays.copyOf(text.getBytes(StandardCharsets.ISO_8859_1), Math.max(32, 8 * words));
    fixed = new long[words];
    fixedMask = new long[words];
    marks = new long[words];
    for (int i = 0; i < length; i++) {
      (isMark(text.charAt(i)) ? marks : fixedMask)[i / 8] |= 0xFFL << (8 * (i % 8));
    }
    for (int word = 0; word < words; word++) {
      fixed[word] = LittleEndian.getLong(bytes, 8 * word) & fixedMask[word];
    }
    marked = IntStream.range(0, words).filter(word -> marks[word] != 0).toArray();
    letters =
        text.indexOf(PackedLines.LOWER_HEX) >= 0
            ? Digits.LOWER_CASE
            : text.indexOf(PackedLines.UPPER_HEX) >= 0 ? Digits.UPPER_CASE : 0;
    packedBytes = Math.ceilDiv(markCount(text), 2);
  }

  static boolean isMark(int c) {
    return c <= PackedLines.UPPER_HEX;
  }

  static int markCount(CharSequence text) {
    int count = 0;
    for (int i = 0; i < text.length(); i++) {
      count += isMark(text.charAt(i)) ? 1 : 0;
    }
    return count;
  }

  static Template ofUuid(char mark) {
    return new Template("########-####-####-####-############".replace('#', mark));
  }
}
