package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;
import dev.reprise.state.KeyedState;
import dev.reprise.state.PartBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of bytes within one key's state: a B+ tree whose root lies in the key's value and
 * whose other nodes are its parts. A small collection therefore has no parts, and a change to a
 * large one edits one leaf. Each entry has an event time, by which it can be expired.
 *
 * <p>Its shape depends only on the changes made to it, so replay gives the same bytes. Nodes are
 * edited in place, so a value that it gives must be read before its next change.
 *
 * <pre>
 * stored = length: zigzag | entries: varint | appended: varint | root node
 * </pre>
 */
public final class PartTree {
  private static final int MAX_ENTRY_BYTES = 4 << 20;
  private static final int ROOT_BYTES = 512;
  private static final int NODE_BYTES = 1536;

  /** A node is searched from its start, so a packed one holds about this many small entries. */
  private static final int NODE_ENTRIES = 24;

  /** However long the keys are, so that the tree stays shallow. */
  private static final int MIN_FAN_OUT = 8;

  static final byte[] NOTHING = {};

  /** An entry that was found. Its value can be read once. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Found(byte[] key, ByteReader value) {}

  private final Parts parts;
  private final PartBuffer root = PartBuffer.of(0, TreeNode.EMPTY);

  private final NodeEditor editor = new NodeEditor();

  private int nodeBytes = NODE_BYTES;
  private boolean byTime;
  private boolean keepsCount;
  private boolean iteratorsEdit = true;
  private boolean iteratorsGoByRank = true;
  private int mostValueBytes = MAX_ENTRY_BYTES;
  private long size;
  private long appended;
  private long changes;

  private long loadedAt;
  private long sizeLoaded;
  private long appendedLoaded;

  // The earliest time, as of so many changes.
  private long earliest;
  private long earliestAt = -1;

  // The key that was last sought, as of so many changes, and its place in the node at each height.
  // A put mostly follows a get of the same key, and so needs no search.
  private final ByteWriter sought = new ByteWriter();
  private long soughtAt = -1;
  private boolean found;
  private TreeNode[] path = {new TreeNode(root)};

  /** The cursor that has found an entry, and has neither taken nor copied its value. */
  private @Nullable TreeCursor<?> borrower;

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

  /** Has its iterators and their entries refuse changes, as those of release 0.4.0 did. */
  public void makeIteratorsReadOnly() {
    iteratorsEdit = false;
  }

  /** Has its iterators tell equal decimals apart by their scales, as those of release 0.5.0 did. */
  public void makeIteratorsGoByScale() {
    iteratorsGoByRank = false;
  }

  boolean iteratorsGoByRank() {
    return iteratorsGoByRank;
  }

  boolean iteratorsEdit() {
    return iteratorsEdit;
  }

  /**
   * For entries of a few bytes: a node is searched from its start, so it must not hold hundreds.
   */
  public void useSmallNodes() {
    nodeBytes = ROOT_BYTES;
  }

  /** Becomes the tree that {@link #write} wrote, or with null an empty one. */
  public void load(@Nullable ByteReader in) {
    lendTo(null);
    loadedAt = ++changes;
    if (in == null) {
      root.open(0, 1)[0] = 0;
      sizeLoaded = size = 0;
      appendedLoaded = appended = 0;
      return;
    }
    int start = in.skip(in.readZigzag());
    int end = in.position();
    in.position(start);
    sizeLoaded = size = in.readVarint();
    appendedLoaded = appended = in.readVarint();
    if (in.position() >= end) {
      throw new Malformed("a collection in the key's state has no root");
    }
    root.open(0, in.array(), in.position(), end - in.position());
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
    out.writeZigzag(NodeEditor.width(size) + NodeEditor.width(appended) + root.length());
    out.writeVarint(size);
    out.writeVarint(appended);
    out.write(root.array(), 0, root.length());
  }

  public long size() {
    return size;
  }

  boolean isOneLeaf() {
    return rootHeight() == 0;
  }

  boolean isPacked() {
    return (root.array()[0] & TreeNode.PACKED) != 0;
  }

  /**
   * Whether it would be written as it was loaded, though its parts may have changed. Any change to
   * a plain tree counts, since old releases then encoded the key's own value again.
   */
  public boolean isAsLoaded() {
    return isPacked()
        ? size == sizeLoaded && appended == appendedLoaded && root.changedTo() == 0
        : changes == loadedAt;
  }

