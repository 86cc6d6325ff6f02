package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Keys;
import dev.reprise.state.KeyedState;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of bytes within one key's state: a B+ tree whose root lies in the key's value and
 * whose other nodes are its parts. A small collection therefore has no parts, and a change to a
 * large one rewrites one leaf. Each entry has an event time, by which it can be expired.
 *
 * <p>Its shape depends only on the changes made to it, so replay gives the same bytes.
 *
 * <pre>
 * stored = length: zigzag | entries: varint | appended: varint | root node
 * </pre>
 */
@SuppressWarnings("ReferenceEquality") // An edit that changes nothing returns the same array.
public final class PartTree {
  private static final int MAX_ENTRY_BYTES = 4 << 20;
  private static final int ROOT_BYTES = 512;
  private static final int NODE_BYTES = 1536;

  /** However long the keys are, so that the tree stays shallow. */
  private static final int MIN_FAN_OUT = 8;

  private static final byte[] NOTHING = {};

  /** An entry that was found. Its value can be read once. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Found(byte[] key, ByteReader value) {}

  private static final byte[] NO_SUFFIX = {};

  private final Parts parts;
  private byte[] root = TreeNode.EMPTY;
  private int nodeBytes = NODE_BYTES;
  private boolean byTime;
  private boolean keepsCount;
  private int mostValueBytes = MAX_ENTRY_BYTES;
  private long size;
  private long appended;
  private long changes;

  /** Whether the entry being put went at the end of its leaf. */
  private boolean atEnd;

  /** The value of the entry being removed or replaced. */
  private @Nullable ByteReader removed;

  public PartTree(Parts parts) {
    this.parts = parts;
  }

  /** A tree whose keys sort as their entries' times do, so that expiry looks only at its front. */
  public static PartTree byTime(Parts parts) {
    var tree = new PartTree(parts);
    tree.byTime = true;
    tree.allowLargeEntries();
    return tree;
  }

  /** For the engine's own trees, whose entries are a record or a total, with a little more. */
  public void allowLargeEntries() {
    mostValueBytes = KeyedState.MAX_VALUE_BYTES + 1024;
  }

  /** Has appends go on counting if it is emptied, so that an open cursor sees them. */
  public void keepCountUntilLoaded() {
    keepsCount = true;
  }

  /**
   * For entries of a few bytes: a node is searched from its start, so it must not hold hundreds.
   */
  public void useSmallNodes() {
    nodeBytes = ROOT_BYTES;
  }

  /** Becomes the tree that {@link #write} wrote, or with null an empty one. */
  public void load(@Nullable ByteReader in) {
    changes++;
    if (in == null) {
      root = TreeNode.EMPTY;
      size = 0;
      appended = 0;
      return;
    }
    int start = in.skip(in.readZigzag());
    int end = in.position();
    in.position(start);
    size = in.readVarint();
    appended = in.readVarint();
    root = Arrays.copyOfRange(in.array(), in.position(), end);
    in.position(end);
  }

  /** Becomes the tree that {@link #writeOptional} wrote, or with null an empty one. */
  public void loadOptional(@Nullable ByteReader in) {
    load(in != null && in.readZigzag() != 0 ? in : null);
  }

  /** Writes it as {@link TreeSchemas#optionalTree} says. */
  public void writeOptional(ByteWriter out) {
    out.writeZigzag(size == 0 ? 0 : 1);
    if (size > 0) {
      write(out);
    }
  }

  /** Writes it as Avro bytes. */
  public void write(ByteWriter out) {
    out.writeZigzag(TreeNode.width(size) + TreeNode.width(appended) + root.length);
    out.writeVarint(size);
    out.writeVarint(appended);
    out.write(root);
  }

  public long size() {
    return size;
  }

  /** Rises with every change. */
  public long changes() {
    return changes;
  }

  /** No entry has an earlier time. Exact after {@link #expire} has removed something. */
  public long earliestTime() {
    return earliestTime(root);
  }

  private long earliestTime(byte[] node) {
    var first = new TreeNode(node);
    return byTime && first.next() ? first.time() : TreeNode.earliestTime(node);
  }

  public @Nullable ByteReader get(byte[] key) {
    var at = new TreeNode(root);
    while (at.height() > 0) {
      at.seekChild(key);
      at = new TreeNode(parts.read(at.child()));
    }
    return at.seek(key) ? at.value() : null;
  }

  /** The first entry at or after a key. */
  public @Nullable Found ceiling(byte[] key) {
    TreeNode at = ceiling(root, key);
    return at == null ? null : new Found(at.key(), at.value());
  }

  private @Nullable TreeNode ceiling(byte[] node, byte[] key) {
    var at = new TreeNode(node);
    if (at.height() == 0) {
      at.seek(key);
      return at.hasEntry() ? at : null;
    }
    at.seekChild(key);
    TreeNode found = ceiling(parts.read(at.child()), key);
    return found == null && at.next() ? ceiling(parts.read(at.child()), key) : found;
  }

