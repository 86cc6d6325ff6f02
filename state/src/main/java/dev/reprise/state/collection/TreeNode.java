package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;
import dev.reprise.state.PartBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one node of a {@link PartTree}, which edits the node in place. An edit makes any
 * other cursor over that node invalid.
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

  /** Where the first entry starts. */
  static final int FIRST = 1;

  private PartBuffer node;
  private int start = FIRST;
  private int passed;
  private int keyOffset;
  private int keyEnd;
  private int restOffset;
  private int end = FIRST;

  /** Stands before the first entry. */
  TreeNode(PartBuffer node) {
    this.node = node;
  }

  /** The same, over a copy of these bytes. */
  TreeNode(byte[] bytes) {
    this(PartBuffer.of(0, bytes));
  }

  /** Moves to before the first entry of another node. */
  TreeNode reset(PartBuffer other) {
    node = other;
    start = end = FIRST;
    return this;
  }

  PartBuffer node() {
    return node;
  }

  static boolean isEmpty(PartBuffer node) {
    return node.length() <= FIRST;
  }

  /** Writes the first half of an entry. */
  static void writeKey(byte[] key, int length, ByteWriter out) {
    out.writeVarint(length);
    out.writeFew(key, 0, length);
  }

  /** Writes the second half. */
  static void writeRest(long time, byte[] value, int offset, int length, ByteWriter out) {
    out.writeVarint(width(Varints.zigzag(time)) + length);
    out.writeZigzag(time);
    out.writeFew(value, offset, length);
  }

  /** Writes the second half of an entry that points to a child. */
  static void writeLink(long time, long child, ByteWriter out) {
    out.writeVarint(width(Varints.zigzag(time)) + width(child));
    out.writeZigzag(time);
    out.writeVarint(child);
  }

  /** The bytes of an unsigned number. */
  static int width(long number) {
    return (70 - Long.numberOfLeadingZeros(number | 1)) / 7;
  }

  static int count(PartBuffer node) {
    int count = 0;
    for (var at = new TreeNode(node); at.next(); ) {
      count++;
    }
    return count;
  }

  static long earliestTime(PartBuffer node) {
    long earliest = Long.MAX_VALUE;
    for (var at = new TreeNode(node); at.next(); ) {
      earliest = Math.min(earliest, at.time());
    }
    return earliest;
  }

  int height() {
    return node.array()[0];
  }

  /** Moves on. Past the last entry, it stands on an empty place at the node's end. */
  boolean next() {
    start = end;
    int length = node.length();
    if (start >= length) {
      return false;
    }
    byte[] bytes = node.array();
    keyOffset = start + 1;
    keyEnd = keyOffset + bytes[start];
    restOffset = keyEnd + 1;
    // Nearly every length takes one byte, which this reads with no cursor.
    if (keyEnd < keyOffset
        || keyEnd >= length
        || (end = restOffset + bytes[keyEnd]) < restOffset
        || end > length) {
      var in = new ByteReader(bytes).reset(bytes, start, length);
      keyOffset = in.skip(in.readVarint());
      keyEnd = in.position();
      restOffset = in.skip(in.readVarint());
      end = in.position();
    }
    return true;
  }

  /** Moves to the entry that starts at an offset, and says whether there is one. */
  boolean moveTo(int offset) {
    end = offset;
    return next();
  }

  /** Moves back, unless it is at the first entry. */
  boolean previous() {
    int after = start;
    if (after == FIRST) {
      return false;
    }
    end = FIRST;
    do {
      next();
    } while (end < after);
    return true;
  }

  boolean hasEntry() {
    return start < end;
  }

  boolean isLast() {
    return end == node.length();
  }

  int start() {
    return start;
  }

  /** Moves to the first entry at or after a key, and says whether it has that key. */
  boolean seek(ByteWriter key) {
    return passOver(key, 0) == 0;
  }

  /** Moves to the child that a key belongs under. */
  void seekChild(ByteWriter key) {
    next();
    passOver(key, 1);
    moveTo(passed);
  }

  /**
   * Moves to the last entry before a key, or the child that it would be under, and says whether
   * there is one. Null is after every key.
   */
  boolean seekBefore(@Nullable ByteWriter key) {
    if (key == null) {
      start = node.length();
      return previous();
    }
    if (height() > 0) {
      next();
    }
    passOver(key, 0);
    return start > FIRST && moveTo(passed);
  }

  /**
   * Moves on past the entries that compare with a key as less than {@code bound}, and returns how
   * the next compares. The node's end is after every key.
   */
  private int passOver(ByteWriter key, int bound) {
    byte[] wanted = key.reserve(Long.BYTES);
    int wantedLength = key.size();
    byte[] bytes = node.array();
    int length = node.length();
    int before = start;
    int order = 1;
    int at = end;
    while (at < length) {
      int from = at + 1;
      int to = from + Unchecked.getByte(bytes, at);
      int rest;
      int after;
      if (to >= from && to < length && (rest = Unchecked.getByte(bytes, to)) >= 0) {
        after = to + 1 + rest;
      } else {
        moveTo(at);
        from = keyOffset;
        to = keyEnd;
        after = end;
      }
      order = compare(bytes, from, to - from, wanted, wantedLength);
      if (order >= bound) {
        break;
      }
      before = at;
      at = after;
    }
    passed = before;
    return moveTo(Math.min(at, length)) ? order : 1;
  }

  /** Compares unsigned bytes, a word at a time. Both arrays go on for a word after them. */
  private static int compare(byte[] bytes, int from, int length, byte[] other, int otherLength) {
    long common = Math.min(length, otherLength);
    for (long at = 0; at < common; at = (at | 7) + 1) { // Not a counted loop, which is unrolled.
      long own = Unchecked.getLong(bytes, from + at);
      long its = Unchecked.getLong(other, at);
      if (own != its) {
        int shift = Long.numberOfTrailingZeros(own ^ its) & -Byte.SIZE;
        if (at + (shift >>> 3) >= common) {
          break;
        }
        return ((int) (own >>> shift) & 0xFF) - ((int) (its >>> shift) & 0xFF);
      }
    }
    return length - otherLength;
  }

  /** How the entry's key compares with another. */
  int compareKey(ByteWriter key) {
    return compare(
        node.array(), keyOffset, keyEnd - keyOffset, key.reserve(Long.BYTES), key.size());
  }

  byte[] key() {
    return Arrays.copyOfRange(node.array(), keyOffset, keyEnd);
  }

  /** The entry's key where it lies, until the node is edited. */
  ByteReader keyReader() {
    return new ByteReader(node.array()).reset(node.array(), keyOffset, keyEnd);
  }

  private ByteReader rest() {
    return new ByteReader(node.array()).reset(node.array(), restOffset, end);
  }

  long time() {
    long word = Unchecked.getLong(node.array(), restOffset);
    return Varints.endsIn(word) ? Varints.unzigzag(Varints.take(word)) : rest().readZigzag();
  }

  /** The entry's value where it lies, until the node is edited. */
  ByteReader value() {
    ByteReader value = rest();
    value.readZigzag();
    return value;
  }

  long child() {
    return value().readVarint();
  }

  /** Makes a node of one leaf's entry alone. */
  void copyEntryTo(PartBuffer copy) {
    System.arraycopy(node.array(), start, copy.open(0, FIRST + end - start), FIRST, end - start);
  }

  /** Puts an entry before the current one, and stands on it. */
  void insert(ByteWriter entry) {
    node.replace(start, start, entry.array(), 0, entry.size());
    moveTo(start);
  }

  /** Replaces the second half of the entry. Whole entries may follow the new half. */
  void replaceRest(ByteWriter rest) {
    node.replace(keyEnd, end, rest.array(), 0, rest.size());
    moveTo(start);
  }

  /** Removes the entry, and stands before the next. */
  void remove() {
    node.delete(start, end);
    end = start;
  }

  /** Removes the entries from an offset up to the current one, and stands before that. */
  void removeFrom(int offset) {
    node.delete(offset, start);
    start = end = offset;
  }

  /** Moves the current entry and those after it to an empty node. */
  void splitInto(PartBuffer second) {
    second.replace(0, 0, node.array(), 0, FIRST);
    second.replace(FIRST, FIRST, node.array(), start, node.length() - start);
    node.delete(start, node.length());
    end = start;
  }
}
