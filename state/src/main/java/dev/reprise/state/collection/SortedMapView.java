package dev.reprise.state.collection;

import dev.reprise.api.SortedMapState;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.SortKeys;
import dev.reprise.data.record.Keys;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A sorted map, as a tree whose keys are {@link SortKeys}. */
final class SortedMapView<K, V> implements SortedMapState<K, V> {
  private static final byte[] LOWEST = {};

  private final PartTree tree;
  private final EntryCodec<K> keys;
  private final SortKeys sortKeys;
  private final EntryValues<V> values;

  /** What the last key was turned into. */
  private final ByteWriter bytes = new ByteWriter();

  SortedMapView(Codec<K> keys, EntryValues<V> values) {
    this.tree = values.tree;
    this.keys = new EntryCodec<>(keys);
    this.sortKeys = SortKeys.of(keys.schema());
    this.values = values;
  }

  /** Leaves a key's sort key in {@link #bytes}, and returns the length of its rank. */
  private int encode(K key) {
    ByteWriter avro = keys.encode(key);
    Keys.checkLength(avro.size());
    bytes.clear();
    return sortKeys.encode(new ByteReader(avro.array()), bytes);
  }

  /** A bound just before the keys that equal this one. */
  private ByteWriter before(K key) {
    bytes.size(encode(key));
    return bytes;
  }

  /** A bound just after them. */
  private ByteWriter after(K key) {
    before(key).writeByte(1);
    return bytes;
  }

  private byte[] start(K key, boolean inclusive) {
    return (inclusive ? before(key) : after(key)).toArray();
  }

  private byte[] end(K key, boolean inclusive) {
    return start(key, !inclusive);
  }

  /** The sort key of the entry whose key equals this one, or else its own. */
  private ByteWriter stored(K key) {
    int rank = encode(key);
    if (sortKeys.hasScales()) {
      PartTree.Found next = tree.ceiling(Arrays.copyOf(bytes.array(), rank));
      if (next != null
          && next.key().length > rank
          && Arrays.equals(next.key(), 0, rank, bytes.array(), 0, rank)) {
        return PartTree.key(next.key());
      }
    }
    return bytes;
  }

  private Map.Entry<K, V> entry(TreeNode found) {
    return Map.entry(decodeKey(found.keyReader()), values.read(found));
  }

  private Map.Entry<K, V> iterated(ByteReader sortKey, ByteReader value) {
    return IteratedEntry.of(this, tree, decodeKey(sortKey), values.read(sortKey, value));
  }

  private K decodeKey(ByteReader sortKey) {
    bytes.clear();
    sortKeys.decode(sortKey, bytes);
    return keys.decode(new ByteReader().reset(bytes.array(), 0, bytes.size()));
  }

  private Map.@Nullable Entry<K, V> entryOrNull(@Nullable TreeNode found) {
    return found == null ? null : entry(found);
  }

  private Map.@Nullable Entry<K, V> take(@Nullable TreeNode found) {
    if (found == null) {
      return null;
    }
    byte[] key = found.key();
    Map.Entry<K, V> entry = entry(found);
    tree.remove(key);
    return entry;
  }

  @Override
  public @Nullable V get(K key) {
    return values.get(stored(key));
  }

  @Override
  public boolean containsKey(K key) {
    return tree.get(stored(key)) != null;
  }

  @Override
  public void put(K key, V value) {
    values.put(stored(key), value);
  }

  @Override
  public @Nullable V remove(K key) {
    return values.remove(stored(key));
  }

  @Override
  public long size() {
    return tree.size();
  }

  @Override
  public void clear() {
    tree.clear();
  }

  @Override
  public Map.@Nullable Entry<K, V> firstEntry() {
    return entryOrNull(tree.first());
  }

  @Override
  public Map.@Nullable Entry<K, V> lastEntry() {
    return entryOrNull(tree.lower(null, false));
  }

  @Override
  public Map.@Nullable Entry<K, V> floorEntry(K key) {
    return entryOrNull(tree.lower(after(key), false));
  }

  @Override
  public Map.@Nullable Entry<K, V> ceilingEntry(K key) {
    return entryOrNull(tree.ceiling(before(key), false));
  }

  @Override
  public Map.@Nullable Entry<K, V> lowerEntry(K key) {
    return entryOrNull(tree.lower(before(key), false));
  }

  @Override
  public Map.@Nullable Entry<K, V> higherEntry(K key) {
    return entryOrNull(tree.ceiling(after(key), false));
  }

  @Override
  public Map.@Nullable Entry<K, V> pollFirstEntry() {
    return take(tree.first());
  }

  @Override
  public Map.@Nullable Entry<K, V> pollLastEntry() {
    return take(tree.lower(null, false));
  }

  @Override
  public Iterator<Map.Entry<K, V>> iterator() {
    return new Between(LOWEST, null, false).iterator();
  }

  @Override
  public Range<K, V> descending() {
    return new Between(LOWEST, null, true);
  }

  @Override
  public Range<K, V> headMap(K to, boolean inclusive) {
    return new Between(LOWEST, end(to, inclusive), false);
  }

  @Override
  public Range<K, V> tailMap(K from, boolean inclusive) {
    return new Between(start(from, inclusive), null, false);
  }

  @Override
  public Range<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
    return new Between(start(from, fromInclusive), end(to, toInclusive), false);
  }

  private final class Between implements Range<K, V> {
    private final byte[] from;
    private final byte @Nullable [] to;
    private final boolean backwards;

    Between(byte[] from, byte @Nullable [] to, boolean backwards) {
      this.from = from;
      this.to = to;
      this.backwards = backwards;
    }

    @Override
    public Iterator<Map.Entry<K, V>> iterator() {
      return new TreeCursor<>(tree, from, to, backwards, SortedMapView.this::iterated)
          .byRanksOf(sortKeys);
    }

    @Override
    public Range<K, V> descending() {
      return new Between(from, to, !backwards);
    }

    @Override
    public void clear() {
      TreeCursor.ofKeys(tree, from, to).forEachRemaining(tree::remove);
    }
  }
}
