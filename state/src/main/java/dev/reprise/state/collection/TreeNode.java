package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;
import dev.reprise.state.PartBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one node of a {@link PartTree}. A {@link NodeEditor} changes the node through it,
 * which makes any other cursor over that node invalid.
 *
 * <pre>
 * packed node  = 0x40 + height: u8 | base time: zigzag | packed entry*, by unsigned key
 * packed entry = length of the rest: varint | shared: u8 | suffix length: varint | suffix
 *                | event time - base time: zigzag | value
 *
 * plain node   = height: u8 | plain entry*, by unsigned key
 * plain entry  = key length: varint | key | length of the rest: varint | event time: zigzag | value
 * </pre>
 *
 * A packed entry's key is the first {@code shared} bytes of the key before it, and then its suffix.
 * Trees that release 0.4.0 or an earlier one began are plain.
 *
 * <p>Above height 0, an entry's value is a child's part id as a varint. No entry under that child
 * has an earlier time, nor, unless it is the first child, a lower key. In a packed node, the first
 * child's key is empty.
 */
final class TreeNode {
  static final byte[] EMPTY = {0};
  static final int PACKED = 0x40;
  static final int MOST_SHARED = 0xFF;

  PartBuffer node;
  boolean packed;

  /** Where the first entry starts. */
  int first;

  // The entry at the cursor. In a plain node, the suffix is the whole key.
  int start;
  int shared;
  int suffixStart;
  int suffixEnd;
  int timeStart;
  int end;

  // After a search: where the entry before the cursor starts, and how many bytes the sought key has
  // in common with that entry's key and with the cursor's.
  private int passed;
  int matchBefore;
  int match;

  /** The key of the entry that ends at {@link #keyUpTo}. */
  private @Nullable ByteWriter key;

  private int keyUpTo;

  /** Stands before the first entry. */
  TreeNode(PartBuffer node) {
    this.node = node;
    reset(node);
  }

  /** The same, over a copy of these bytes. */
  TreeNode(byte[] bytes) {
    this(PartBuffer.of(0, bytes));
  }

  /** Moves to before the first entry of another node. */
  TreeNode reset(PartBuffer other) {
    node = other;
    packed = (other.array()[0] & PACKED) != 0;
    first = packed ? afterVarint(1) : 1;
    edited(first);
    return this;
  }

  /** Stands before the entry at an offset, after a change to the node's keys. */
  void edited(int offset) {
    start = end = offset;
    keyUpTo = first;
  }

  int height() {
    return node.array()[0] & (PACKED - 1);
  }

  boolean isEmpty() {
    return node.length() <= first;
  }

  boolean hasEntry() {
    return start < end;
  }

  boolean isLast() {
    return end == node.length();
  }

  static int count(PartBuffer node) {
    int count = 0;
    for (var at = new TreeNode(node); at.next(); ) {
      count++;
    }
    return count;
  }

  static long earliestTime(PartBuffer node) {
    var at = new TreeNode(node);
    long base = at.baseTime();
    long earliest = Long.MAX_VALUE;
    while (at.next()) {
      earliest = Math.min(earliest, base + at.zigzagAt(at.timeStart));
    }
    return earliest;
  }

  /** Moves on. Past the last entry, it stands on an empty place at the node's end. */
  boolean next() {
    start = end;
    if (start >= node.length()) {
      return false;
    }
    // Nearly every length takes one byte, which this reads with no cursor.
    int head = Unchecked.getInt(node.array(), start);
    if (packed) {
      shared = head >>> 8 & 0xFF;
      suffixStart = start + 3;
      timeStart = suffixEnd = suffixStart + (head >>> 16 & 0xFF);
      end = start + 1 + (byte) head;
    } else {
      shared = 0;
      suffixStart = start + 1;
      suffixEnd = Math.min(suffixStart + (head & 0xFF), node.length());
      timeStart = suffixEnd + 1;
      end = (byte) head < 0 ? 0 : timeStart + node.array()[suffixEnd];
    }
    if (((end - timeStart - 1) | (node.length() - end)) < 0) {
      readLongEntry();
    }
    return true;
  }

  private void readLongEntry() {
    int head = Unchecked.getInt(node.array(), start);
    if (packed && (head & 0x80008080) == 0x80) { // Two bytes of length, and a short key.
      shared = head >>> 16 & 0xFF;
      suffixStart = start + 4;
      timeStart = suffixEnd = suffixStart + (head >>> 24);
      end = start + 2 + ((head & 0x7F) | ((head & 0x7F00) >>> 1));
      if (timeStart < end && end <= node.length()) {
        return;
      }
    }
    ByteReader in = reader(start, node.length());
    if (packed) {
      in.reset(in.array(), in.skip(in.readVarint()), in.position());
      shared = in.readByte();
    }
    suffixStart = in.skip(in.readVarint());
    suffixEnd = in.position();
    timeStart = in.skip(packed ? in.remaining() : in.readVarint());
    end = in.position();
  }

  /** Moves to the entry that starts at an offset, and says whether there is one. */
  boolean moveTo(int offset) {
    end = offset;
    return next();
  }

  /** Moves back, unless it is at the first entry. */
  boolean previous() {
    if (start == first) {
      return false;
    }
    readKeysUpTo(start);
    return true;
  }