  /**
   * Shows the entries from a key on to a visitor that changes none, for as long as it says true.
   */
  void scan(byte[] from, Predicate<TreeNode> visitor) {
    scan(root, from, visitor);
  }

  private boolean scan(byte[] node, byte[] from, Predicate<TreeNode> visitor) {
    var at = new TreeNode(node);
    if (at.height() == 0) {
      at.seek(from);
    } else {
      at.seekChild(from);
    }
    for (; at.hasEntry(); at.next()) {
      if (!(at.height() == 0 ? visitor.test(at) : scan(parts.read(at.child()), from, visitor))) {
        return false;
      }
    }
    return true;
  }

  /** The last entry before a key, or with null the last of all. */
  public @Nullable Found lower(byte @Nullable [] key) {
    TreeNode at = lower(root, key);
    return at == null ? null : new Found(at.key(), at.value());
  }

  private @Nullable TreeNode lower(byte[] node, byte @Nullable [] key) {
    var at = new TreeNode(node);
    if (!at.seekBefore(key)) {
      return null;
    }
    if (at.height() == 0) {
      return at;
    }
    TreeNode found = lower(parts.read(at.child()), key);
    return found == null && at.previous() ? lower(parts.read(at.child()), key) : found;
  }

  /** Goes through the entries in order, and carries on from its place after a change. */
  final class Cursor {
    private final boolean backwards;
    private byte[] from;
    private byte @Nullable [] to;
    private @Nullable TreeNode leaf;
    private long changesSeen;

    Cursor() {
      this(NOTHING, null, false);
    }

    /** It stops before {@code to}, if there is one. */
    Cursor(byte[] from, byte @Nullable [] to, boolean backwards) {
      this.from = from;
      this.to = to;
      this.backwards = backwards;
    }

    @Nullable Found next() {
      TreeNode at = leaf;
      if (at == null || changesSeen != changes || !(backwards ? at.previous() : at.next())) {
        at = backwards ? lower(root, to) : ceiling(root, from);
      }
      leaf = at;
      changesSeen = changes;
      if (at == null) {
        return null;
      }
      byte[] key = at.key();
      if (Arrays.compareUnsigned(key, from) < 0
          || (to != null && Arrays.compareUnsigned(key, to) >= 0)) {
        return null;
      }
      if (backwards) {
        to = key;
      } else {
        from = Arrays.copyOf(key, key.length + 1);
      }
      return new Found(key, at.value());
    }
  }

  /** Adds an entry after all that were added this way with the same prefix. */
  void append(byte[] prefix, long time, byte[] value) {
    append(prefix, NO_SUFFIX, time, value);
  }

  /** The same, with bytes at the end of its key that take no part in the order. */
  void append(byte[] prefix, byte[] suffix, long time, byte[] value) {
    int length = Math.ceilDiv(64 - Long.numberOfLeadingZeros(appended), 8);
    byte[] key = Arrays.copyOf(prefix, prefix.length + 1 + length + suffix.length);
    key[prefix.length] = (byte) length;
    for (int i = 0; i < length; i++) {
      key[prefix.length + length - i] = (byte) (appended >>> (8 * i));
    }
    System.arraycopy(suffix, 0, key, key.length - suffix.length, suffix.length);
    put(key, time, value);
    appended++;
  }

  /** The suffix of the key of an entry that was appended with a prefix of this length. */
  static byte[] suffix(byte[] key, int prefixLength) {
    return Arrays.copyOfRange(key, prefixLength + 1 + key[prefixLength], key.length);
  }

  /** An entry that is replaced keeps the later of its two times, and its value is returned. */
  public @Nullable ByteReader put(byte[] key, long time, byte[] value) {
    if (key.length > Keys.MAX_BYTES || value.length > mostValueBytes) {
      throw new IllegalArgumentException(
          "an entry in state has a key of %,d bytes and a value of %,d; the most are %,d and %,d"
              .formatted(key.length, value.length, Keys.MAX_BYTES, mostValueBytes));
    }
    setRoot(put(root, key, time, value));
    return removed;
  }

  private byte[] put(byte[] node, byte[] key, long time, byte[] value) {
    var at = new TreeNode(node);
    if (at.height() == 0) {
      boolean exists = at.seek(key);
      removed = exists ? at.value() : null;
      atEnd = !at.hasEntry();
      size += exists ? 0 : 1;
      return exists
          ? at.replaced(TreeNode.entry(key, Math.max(time, at.time()), value))
          : at.inserted(TreeNode.entry(key, time, value));
    }
    at.seekChild(key);
    byte[] before = parts.read(at.child());
    byte[] child = put(before, key, time, value);
    atEnd &= at.isLast();
    if (child.length > nodeBytes && child != before) {
      return at.replaced(store(at.key(), at.child(), child));
    }
    if (child != before) {
      parts.write(at.child(), child);
    }
    return time < at.time() ? at.replaced(TreeNode.link(at.key(), time, at.child())) : node;
  }

