package dev.reprise.state.collection;

import static dev.reprise.state.collection.TreeNode.MOST_SHARED;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Varints;
import dev.reprise.state.PartBuffer;
import java.util.Arrays;

/** Changes nodes in place, at a {@link TreeNode}, which draws their formats. */
final class NodeEditor {
  /** What is about to go into a node. */
  private final ByteWriter edit = new ByteWriter();

  private final ByteWriter childId = new ByteWriter();

  /** The bytes of an unsigned number. */
  static int width(long number) {
    return (70 - Long.numberOfLeadingZeros(number | 1)) / 7;
  }

  /** Leaves a node with no entries. If it is packed, its times count from {@code baseTime}. */
  void begin(PartBuffer node, boolean packed, int height, long baseTime) {
    writeNodeHead(packed, height, baseTime);
    apply(node, 0, node.length());
  }

  /** Makes a node a leaf of one entry. */
  void beginWith(
      PartBuffer node,
      boolean packed,
      ByteWriter key,
      long time,
      byte[] value,
      int offset,
      int length) {
    writeNodeHead(packed, 0, time);
    writeEntry(packed, 0, key.array(), 0, key.size(), packed ? 0 : time, value, offset, length);
    apply(node, 0, node.length());
  }

  private void writeNodeHead(boolean packed, int height, long baseTime) {
    edit.clear();
    edit.writeByte(packed ? TreeNode.PACKED + height : height);
    if (packed) {
      edit.writeZigzag(baseTime);
    }
  }

  /** Adds an entry where a search for its key has left the cursor. */
  void insert(TreeNode at, ByteWriter key, long time, byte[] value, int offset, int length) {
    int shared = at.packed ? Math.min(at.matchBefore, MOST_SHARED) : 0;
    writeEntry(at, shared, key.array(), shared, key.size(), time, value, offset, length);
    int replaced = at.start;
    if (at.packed && at.hasEntry() && Math.min(at.match, MOST_SHARED) > at.shared) {
      replaced = writeHeadSharing(Math.min(at.match, MOST_SHARED), at);
    }
    apply(at.node, at.start, replaced);
    at.edited(at.start);
  }

  /** Adds a link to a child after the one at the cursor, or as the first of an empty node. */
  void linkAfter(TreeNode at, byte[] key, long time, long child) {
    at.matchBefore = at.hasEntry() ? common(at.key(), key) : 0;
    at.match = at.next() ? common(at.key(), key) : 0;
    childId.clear();
    childId.writeVarint(child);
    insert(at, PartTree.key(key), time, childId.array(), 0, childId.size());
  }

  private static int common(byte[] one, byte[] other) {
    int mismatch = Arrays.mismatch(one, other);
    return mismatch < 0 ? one.length : mismatch;
  }

  /** Gives the entry at the cursor another time and value. */
  void replace(TreeNode at, long time, byte[] value, int offset, int length) {
    edit.clear();
    edit.writeZigzag(time - at.baseTime());
    if (edit.size() + length == at.end - at.timeStart) { // No length changes.
      edit.writeFew(value, offset, length);
      apply(at.node, at.timeStart, at.end);
      return;
    }
    writeEntry(
        at, at.shared, at.node.array(), at.suffixStart, at.suffixEnd, time, value, offset, length);
    apply(at.node, at.start, at.end);
    at.edited(at.start);
    at.next();
  }

  void retime(TreeNode at, long time) {
    ByteReader value = at.value();
    replace(at, time, value.array(), value.position(), value.remaining());
  }

  /** Removes the entry at the cursor, which then stands before the next. */
  void remove(TreeNode at) {
    int start = at.start;
    int shared = at.shared;
    int suffixStart = at.suffixStart;
    int suffixEnd = at.suffixEnd;
    if (at.next() && at.shared > shared) { // The next key needs some of this one's bytes.
      if (at.shared - shared > suffixEnd - suffixStart) {
        throw new Malformed("a key in a collection shares more than the key before it has");
      }
      edit.clear();
      writeHeadSharing(shared, at);
      edit.writeFew(at.node.array(), suffixStart, at.shared - shared);
      apply(at.node, start, at.suffixStart);
    } else {
      at.node.delete(start, at.start);
    }
    at.edited(start);
  }

  /** The same for a link. In a packed node, the second takes over the first's empty key. */
  void unlink(TreeNode at) {
    if (!at.packed || at.start != at.first || at.isLast()) {
      remove(at);
      return;
    }
    at.next();
    long time = at.time();
    ByteReader child = at.value();
    at.moveTo(at.first);
    replace(at, time, child.array(), child.position(), child.remaining());
    at.next();
    remove(at);
    at.edited(at.first);
  }

  /**
   * Moves the entry at the cursor and those after it to a new node, and returns the key to link
   * that by.
   */
  byte[] split(TreeNode at, PartBuffer second) {
    int cut = at.start;
    byte[] lowest = at.key();
    begin(second, at.packed, at.height(), at.time());
    var end = new TreeNode(second);
    byte[] previous = {};
    do {
      byte[] key = at.packed && at.height() > 0 && at.start == cut ? previous : at.key();
      int shared = at.packed ? Math.min(common(previous, key), MOST_SHARED) : 0;
      ByteReader value = at.value();
      writeEntry(
          end,
          shared,
          key,
          shared,
          key.length,
          at.time(),
          value.array(),
          value.position(),
          value.remaining());
      apply(second, second.length(), second.length());
      previous = key;
    } while (at.next());
    at.node.delete(cut, at.node.length());
    at.edited(cut);
    // Any key after the last that stays will do, so a short one is best.
    return at.packed && at.height() == 0 && at.previous()
        ? Arrays.copyOf(lowest, common(at.key(), lowest) + 1)
        : lowest;
  }

  private void writeEntry(
      TreeNode in,
      int shared,
      byte[] key,
      int suffixStart,
      int suffixEnd,
      long time,
      byte[] value,
      int offset,
      int length) {
    edit.clear();
    writeEntry(
        in.packed,
        shared,
        key,
        suffixStart,
        suffixEnd,
        time - in.baseTime(),
        value,
        offset,
        length);
  }

  private void writeEntry(
      boolean packed,
      int shared,
      byte[] key,
      int suffixStart,
      int suffixEnd,
      long sinceBase,
      byte[] value,
      int offset,
      int length) {
    int suffixLength = suffixEnd - suffixStart;
    int rest = width(Varints.zigzag(sinceBase)) + length;
    if (packed) {
      writeHead(shared, suffixLength, rest);
    } else {
      edit.writeVarint(suffixLength);
    }
    edit.writeFew(key, suffixStart, suffixLength);
    if (!packed) {
      edit.writeVarint(rest);
    }
    edit.writeZigzag(sinceBase);
    edit.writeFew(value, offset, length);
  }

  /** Writes what comes before a packed entry's suffix. {@code rest} bytes come after that. */
  private void writeHead(int shared, int suffixLength, int rest) {
    edit.writeVarint(1 + width(suffixLength) + suffixLength + rest);
    edit.writeByte(shared);
    edit.writeVarint(suffixLength);
  }

  /** Writes another head for the entry at the cursor, and returns where its suffix would start. */
  private int writeHeadSharing(int shared, TreeNode at) {
    int suffixStart = at.suffixStart + shared - at.shared;
    writeHead(shared, at.suffixEnd - suffixStart, at.end - at.suffixEnd);
    return suffixStart;
  }

  private void apply(PartBuffer node, int from, int to) {
    node.replace(from, to, edit.array(), 0, edit.size());
    edit.release();
  }
}
