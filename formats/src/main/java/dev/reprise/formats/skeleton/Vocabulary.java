package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.LittleEndian.lowBytes;
import static dev.reprise.data.bytes.Unchecked.getLong;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Strings that recur in a source's lines, each of which is packed as its number. */
final class Vocabulary {
  private static final long MIX = 0x9E3779B97F4A7C15L;

  /** A word is known by its length and by four longs, which have all of one that is no longer. */
  private static final int KNOWN_BYTES = 32;

  private static final int STRIDE = 5;

  private final byte[][] words;
  private final long[] known;

  /** Each word's number plus one, by its hash. */
  private final char[] table;

  Vocabulary(List<String> texts) {
    words =
        texts.stream().map(it -> it.getBytes(StandardCharsets.ISO_8859_1)).toArray(byte[][]::new);
    known = new long[STRIDE * words.length];
    table = new char[Integer.highestOneBit(words.length + 1) * 16];
    for (int number = 0; number < words.length; number++) {
      int length = words[number].length;
      byte[] padded = Arrays.copyOf(words[number], length + 8);
      int at = STRIDE * number;
      known[at] = length;
      for (int part = 0; part < 4; part++) {
        known[at + 1 + part] = part(padded, 0, length, part);
      }
      int slot =
          home(known[at + 1], known[at + 2], known[at + 3], known[at + 4], padded, 0, length);
      while (table[slot] != 0) {
        slot = (slot + 1) & (table.length - 1);
      }
      table[slot] = (char) (number + 1);
    }
  }

  int size() {
    return words.length;
  }

  byte[] bytesOf(int number) {
    return words[number];
  }

  /** The number of the word in these bytes, or -1. The array goes on for eight bytes after them. */
  int find(byte[] line, int from, int length) {
    long a = part(line, from, length, 0);
    long b = part(line, from, length, 1);
    long c = part(line, from, length, 2);
    long d = part(line, from, length, 3);
    for (int slot = home(a, b, c, d, line, from, length);
        ;
        slot = (slot + 1) & (table.length - 1)) {
      int number = table[slot] - 1;
      if (number < 0) {
        return number;
      }
      int at = STRIDE * number;
      long difference =
          (known[at] ^ length)
              | (known[at + 1] ^ a)
              | (known[at + 2] ^ b)
              | (known[at + 3] ^ c)
              | (known[at + 4] ^ d);
      if (difference == 0
          && (length <= KNOWN_BYTES
              || Arrays.equals(words[number], 0, length, line, from, from + length))) {
        return number;
      }
    }
  }

  /** The parts overlap in a short word, so that no length takes a branch. */
  private static long part(byte[] line, int from, int length, int part) {
    int last = Math.max(0, length - 8);
    return lowBytes(
        getLong(line, (long) from + (part == 3 ? last : Math.min(8 * part, last))), length);
  }

  private int home(long a, long b, long c, long d, byte[] line, int from, int length) {
    long hash = a + Long.rotateLeft(b, 13) + Long.rotateLeft(c, 27) + Long.rotateLeft(d, 43);
    for (long at = KNOWN_BYTES - 8; at < length - 8; at += 8) {
      hash = Long.rotateLeft(hash, 5) + getLong(line, from + at);
    }
    return (int) (((hash ^ hash >>> 29) * MIX) >>> 40) & (table.length - 1);
  }
}