  /** Rises with every change. */
  public long changes() {
    return changes;
  }

  /** No entry has an earlier time. Exact after {@link #expire} has removed something. */
  public long earliestTime() {
    if (earliestAt != changes) {
      earliest = size == 0 ? Long.MAX_VALUE : earliestTime(root);
      earliestAt = changes;
    }
    return earliest;
  }

  private long earliestTime(PartBuffer node) {
    var first = new TreeNode(node);
    return byTime && first.next() ? first.time() : TreeNode.earliestTime(node);
  }

  /** Lets one cursor leave a value where it lies. Each change begins by lending to null. */
  void lendTo(@Nullable TreeCursor<?> cursor) {
    if (borrower != cursor) {
      if (borrower != null) {
        borrower.copyValue();
      }
      borrower = cursor;
    }
  }

  /** Whether a cursor's value still lies in its leaf, and so is what its entry has now. */
  boolean isLent(ByteReader value) {
    return borrower != null && borrower.has(value);
  }

  /** A key in the form that searches take. */
  static ByteWriter key(byte[] bytes) {
    var key = new ByteWriter(bytes.length + PartBuffer.PADDING);
    key.write(bytes);
    return key;
  }

  private PartBuffer childOf(TreeNode link) {
    PartBuffer child = parts.read(link.child());
    if (child.length() == 0 || child.array()[0] != link.node.array()[0] - 1) {
      throw new Malformed("part " + child.id() + " of the key's state is out of place");
    }
    return child;
  }

  /** Has a child that is cold fetched with its siblings that may have entries up to a time. */
  private void readAhead(TreeNode link, long upTo) {
    parts.readAhead(
        link.child(),
        () -> {
          LongStream.Builder ids = LongStream.builder();
          for (var at = new TreeNode(link.node); at.next(); ) {
            if (at.time() <= upTo) {
              ids.add(at.child());
            }
          }
          return ids.build().toArray();
        });
  }

  /** The child of a search, which may be a step from one leaf of a scan to the next. */
  private PartBuffer childOf(TreeNode link, boolean scanning) {
    if (scanning) {
      readAhead(link, Long.MAX_VALUE);
    }
    return childOf(link);
  }

  /** Moves the path to where a key is or would be, and says whether it is there. */
  private boolean seek(ByteWriter key) {
    if (soughtAt == changes
        && Arrays.equals(sought.array(), 0, sought.size(), key.array(), 0, key.size())) {
      return found;
    }
    soughtAt = -1;
    sought.clear();
    sought.writeFew(key.array(), 0, key.size());
    PartBuffer node = root;
    for (int height = rootHeight(); height > 0; height--) {
      path[height].reset(node).seekChild(key);
      node = childOf(path[height]);
    }
    found = path[0].reset(node).seek(key);
    soughtAt = changes;
    return found;
  }

  /** Also makes the path long enough. */
  private int rootHeight() {
    int height = root.array()[0] & (TreeNode.PACKED - 1);
    while (path.length <= height) {
      path = Arrays.copyOf(path, path.length + 1);
      path[path.length - 1] = new TreeNode(root);
    }
    return height;
  }

  public @Nullable ByteReader get(byte[] key) {
    return get(key(key));
  }

  @Nullable ByteReader get(ByteWriter key) {
    return seek(key) ? path[0].value() : null;
  }

  /** The first entry at or after a key. */
  public @Nullable Found ceiling(byte[] key) {
    TreeNode at = ceiling(key(key), false);
    return at == null ? null : new Found(at.key(), at.value());
  }

  /** The same, as a new cursor over its leaf. */
  @Nullable TreeNode ceiling(ByteWriter key, boolean scanning) {
    return ceiling(root, key, scanning);
  }

  private @Nullable TreeNode ceiling(PartBuffer node, ByteWriter key, boolean scanning) {
    var at = new TreeNode(node);
    if (at.height() == 0) {
      at.seek(key);
      return at.hasEntry() ? at : null;
    }
    at.seekChild(key);
    TreeNode entry = ceiling(childOf(at, scanning), key, scanning);
    return entry == null && at.next() ? ceiling(childOf(at, scanning), key, scanning) : entry;
  }

  /** The first entry of all. */
  @Nullable TreeNode first() {
    var at = new TreeNode(root);
    while (at.next() && at.height() > 0) {
      at.reset(childOf(at));
    }
    return at.hasEntry() ? at : null;
  }

