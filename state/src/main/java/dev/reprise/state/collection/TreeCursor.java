package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.SortKeys;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Goes through a range of a tree's entries, and carries on from its place after a change. */
final class TreeCursor<T> implements Iterator<T> {
  private final PartTree tree;
  private final BiFunction<ByteReader, ByteReader, T> decoder;
  private final boolean backwards;
  private final byte[] from;
  private final byte @Nullable [] to;

  /** A copy of the key that was last found, since the tree may change before the next is sought. */
  private ByteWriter key = new ByteWriter();

  /** The key of the entry that was last taken. It is the same object until another is found. */
  private ByteWriter taken = key;

  private @Nullable ByteWriter spareKey;

  /** The value that was last found. It lies in its leaf, unless the tree has since changed. */
  private final ByteReader value = new ByteReader(PartTree.NOTHING);

  /** Null unless keys that are equal can differ after their ranks. */
  private @Nullable SortKeys scaled;

  private boolean removable;
  private boolean started;
  private boolean waiting;
  private @Nullable TreeNode leaf;
  private long changesSeen;

  /** Goes forwards through all entries. The decoder is given each key and value. */
  TreeCursor(PartTree tree, BiFunction<ByteReader, ByteReader, T> decoder) {
    this(tree, PartTree.NOTHING, null, false, decoder);
  }

  /** The range stops before {@code to}, if there is one. */
  TreeCursor(
      PartTree tree,
      byte[] from,
      byte @Nullable [] to,
      boolean backwards,
      BiFunction<ByteReader, ByteReader, T> decoder) {
    this.tree = tree;
    this.decoder = decoder;
    this.backwards = backwards;
    this.from = from;
    this.to = to;
  }

  /** Gives the keys of a range. */
  static TreeCursor<byte[]> ofKeys(PartTree tree, byte[] from, byte @Nullable [] to) {
    return new TreeCursor<>(
        tree, from, to, false, (key, _) -> Arrays.copyOf(key.array(), key.limit()));
  }

  /**
   * Has it keep its place by rank, so that a key which is put back at another scale is the same.
   */
  TreeCursor<T> byRanksOf(SortKeys keys) {
    scaled = keys.hasScales() && tree.iteratorsGoByRank() ? keys : null;
    return this;
  }

  /** The start that a key shares with all that equal it. */
  private ByteWriter rankOf(ByteWriter whole) {
    return scaled == null
        ? whole
        : PartTree.key(Arrays.copyOf(whole.array(), scaled.endOfRank(reader(whole))));
  }

  /** A bound just after those. */
  private ByteWriter after(ByteWriter whole) {
    ByteWriter bound = PartTree.key(rankOf(whole).toArray());
    bound.writeByte(scaled == null ? 0 : 1);
    return bound;
  }

  @Override
  public boolean hasNext() {
    if (!waiting) {
      TreeNode at = advance();
      waiting = at != null && take(at);
      leaf = waiting ? at : null;
    }
    return waiting;
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    waiting = false;
    removable = true;
    taken = key;
    return decoder.apply(reader(key), value);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean has(ByteReader found) {
    return value == found;
  }

  /** Keeps the value that is waiting to be taken, if any, from a change to its leaf. */
  void copyValue() {
    if (waiting) {
      byte[] copy = Arrays.copyOfRange(value.array(), value.position(), value.limit());
      value.reset(copy, 0, copy.length);
    }
  }

  @Override
  public void remove() {
    if (!tree.iteratorsEdit()) {
      Iterator.super.remove();
    }
    if (!removable) {
      throw new IllegalStateException("call next before each remove");
    }
    removable = false;
    if (scaled == null) {
      tree.remove(taken);
    } else {
      ofKeys(tree, rankOf(taken).toArray(), after(taken).toArray()).forEachRemaining(tree::remove);
    }
  }

  private static ByteReader reader(ByteWriter bytes) {
    return new ByteReader(bytes.array()).reset(bytes.array(), 0, bytes.size());
  }

  private @Nullable TreeNode advance() {
    if (leaf != null
        && changesSeen == tree.changes()
        && (backwards ? leaf.previous() : leaf.next())) {
      return leaf;
    }
    if (leaf != null && changesSeen == tree.changes() && tree.isOneLeaf()) {
      return null;
    }
    changesSeen = tree.changes();
    if (!backwards && !started && from.length == 0) {
      return tree.first();
    }
    if (backwards) {
      return tree.lower(started ? rankOf(key) : to == null ? null : PartTree.key(to), started);
    }
    return tree.ceiling(started ? after(key) : PartTree.key(from), started);
  }

  /** Copies an entry, and says so, unless it is beyond the range. */
  private boolean take(TreeNode at) {
    ByteReader found = at.keyReader();
    if (backwards ? compare(found, from) < 0 : to != null && compare(found, to) >= 0) {
      return false;
    }
    if (started) {
      ByteWriter other = spareKey == null ? new ByteWriter() : spareKey;
      spareKey = key;
      key = other;
    }
    key.clear();
    key.writeFew(found.array(), found.position(), found.remaining());
    ByteReader inLeaf = at.value();
    value.reset(inLeaf.array(), inLeaf.position(), inLeaf.limit());
    tree.lendTo(this);
    started = true;
    return true;
  }

  private static int compare(ByteReader key, byte[] bound) {
    return Arrays.compareUnsigned(key.array(), key.position(), key.limit(), bound, 0, bound.length);
  }
}
