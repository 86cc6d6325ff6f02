package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Goes through a range of a tree's entries, and carries on from its place after a change. */
final class TreeCursor<T> implements Iterator<T> {
  private final PartTree tree;
  private final Function<TreeNode, T> decoder;
  private final boolean backwards;

  // What is left of the range, once narrow has been called.
  private final ByteWriter from = new ByteWriter();
  private @Nullable ByteWriter to;

  /** A copy of the entry that was last found, since the tree may change before it is taken. */
  private final TreeNode found = new TreeNode(TreeNode.EMPTY);

  private boolean waiting;
  private @Nullable TreeNode leaf;
  private long changesSeen;

  /** When going backwards, where the entries of the leaf start that have yet to be visited. */
  private int[] earlier = {};

  private int earlierCount;

  /** Goes forwards through all entries. */
  TreeCursor(PartTree tree, Function<TreeNode, T> decoder) {
    this(tree, new byte[0], null, false, decoder);
  }

  /** The range stops before {@code to}, if there is one. */
  TreeCursor(
      PartTree tree,
      byte[] from,
      byte @Nullable [] to,
      boolean backwards,
      Function<TreeNode, T> decoder) {
    this.tree = tree;
    this.decoder = decoder;
    this.backwards = backwards;
    this.from.write(from);
    this.to = to == null ? null : PartTree.key(to);
  }

  @Override
  public boolean hasNext() {
    if (!waiting) {
      TreeNode at = advance();
      waiting =
          at != null
              && (backwards ? at.compareKey(from) >= 0 : to == null || at.compareKey(to) < 0);
      leaf = waiting ? at : null;
      if (leaf != null) {
        leaf.copyEntryTo(found.node());
        found.moveTo(TreeNode.FIRST);
      }
    }
    return waiting;
  }

  @Override
  public T next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    waiting = false;
    return decoder.apply(found);
  }

  private @Nullable TreeNode advance() {
    if (leaf != null
        && changesSeen == tree.changes()
        && (backwards ? stepBack(leaf) : leaf.next())) {
      return leaf;
    }
    changesSeen = tree.changes();
    earlierCount = -1;
    narrow();
    return backwards ? tree.lower(to) : tree.ceiling(from);
  }

  /** Takes the entries up to the one last found out of the range. */
  private void narrow() {
    if (found.hasEntry()) {
      ByteReader key = found.keyReader();
      if (backwards) {
        to = PartTree.key(found.key());
      } else {
        from.clear();
        from.write(key.array(), key.position(), key.remaining());
        from.writeByte(0);
      }
    }
  }

  /** A node can only be read forwards, so the first step back notes where its entries are. */
  private boolean stepBack(TreeNode at) {
    if (earlierCount < 0) {
      earlierCount = 0;
      for (var other = new TreeNode(at.node()); other.next() && other.start() < at.start(); ) {
        earlier =
            earlierCount < earlier.length ? earlier : Arrays.copyOf(earlier, 2 * earlierCount + 32);
        earlier[earlierCount++] = other.start();
      }
    }
    return earlierCount > 0 && at.moveTo(earlier[--earlierCount]);
  }
}