  /** The last entry before a key, or with null the last of all. */
  @Nullable TreeNode lower(@Nullable ByteWriter key, boolean scanning) {
    return lower(root, key, scanning);
  }

  private @Nullable TreeNode lower(PartBuffer node, @Nullable ByteWriter key, boolean scanning) {
    var at = new TreeNode(node);
    if (!at.seekBefore(key)) {
      return null;
    }
    if (at.height() == 0) {
      return at;
    }
    TreeNode entry = lower(childOf(at, scanning), key, scanning);
    return entry == null && at.previous() ? lower(childOf(at, scanning), key, scanning) : entry;
  }

  /**
   * Shows the entries from a key on to a visitor that changes none, for as long as it says true.
   */
  void scan(ByteWriter from, Predicate<TreeNode> visitor) {
    scan(root, from, visitor);
  }

  private boolean scan(PartBuffer node, ByteWriter from, Predicate<TreeNode> visitor) {
    var at = new TreeNode(node);
    if (at.height() == 0) {
      at.seek(from);
    } else {
      at.seekChild(from);
    }
    for (int first = at.start; at.hasEntry(); at.next()) {
      if (!(at.height() == 0
          ? visitor.test(at)
          : scan(childOf(at, at.start > first), from, visitor))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Adds an entry after all that were added this way with the same prefix.
   *
   * @param key holds the prefix, and is given the rest
   * @param suffix bytes for the end of the key, which take no part in the order
   */
  void append(ByteWriter key, byte[] suffix, long time, byte[] value, int offset, int length) {
    int width = Math.ceilDiv(64 - Long.numberOfLeadingZeros(appended), 8);
    key.writeByte(width);
    key.writeLowBytes(Long.reverseBytes(appended) >>> (-Byte.SIZE * width), width);
    key.write(suffix);
    put(key, time, value, offset, length);
    appended++;
  }

  /** An entry that is replaced keeps the later of its two times. */
  public void put(byte[] key, long time, byte[] value) {
    put(key(key), time, value, 0, value.length);
  }

  void put(ByteWriter key, long time, byte[] value, int offset, int length) {
    lendTo(null);
    if (key.size() > Keys.MAX_BYTES || length > mostValueBytes) {
      throw new IllegalArgumentException(
          "an entry in state has a key of %,d bytes and a value of %,d; the most are %,d and %,d"
              .formatted(key.size(), length, Keys.MAX_BYTES, mostValueBytes));
    }
    if (size == 0) {
      editor.beginWith(root, parts.packsNewTrees(), key, time, value, offset, length);
      size = 1;
      settleRoot();
      return;
    }
    boolean exists = seek(key);
    TreeNode at = path[0];
    boolean atEnd = !at.hasEntry();
    if (exists) {
      editor.replace(at, Math.max(time, at.time()), value, offset, length);
    } else {
      editor.insert(at, key, time, value, offset, length);
      size++;
    }
    updateLinks(time, atEnd, key.size() - at.matchBefore + length);
    settleRoot();
  }

  /**
   * Goes up the path from a leaf that has been given an entry with this time.
   *
   * @param atEnd whether the entry went at the end of the leaf
   * @param entryBytes about how long the entry is
   */
  private void updateLinks(long time, boolean atEnd, long entryBytes) {
    boolean edited = true;
    for (int height = 1, top = rootHeight(); height <= top; height++) {
      TreeNode link = path[height];
      PartBuffer child = path[height - 1].node;
      long wanted = height == 1 ? NODE_ENTRIES * entryBytes : 0;
      int mostBytes = link.packed ? Math.clamp(wanted, ROOT_BYTES, nodeBytes) : nodeBytes;
      atEnd &= link.isLast();
      if (edited && child.length() > mostBytes) {
        split(child, link, atEnd);
        continue;
      }
      if (edited) {
        parts.write(child);
      }
      edited = time < link.time();
      if (edited) {
        editor.retime(link, time);
      }
    }
  }

  /** Stores a node that is too large, as two if it has enough entries. */
  private void split(PartBuffer node, TreeNode link, boolean atEnd) {
    var at = new TreeNode(node);
    if (TreeNode.count(node) < (at.height() == 0 ? 2 : MIN_FAN_OUT)) {
      parts.write(node);
      editor.retime(link, TreeNode.earliestTime(node));
      return;
    }
    at.next();
    // A list only grows at its end, so the nodes that it leaves behind may as well be full.
    do {
      at.next();
    } while (!at.isLast() && (atEnd || at.start < node.length() / 2));
    PartBuffer second = parts.create();
    byte[] secondKey = editor.split(at, second);
    parts.write(node);
    parts.write(second);
    editor.retime(link, TreeNode.earliestTime(node));
    editor.linkAfter(link, secondKey, TreeNode.earliestTime(second), second.id());
  }

  /** Ends each change. */
  private void settleRoot() {
    changes++;
    if (size == 0) {
      root.replace(0, root.length(), TreeNode.EMPTY, 0, 1);
      appended = keepsCount ? appended : 0;
    } else if (root.length() > ROOT_BYTES) {
      raiseRoot();
    }
  }

  /** It moves down unsplit, so that the new root is small however long the keys are. */
  private void raiseRoot() {
    PartBuffer child = parts.create();
    child.replace(0, 0, root.array(), 0, root.length());
    parts.write(child);
    long earliest = TreeNode.earliestTime(child);
    editor.begin(root, isPacked(), rootHeight() + 1, earliest);
    editor.linkAfter(new TreeNode(root), NOTHING, earliest, child.id());
  }

  /** Moves an only child that has become small back into the key's value. */
  private void lowerRoot() {
    for (var at = new TreeNode(root); at.height() > 0 && at.next() && at.isLast(); at.reset(root)) {
      PartBuffer child = childOf(at);
      if (child.length() > ROOT_BYTES / 2) {
        return;
      }
      root.replace(0, root.length(), child.array(), 0, child.length());
      parts.remove(child.id());
    }
  }

  /** Removes an entry, and says whether there was one. */
  public boolean remove(byte[] key) {
    return remove(key(key));
  }

  boolean remove(ByteWriter key) {
    if (!seek(key)) {
      return false;
    }
    lendTo(null);
    editor.remove(path[0]);
    for (int height = 1, top = rootHeight(); height <= top; height++) {
      if (storeUnlessEmpty(path[height - 1].node, path[height])) {
        break;
      }
    }
    size--;
    settleRoot();
    lowerRoot();
    return true;
  }

  /** Writes a child that has been edited, or else removes it with its link, and says which. */
  private boolean storeUnlessEmpty(PartBuffer child, TreeNode link) {
    if (new TreeNode(child).isEmpty()) {
      parts.remove(child.id());
      editor.unlink(link);
      return false;
    }
    parts.write(child);
    return true;
  }

  /** Removes the entries whose time is at or before {@code upTo}, reading only nodes that may. */
  public void expire(long upTo) {
    if (size > 0 && earliestTime() <= upTo) {
      lendTo(null);
      if (size == 1 && isOneLeaf()) { // As on most keys of a join.
        size = 0;
        settleRoot();
        return;
      }
      expire(root, upTo);
      settleRoot();
      lowerRoot();
    }
  }

  private void expire(PartBuffer node, long upTo) {
    for (var at = new TreeNode(node); at.next(); ) {
      if (at.time() > upTo) {
        if (byTime) {
          return;
        }
      } else if (at.height() == 0) {
        editor.remove(at);
        size--;
      } else {
        readAhead(at, upTo);
        PartBuffer child = childOf(at);
        expire(child, upTo);
        if (storeUnlessEmpty(child, at)) {
          editor.retime(at, earliestTime(child));
        }
      }
    }
  }

  /** Gives this time to every entry that has an earlier one. */
  public void renew(long time) {
    if (earliestTime() < time) {
      lendTo(null);
      renew(root, time);
      settleRoot();
    }
  }

  private void renew(PartBuffer node, long time) {
    for (var at = new TreeNode(node); at.next(); ) {
      if (at.time() < time) {
        if (at.height() > 0) {
          PartBuffer child = childOf(at);
          renew(child, time);
          parts.write(child);
        }
        editor.retime(at, time);
      }
    }
  }

  /** Removes everything, without reading a leaf. */
  public void clear() {
    if (size > 0) {
      lendTo(null);
      removeUnder(root);
      size = 0;
      settleRoot();
    }
  }

  private void removeUnder(PartBuffer node) {
    for (var at = new TreeNode(node); at.height() > 0 && at.next(); ) {
      if (at.height() > 1) {
        removeUnder(childOf(at, true));
      }
      parts.remove(at.child());
    }
  }
}
