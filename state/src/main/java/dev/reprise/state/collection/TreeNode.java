package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one node of a {@link PartTree}. Nodes are never changed; an edit makes a copy.
 *
 * <pre>
 * node  = height: u8 | entry*, by unsigned key
 * entry = key length: varint | key | rest length: varint | event time: zigzag | value
 * </pre>
 *
 * Above height 0, an entry's value is a child's part id as a varint. No entry under that child has
 * an earlier time, nor, unless it is the first child, a lower key.
 */
final class TreeNode {
  static final byte[] EMPTY = {0};

  final byte[] bytes;
  private int start = 1;
  private int previous;
  private int keyOffset;
  private int keyEnd;
  private int restOffset;
  private int end = 1;

  /** Stands before the first entry. */
  TreeNode(byte[] bytes) {
    this.bytes = bytes;
  }

  static boolean isEmpty(byte[] node) {
    return node.length == 1;
  }

  static byte[] entry(byte[] key, long time, byte[] value) {
    long zigzag = (time << 1) ^ (time >> 63);
    int rest = width(zigzag) + value.length;
    var entry = new ByteWriter(key.length + rest + 3 * Varints.MAX_BYTES);
    entry.writeVarint(key.length);
    entry.write(key);
    entry.writeVarint(rest);
    entry.writeVarint(zigzag);
    entry.write(value);
    return entry.toArray();
  }

  /** The bytes of an unsigned number. */
  static int width(long number) {
    return (70 - Long.numberOfLeadingZeros(number | 1)) / 7;
  }

  static byte[] link(byte[] key, long time, long child) {
    var id = new ByteWriter(16);
    id.writeVarint(child);
    return entry(key, time, id.toArray());
  }

  static int count(byte[] node) {
    int count = 0;
    for (var at = new TreeNode(node); at.next(); ) {
      count++;
    }
    return count;
  }

  static long earliestTime(byte[] node) {
    long earliest = Long.MAX_VALUE;
    for (var at = new TreeNode(node); at.next(); ) {
      earliest = Math.min(earliest, at.time());
    }
    return earliest;
  }

  int height() {
    return bytes[0];
  }

  /** Moves on. Past the last entry, it stands on an empty place at the node's end. */
  boolean next() {
    start = end;
    if (start == bytes.length) {
      return false;
    }
    keyOffset = start + 1;
    keyEnd = keyOffset + bytes[start];
    restOffset = keyEnd + 1;
    // Nearly every length takes one byte, which this reads with no cursor.
    if (keyEnd < keyOffset
        || keyEnd >= bytes.length
        || (end = restOffset + bytes[keyEnd]) < restOffset
        || end > bytes.length) {
      var in = new ByteReader().reset(bytes, start, bytes.length);
      keyOffset = in.skip(in.readVarint());
      keyEnd = in.position();
      restOffset = in.skip(in.readVarint());
      end = in.position();
    }
    return true;
  }

  boolean hasEntry() {
    return start < end;
  }

  boolean isLast() {
    return end == bytes.length;
  }

  int start() {
    return start;
  }

  /** Moves to the first entry at or after a key, and says whether it has that key. */
  boolean seek(byte[] key) {
    return passOver(key, 0) && Arrays.equals(bytes, keyOffset, keyEnd, key, 0, key.length);
  }

  /** Moves to the child that a key belongs under. */
  void seekChild(byte[] key) {
    next();
    passOver(key, 1);
    end = previous;
    next();
  }

  /**
   * Moves to the last entry before a key, or the child that it would be under, and says whether
   * there is one. Null is after every key.
   */
  boolean seekBefore(byte @Nullable [] key) {
    if (key == null) {
      start = bytes.length;
    } else {
      if (height() > 0) {
        next();
      }
      passOver(key, 0);
    }
    return previous();
  }

  /** Moves back, unless it is at the first entry. */
  boolean previous() {
    int after = start;
    if (after == 1) {
      return false;
    }
    end = 1;
    do {
      next();
    } while (end < after);
    return true;
  }

