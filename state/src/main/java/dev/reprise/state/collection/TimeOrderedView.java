package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.LittleEndian;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

  public TimeOrderedView(Parts parts) {
    this.tree = PartTree.byTime(parts);
  }

  /** Eight bytes that sort as the time does. */
  public static byte[] key(long time) {
    var key = new byte[Long.BYTES];
    LittleEndian.putLong(key, 0, Long.reverseBytes(time ^ Long.MIN_VALUE));
    return key;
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
        key(time), time, Arrays.copyOfRange(value.array(), value.position(), value.limit()));
  }

  /** Adds a value with a tag. That is no part of the value, so an upgrade leaves it as it is. */
  public void add(long time, byte[] tag, byte[] value) {
    tree.append(key(time), tag, time, value);
  }

  /** Visits the values up to and including a time. */
  public void scanTagged(long to, TaggedVisitor visitor) {
    scanEntries(
        Long.MIN_VALUE, to, it -> visitor.visit(PartTree.suffix(it.key(), Long.BYTES), it.value()));
  }

  /** The earliest time at or after {@code from} that has a value, or {@link Long#MAX_VALUE}. */
  public long ceiling(long from) {
    PartTree.@Nullable Found found = tree.size() == 0 ? null : tree.ceiling(key(from));
    return found == null ? Long.MAX_VALUE : time(found.key());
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
        key(from),
        entry -> {
          long time = entry.time();
          if (time <= to) {
            visitor.accept(entry);
          }
          return time <= to;
        });
  }
}
