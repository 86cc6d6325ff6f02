package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import java.util.Arrays;
import java.util.function.Consumer;

/** Shows a {@link PartTree} as values in order of time, and within one time in order of adding. */
public final class TimeOrderedView {
  /** Takes a value, which it can read once. */
  public interface Visitor {
    void visit(long time, ByteReader value);
  }

  /** Takes a value with its tag, which is empty if it was added without one. */
  public interface TaggedVisitor {
    void visit(byte[] tag, ByteReader value);
  }

  public final PartTree tree;
  private final ByteWriter key = new ByteWriter();

  public TimeOrderedView(Parts parts) {
    this.tree = PartTree.byTime(parts);
  }

  /** Eight bytes that sort as the time does. */
  public static byte[] key(long time) {
    var key = new ByteWriter(Long.BYTES);
    writeKey(time, key);
    return key.array();
  }

  /** The same, until the next call. */
  private ByteWriter keyOf(long time) {
    key.clear();
    writeKey(time, key);
    return key;
  }

  static void writeKey(long time, ByteWriter out) {
    out.writeFixedLong(Long.reverseBytes(time ^ Long.MIN_VALUE));
  }

  /** The time that a key starts with. */
  public static long time(byte[] key) {
    return time(key, 0);
  }

  static long time(byte[] key, int offset) {
    return Long.reverseBytes(LittleEndian.getLong(key, offset)) ^ Long.MIN_VALUE;
  }

  /** Adds what is left in {@code value}, without moving its cursor. */
  public void add(long time, ByteReader value) {
    tree.append(
        keyOf(time), PartTree.NOTHING, time, value.array(), value.position(), value.remaining());
  }

  /** Adds a value with a tag. That is no part of the value, so an upgrade leaves it as it is. */
  public void add(long time, byte[] tag, byte[] value) {
    tree.append(keyOf(time), tag, time, value, 0, value.length);
  }

  /** Visits the values up to and including a time. */
  public void scanTagged(long to, TaggedVisitor visitor) {
    scanEntries(Long.MIN_VALUE, to, it -> visitor.visit(tagOf(it.key()), it.value()));
  }

  /** It follows the time, and the width and the bytes of a count. */
  private static byte[] tagOf(byte[] key) {
    return Arrays.copyOfRange(key, Long.BYTES + 1 + key[Long.BYTES], key.length);
  }

  /** The earliest time at or after {@code from} that has a value, or {@link Long#MAX_VALUE}. */
  public long ceiling(long from) {
    TreeNode found = tree.ceiling(keyOf(from), false);
    return found == null ? Long.MAX_VALUE : found.time();
  }

  /** Visits the values from one time to another, both included. */
  public void scan(long from, long to, Visitor visitor) {
    scanEntries(from, to, it -> visitor.visit(it.time(), it.value()));
  }

  private void scanEntries(long from, long to, Consumer<TreeNode> visitor) {
    if (tree.size() == 0) {
      return;
    }
    tree.scan(
        keyOf(from),
        entry -> {
          long time = entry.time();
          if (time <= to) {
            visitor.accept(entry);
          }
          return time <= to;
        });
  }
}