  /**
   * Moves on past the entries that compare with a key as less than {@code bound}, and says whether
   * there is another. Keys are compared by their first two words, which nearly always settles it.
   */
  private boolean passOver(byte[] key, int bound) {
    long first = word(key, 0, key.length);
    long second = word(key, Long.BYTES, key.length);
    passOverLower(first, second);
    for (previous = start; next(); previous = start) {
      long found = word(bytes, keyOffset, keyEnd);
      long wanted = first;
      if (found == wanted) {
        found = word(bytes, keyOffset + Long.BYTES, keyEnd);
        wanted = second;
      }
      if (found != wanted
          ? Long.compareUnsigned(found, wanted) > 0
          : Arrays.compareUnsigned(bytes, keyOffset, keyEnd, key, 0, key.length) >= bound) {
        return true;
      }
    }
    return false;
  }

  /**
   * Gives {@link #passOver} a start. Neighbours mostly have the same lengths, and checking that
   * guess lets the processor run ahead, where each entry would wait for the last one's lengths.
   */
  private void passOverLower(long first, long second) {
    byte[] node = bytes;
    int passed = start;
    int at = end;
    search:
    while (at < node.length) {
      int keyLength = node[at];
      if (keyLength <= 0 || keyLength >= node.length - at - 1 || node[at + 1 + keyLength] < 0) {
        break;
      }
      int restLength = node[at + 1 + keyLength];
      int stride = keyLength + restLength + 2;
      int last = node.length - Math.max(stride, 1 + 2 * Long.BYTES);
      if (at > last) {
        break;
      }
      long firstMask = highBytes(keyLength);
      long secondMask = keyLength > Long.BYTES ? highBytes(keyLength - Long.BYTES) : 0;
      do {
        long found = Long.reverseBytes(Unchecked.getLong(node, at + 1)) & firstMask;
        long wanted = first;
        if (found == wanted) {
          found = Long.reverseBytes(Unchecked.getLong(node, at + 1 + Long.BYTES)) & secondMask;
          wanted = second;
        }
        if (Long.compareUnsigned(found, wanted) >= 0) {
          break search;
        }
        passed = at;
        at += stride;
      } while (at <= last
          && Unchecked.getByte(node, at) == keyLength
          && Unchecked.getByte(node, at + 1 + keyLength) == restLength);
    }
    start = passed;
    end = at;
  }

  /** A mask of a word's first {@code count} bytes, which is one or more. */
  private static long highBytes(int count) {
    return -1L << (Byte.SIZE * Math.max(0, Long.BYTES - count));
  }

  /** Up to eight bytes, padded with zeros, as a number that sorts as they do. */
  private static long word(byte[] array, int from, int to) {
    if (from <= array.length - Long.BYTES && from < to) {
      return Long.reverseBytes(Unchecked.getLong(array, from)) & highBytes(to - from);
    }
    long word = 0;
    for (int i = from; i < to; i++) {
      word |= (array[i] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - (i - from)));
    }
    return word;
  }

  byte[] key() {
    return Arrays.copyOfRange(bytes, keyOffset, keyEnd);
  }

  long time() {
    return new ByteReader(bytes).reset(bytes, restOffset, end).readZigzag();
  }

  ByteReader value() {
    ByteReader value = new ByteReader(bytes).reset(bytes, restOffset, end);
    value.readZigzag();
    return value;
  }

  long child() {
    return value().readVarint();
  }

  void copyEntryTo(ByteWriter out) {
    out.write(bytes, start, end - start);
  }

  /** The node with {@code entries} in place of the current one. */
  byte[] replaced(byte[] entries) {
    return splice(end, entries);
  }

  /** The node with an entry before the current one. */
  byte[] inserted(byte[] entry) {
    return splice(start, entry);
  }

  private byte[] splice(int resume, byte[] entries) {
    byte[] edited = Arrays.copyOf(bytes, start + entries.length + bytes.length - resume);
    System.arraycopy(entries, 0, edited, start, entries.length);
    System.arraycopy(bytes, resume, edited, start + entries.length, bytes.length - resume);
    return edited;
  }

  /** A node of the entries before the current one. */
  byte[] head() {
    return Arrays.copyOf(bytes, start);
  }

  /** A node of the current entry and those after it. */
  byte[] tail() {
    byte[] tail = Arrays.copyOfRange(bytes, start - 1, bytes.length);
    tail[0] = bytes[0];
    return tail;
  }
}
