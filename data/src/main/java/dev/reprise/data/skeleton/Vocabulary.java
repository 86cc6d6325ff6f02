package dev.reprise.data.skeleton;

import static dev.reprise.data.bytes.LittleEndian.lowBytes;
import static dev.reprise.data.bytes.Unchecked.getLong;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Strings that recur in a source's lines, each of which is packed as its number. */
final class Vocabulary {
  private static final long MIX = 0x9E3779B97F4A7C15L;

  /** {@code head} and {@code tail} are the word's first and last eight bytes, or fewer. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Word(long head, long tail, int length, byte[] bytes, int number) {}

  private final List<String> words;
  private final Word[] table;

  Vocabulary(List<String> words) {
    this.words = List.copyOf(words);
    table = new Word[Integer.highestOneBit(words.size() + 1) * 16];
    for (int number = 0; number < words.size(); number++) {
      int length = words.get(number).length();
      byte[] bytes = Arrays.copyOf(bytesOf(number), length + 8);
      var word = new Word(head(bytes, 0, length), tail(bytes, 0, length), length, bytes, number);
      int slot = home(word.head, word.tail, bytes, 0, length);
      while (table[slot] != null) {
        slot = (slot + 1) & (table.length - 1);
      }
      table[slot] = word;
    }
  }

  int size() {
    return words.size();
  }

  byte[] bytesOf(int number) {
    return words.get(number).getBytes(StandardCharsets.ISO_8859_1);
  }

  /** The number of the word in these bytes, or -1. The array goes on for eight bytes after them. */
  int find(byte[] line, int from, int length) {
    long head = head(line, from, length);
    long tail = tail(line, from, length);
    for (int slot = home(head, tail, line, from, length);
        table[slot] != null;
        slot = (slot + 1) & (table.length - 1)) {
      Word word = table[slot];
      if (((word.head ^ head) | (word.tail ^ tail) | (word.length ^ length)) == 0
          && (length <= 16 || Arrays.equals(word.bytes, 0, length, line, from, from + length))) {
        return word.number;
      }
    }
    return -1;
  }

  private int home(long head, long tail, byte[] line, int from, int length) {
    long hash = head + 31 * tail;
    for (long at = 8; at < length - 8; at += 8) {
      hash = Long.rotateLeft(hash, 5) + getLong(line, from + at);
    }
    return (int) (((hash ^ hash >>> 29) * MIX) >>> 40) & (table.length - 1);
  }

  private static long head(byte[] line, int from, int length) {
    return lowBytes(getLong(line, from), length);
  }

  private static long tail(byte[] line, int from, int length) {
    return head(line, from + Math.max(0, length - 8), length);
  }
}