  /** Moves to the first entry at or after a key, and says whether it has that key. */
  boolean seek(ByteWriter sought) {
    return passOver(sought, 0) == 0;
  }

  /** Moves to the child that a key belongs under. */
  void seekChild(ByteWriter sought) {
    next();
    passOver(sought, 1);
    moveTo(passed);
  }

  /**
   * Moves to the last entry before a key, or the child that it would be under, and says whether
   * there is one. Null is after every key.
   */
  boolean seekBefore(@Nullable ByteWriter sought) {
    if (sought == null) {
      start = Math.max(first, node.length());
      return previous();
    }
    if (height() > 0) {
      next();
    }
    passOver(sought, 0);
    return start > first && moveTo(passed);
  }

  /**
   * Moves on past the entries that compare with a key as less than {@code bound}, and returns how
   * the next compares. The node's end is after every key.
   */
  private int passOver(ByteWriter sought, int bound) {
    byte[] wanted = sought.reserve(Long.BYTES);
    passed = start;
    matchBefore = 0;
    while (true) {
      if (packed) {
        passOverLower(matchBefore < sought.size() ? wanted[matchBefore] & 0xFF : 0);
      }
      if (!next()) {
        return 1;
      }
      if (shared <= matchBefore) { // Otherwise it is lower for the same reason as the last.
        int order = compare(wanted, sought.size());
        if (order >= bound) {
          return order;
        }
        matchBefore = match;
      }
      passed = start;
    }
  }

  /**
   * Passes over short entries by their first four bytes. An entry is lower than the sought key if
   * it shares more with the entry before it than that key does, or as much and then has a lower
   * byte.
   */
  private void passOverLower(int wantedByte) {
    byte[] bytes = node.array();
    int length = node.length();
    int limit = (MOST_SHARED - matchBefore) << 8 | wantedByte;
    int before = passed;
    int at = end;
    while (at < length) {
      int head = Unchecked.getInt(bytes, at);
      if (((head & 0x80) << 16 | (~head & 0xFF00) | head >>> 24) >= limit) {
        break;
      }
      before = at;
      at += 1 + (head & 0x7F);
    }
    passed = before;
    end = Math.min(at, length);
  }

  /** Compares the entry's key with one that starts with its shared bytes, and sets the match. */
  private int compare(byte[] wanted, int wantedLength) {
    byte[] bytes = node.array();
    int keyStart = suffixStart - shared;
    int length = suffixEnd - keyStart;
    int common = Math.min(length, wantedLength);
    for (long at = shared; common - at > 0; at += Long.BYTES) {
      long difference = Unchecked.getLong(bytes, keyStart + at) ^ Unchecked.getLong(wanted, at);
      if (difference != 0) {
        match = (int) at + (Long.numberOfTrailingZeros(difference) >>> 3);
        if (match >= common) {
          break;
        }
        return Byte.compareUnsigned(bytes[keyStart + match], wanted[match]);
      }
    }
    match = common;
    return length - wantedLength;
  }

  /** Moves to the entry that ends at an offset, and puts its key together. */
  private ByteWriter readKeysUpTo(int offset) {
    ByteWriter whole = key == null ? new ByteWriter() : key;
    key = whole;
    end = keyUpTo < offset ? keyUpTo : first;
    if (end == first) {
      whole.clear();
    }
    while (end < offset && next()) {
      if (shared > whole.size()) {
        throw new Malformed("a key in a collection shares more than the key before it has");
      }
      whole.size(shared);
      whole.writeFew(node.array(), suffixStart, suffixEnd - suffixStart);
    }
    keyUpTo = end;
    return whole;
  }

  /** The entry's key, until the cursor moves. */
  ByteReader keyReader() {
    if (shared == 0) {
      return reader(suffixStart, suffixEnd);
    }
    ByteWriter whole = key != null && keyUpTo == end ? key : readKeysUpTo(end);
    return new ByteReader(whole.array()).reset(whole.array(), 0, whole.size());
  }

  byte[] key() {
    ByteReader whole = keyReader();
    return Arrays.copyOfRange(whole.array(), whole.position(), whole.limit());
  }

  long baseTime() {
    return packed ? zigzagAt(1) : 0;
  }

  long time() {
    return baseTime() + zigzagAt(timeStart);
  }

  /** The entry's value where it lies, until the node is edited. */
  ByteReader value() {
    return reader(Math.min(afterVarint(timeStart), end), end);
  }

  long child() {
    if (!hasEntry()) {
      throw new Malformed("a collection has a node with no children");
    }
    return value().readVarint();
  }

  private ByteReader reader(int from, int to) {
    return new ByteReader(node.array()).reset(node.array(), from, to);
  }

  private long zigzagAt(int offset) {
    long word = Unchecked.getLong(node.array(), offset);
    return Varints.endsIn(word)
        ? Varints.unzigzag(Varints.take(word))
        : reader(offset, node.length()).readZigzag();
  }

  private int afterVarint(int offset) {
    int after = offset + Varints.width(Unchecked.getLong(node.array(), offset));
    return after + (node.array()[after - 1] >>> 31); // Only a ninth byte can have a tenth after it.
  }
}