  /** Stores a node, as two if it is too large, and returns the entries that point to it. */
  private byte[] store(byte[] key, long id, byte[] node) {
    var at = new TreeNode(node);
    at.next();
    if (node.length <= nodeBytes || TreeNode.count(node) < (at.height() == 0 ? 2 : MIN_FAN_OUT)) {
      parts.write(id, node);
      return TreeNode.link(key, TreeNode.earliestTime(node), id);
    }
    // A list only grows at its end, so the nodes that it leaves behind may as well be full.
    do {
      at.next();
    } while (!at.isLast() && (atEnd || at.start() < node.length / 2));
    long secondId = parts.newId();
    parts.write(id, at.head());
    parts.write(secondId, at.tail());
    var links = new ByteWriter();
    links.write(TreeNode.link(key, TreeNode.earliestTime(at.head()), id));
    links.write(TreeNode.link(at.key(), TreeNode.earliestTime(at.tail()), secondId));
    return links.toArray();
  }

  private void setRoot(byte[] node) {
    changes++;
    if (TreeNode.isEmpty(node)) {
      root = TreeNode.EMPTY;
      appended = keepsCount ? appended : 0;
    } else if (node.length > ROOT_BYTES) {
      // Unsplit, so that the new root is small however long the keys are.
      long id = parts.newId();
      parts.write(id, node);
      var above = new TreeNode(new byte[] {(byte) (node[0] + 1)});
      root = above.inserted(TreeNode.link(NOTHING, TreeNode.earliestTime(node), id));
    } else {
      root = node;
    }
  }

  /** Moves an only child that has become small back into the key's value. */
  private void lowerRoot() {
    for (var at = new TreeNode(root); at.height() > 0 && at.next() && at.isLast(); ) {
      byte[] child = parts.read(at.child());
      if (child.length > ROOT_BYTES / 2) {
        return;
      }
      parts.remove(at.child());
      root = child;
      at = new TreeNode(root);
    }
  }

  /** Removes an entry, and returns its value if there was one. */
  public @Nullable ByteReader remove(byte[] key) {
    removed = null;
    byte[] left = remove(root, key);
    if (removed != null) {
      size--;
      setRoot(left);
      lowerRoot();
    }
    return removed;
  }

  private byte[] remove(byte[] node, byte[] key) {
    var at = new TreeNode(node);
    if (at.height() == 0) {
      removed = at.seek(key) ? at.value() : null;
      return removed == null ? node : at.replaced(NOTHING);
    }
    at.seekChild(key);
    byte[] before = parts.read(at.child());
    byte[] child = remove(before, key);
    if (TreeNode.isEmpty(child)) {
      parts.remove(at.child());
      return at.replaced(NOTHING);
    }
    if (child != before) {
      parts.write(at.child(), child);
    }
    return node;
  }

  /** Removes the entries whose time is at or before {@code upTo}, reading only nodes that may. */
  public void expire(long upTo) {
    if (size > 0 && earliestTime() <= upTo) {
      setRoot(expire(root, upTo));
      lowerRoot();
    }
  }

  private byte[] expire(byte[] node, long upTo) {
    var kept = new ByteWriter(node.length + 16);
    kept.writeByte(node[0]);
    for (var at = new TreeNode(node); at.next(); ) {
      if (at.time() > upTo) {
        if (byTime) {
          kept.write(node, at.start(), node.length - at.start());
          break;
        }
        at.copyEntryTo(kept);
      } else if (at.height() == 0) {
        size--;
      } else {
        byte[] child = expire(parts.read(at.child()), upTo);
        if (TreeNode.isEmpty(child)) {
          parts.remove(at.child());
        } else {
          parts.write(at.child(), child);
          kept.write(TreeNode.link(at.key(), earliestTime(child), at.child()));
        }
      }
    }
    return kept.toArray();
  }

  /** Gives this time to every entry that has an earlier one. */
  public void renew(long time) {
    if (earliestTime() < time) {
      setRoot(renew(root, time));
    }
  }

  private byte[] renew(byte[] node, long time) {
    var renewed = new ByteWriter(node.length + 16);
    renewed.writeByte(node[0]);
    for (var at = new TreeNode(node); at.next(); ) {
      if (at.time() >= time) {
        at.copyEntryTo(renewed);
      } else if (at.height() == 0) {
        ByteReader value = at.value();
        byte[] bytes = Arrays.copyOfRange(value.array(), value.position(), value.limit());
        renewed.write(TreeNode.entry(at.key(), time, bytes));
      } else {
        parts.write(at.child(), renew(parts.read(at.child()), time));
        renewed.write(TreeNode.link(at.key(), time, at.child()));
      }
    }
    return renewed.toArray();
  }

  /** Removes everything, without reading a leaf. */
  public void clear() {
    if (size > 0) {
      removeUnder(root);
      size = 0;
      setRoot(TreeNode.EMPTY);
    }
  }

  private void removeUnder(byte[] node) {
    for (var at = new TreeNode(node); at.height() > 0 && at.next(); ) {
      if (at.height() > 1) {
        removeUnder(parts.read(at.child()));
      }
      parts.remove(at.child());
    }
  }
}
