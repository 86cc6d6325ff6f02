package dev.reprise.engine.collection;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import java.util.Arrays;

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
  private final ByteReader in;
  private int start = 1;
  private int keyOffset;
  private int keyEnd;
  private int restOffset;
  private int end = 1;

  /** Stands before the first entry. */
  TreeNode(byte[] bytes) {
    this.bytes = bytes;
    in = new ByteReader(bytes);
  }

  static boolean isEmpty(byte[] node) {
    return node.length == 1;
  }

  static byte[] entry(byte[] key, long time, byte[] value) {
    var rest = new ByteWriter(value.length + 16);
    rest.writeZigzag(time);
    rest.write(value);
    var entry = new ByteWriter(key.length + rest.size() + 24);
    entry.writeVarint(key.length);
    entry.write(key);
    entry.writeVarint(rest.size());
    entry.write(rest.array(), 0, rest.size());
    return entry.toArray();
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
    in.position(start);
    keyOffset = in.skip(in.readVarint());
    keyEnd = in.position();
    restOffset = in.skip(in.readVarint());
    end = in.position();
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
    while (next()) {
      int order = Arrays.compareUnsigned(bytes, keyOffset, keyEnd, key, 0, key.length);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  /** Moves to the child that a key belongs under. */
  void seekChild(byte[] key) {
    next();
    int chosen = start;
    while (next() && Arrays.compareUnsigned(bytes, keyOffset, keyEnd, key, 0, key.length) <= 0) {
      chosen = start;
    }
    end = chosen;
    next();
  }

  byte[] key() {
    return Arrays.copyOfRange(bytes, keyOffset, keyEnd);
  }

  long time() {
    in.position(restOffset);
    return in.readZigzag();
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
