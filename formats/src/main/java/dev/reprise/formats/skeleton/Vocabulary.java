package dev.reprise.formats.skeleton;

import static dev.reprise.data.bytes.Unchecked.getInt;
import static dev.reprise.data.bytes.Unchecked.getLong;

import dev.reprise.data.bytes.LittleEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Strings that recur in a source's lines, each of which is packed as its number. It is a record so
 * that its fields are constants in a parser's code.
 *
 * @param entries for each word, after one for none: its first 32 bytes or zeros | its length: i64
 * @param slots by a word's hash: where its entry starts, plus 1 if some word had to pass it by: i32
 * @param shift leaves as many bits of a hash as choose a slot
 */
@SuppressWarnings("ArrayRecordComponent")
record Vocabulary(List<byte[]> words, byte[] entries, byte[] slots, int shift) {
  static final int KNOWN_BYTES = 32;

  private static final long MIX = 0x9E3779B97F4A7C15L;
  private static final int ENTRY_BYTES = 64;
  private static final int PASSED = 1;

  /** Read at 32 - n, this keeps the first n of 32 bytes. */
  private static final byte[] KEEP = new byte[2 * KNOWN_BYTES];

  static {
    Arrays.fill(KEEP, 0, KNOWN_BYTES, (byte) -1);
  }

  static Vocabulary of(List<String> texts) {
    int slots = Integer.highestOneBit(texts.size() + 1) * 16;
    var made =
        new Vocabulary(
            texts.stream().map(it -> it.getBytes(StandardCharsets.ISO_8859_1)).toList(),
            new byte[ENTRY_BYTES * (1 + texts.size())],
            new byte[Integer.BYTES * slots],
            Long.numberOfLeadingZeros(slots - 1L));
    LittleEndian.putInt(made.entries, KNOWN_BYTES, -1);
    for (int number = 0; number < texts.size(); number++) {
      made.enter(made.bytesOf(number), ENTRY_BYTES * (1 + number));
    }
    return made;
  }

  private void enter(byte[] word, int entry) {
    byte[] padded = Arrays.copyOf(word, word.length + KNOWN_BYTES);
    System.arraycopy(padded, 0, entries, entry, KNOWN_BYTES);
    LittleEndian.putInt(entries, entry + KNOWN_BYTES, word.length);
    long hash =
        hash(getLong(padded, 0), getLong(padded, 8), getLong(padded, 16), getLong(padded, 24));
    int slot = (int) home(hash + hashOfRest(padded, 0, word.length));
    for (; getInt(slots, slot) != 0; slot = (int) next(slot)) {
      slots[slot] |= PASSED;
    }
    LittleEndian.putInt(slots, slot, entry);
  }

  int size() {
    return words.size();
  }

  byte[] bytesOf(int number) {
    return words.get(number);
  }

  /**
   * The number of the word in these bytes, or -1. The array goes on for 32 bytes after them.
   *
   * @param longest that of any word that is sought; as a constant, it leaves a few instructions
   */
  int find(byte[] line, int from, int length, int longest) {
    if (length > longest) {
      return -1;
    }
    boolean more = longest > KNOWN_BYTES && length > KNOWN_BYTES;
    long keep = more ? 0 : KNOWN_BYTES - length;
    long a = getLong(line, from) & getLong(KEEP, keep);
    long b = longest <= 8 ? 0 : getLong(line, from + 8L) & getLong(KEEP, keep + 8);
    long c = longest <= 16 ? 0 : getLong(line, from + 16L) & getLong(KEEP, keep + 16);
    long d = longest <= 24 ? 0 : getLong(line, from + 24L) & getLong(KEEP, keep + 24);
    long hash = hash(a, b, c, d) + (more ? hashOfRest(line, from, length) : 0);
    for (long slot = home(hash); ; slot = next(slot)) {
      int held = getInt(slots, slot);
      long entry = held & ~PASSED;
      long difference =
          (getInt(entries, entry + KNOWN_BYTES) ^ length)
              | (getLong(entries, entry) ^ a)
              | (longest <= 8 ? 0 : getLong(entries, entry + 8) ^ b)
              | (longest <= 16 ? 0 : getLong(entries, entry + 16) ^ c)
              | (longest <= 24 ? 0 : getLong(entries, entry + 24) ^ d);
      int number = Integer.divideUnsigned(held, ENTRY_BYTES) - 1;
      if (difference == 0
          && (!more || Arrays.equals(bytesOf(number), 0, length, line, from, from + length))) {
        return number;
      } else if ((held & PASSED) == 0) {
        return -1;
      }
    }
  }

  private static long hash(long a, long b, long c, long d) {
    return a + Long.rotateLeft(b, 13) + Long.rotateLeft(c, 27) + Long.rotateLeft(d, 43);
  }

  private static long hashOfRest(byte[] line, int from, int length) {
    long hash = 0;
    for (long end = length; end > KNOWN_BYTES; end -= 8) {
      hash = Long.rotateLeft(hash, 5) + getLong(line, from + end - 8);
    }
    return hash;
  }

  private long home(long hash) {
    return (((hash ^ hash >>> 29) * MIX) >>> shift) * Integer.BYTES;
  }

  private long next(long slot) {
    return (slot + Integer.BYTES) & (slots.length - 1);
  }
}
