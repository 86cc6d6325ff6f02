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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A sorted map, as a tree whose keys are {@link SortKeys}. */
final class SortedMapView<K, V> implements SortedMapState<K, V> {
  private static final byte[] LOWEST = {};

  private final PartTree tree;
  private final Codec<K> keys;
  private final SortKeys sortKeys;
  private final Codec<V> values;
  private final LongSupplier time;

  SortedMapView(PartTree tree, Codec<K> keys, Codec<V> values, LongSupplier time) {
    this.tree = tree;
    this.keys = keys;
    this.sortKeys = SortKeys.of(keys.schema());
    this.values = values;
    this.time = time;
  }

  /** Writes a key's sort key, and returns the length of its rank. */
  private int encode(K key, ByteWriter out) {
    byte[] avro = Views.encode(keys, key);
    Keys.checkLength(avro.length);
    return sortKeys.encode(new ByteReader(avro), out);
  }

  /** A bound just before the keys that equal this one. */
  private byte[] before(K key) {
    var out = new ByteWriter();
    out.size(encode(key, out));
    return out.toArray();
  }

  /** A bound just after them. */
  private byte[] after(K key) {
    var out = new ByteWriter();
    out.size(encode(key, out));
    out.writeByte(1);
    return out.toArray();
  }

  /** The sort key of the entry whose key equals this one, or else its own. */
  private byte[] stored(K key) {
    var out = new ByteWriter();
    int rank = encode(key, out);
    if (sortKeys.hasScales()) {
      PartTree.Found next = tree.ceiling(Arrays.copyOf(out.array(), rank));
      if (next != null
          && next.key().length > rank
          && Arrays.equals(next.key(), 0, rank, out.array(), 0, rank)) {
        return next.key();
      }
    }
    return out.toArray();
  }

  private Map.Entry<K, V> entry(PartTree.Found found) {
    var avro = new ByteWriter();
    sortKeys.decode(new ByteReader(found.key()), avro);
    return Map.entry(keys.read(new ByteReader(avro.toArray())), values.read(found.value()));
  }

  private Map.@Nullable Entry<K, V> entryOrNull(PartTree.@Nullable Found found) {
    return found == null ? null : entry(found);
  }

  private Map.@Nullable Entry<K, V> take(PartTree.@Nullable Found found) {
    if (found == null) {
      return null;
    }
    Map.Entry<K, V> entry = entry(found);
    tree.remove(found.key());
    return entry;
  }

  @Override
  public @Nullable V get(K key) {
    return Views.decode(values, tree.get(stored(key)));
  }

  @Override
  public void put(K key, V value) {
    tree.put(stored(key), time.getAsLong(), Views.encode(values, value));
  }

  @Override
  public @Nullable V remove(K key) {
    return Views.decode(values, tree.remove(stored(key)));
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
    return entryOrNull(tree.ceiling(LOWEST));
  }

  @Override
  public Map.@Nullable Entry<K, V> lastEntry() {
    return entryOrNull(tree.lower(null));
  }

  @Override
  public Map.@Nullable Entry<K, V> floorEntry(K key) {
    return entryOrNull(tree.lower(after(key)));
  }

  @Override
  public Map.@Nullable Entry<K, V> ceilingEntry(K key) {
    return entryOrNull(tree.ceiling(before(key)));
  }

  @Override
  public Map.@Nullable Entry<K, V> lowerEntry(K key) {
    return entryOrNull(tree.lower(before(key)));
  }

  @Override
  public Map.@Nullable Entry<K, V> higherEntry(K key) {
    return entryOrNull(tree.ceiling(after(key)));
  }

  @Override
  public Map.@Nullable Entry<K, V> pollFirstEntry() {
    return take(tree.ceiling(LOWEST));
  }

  @Override
  public Map.@Nullable Entry<K, V> pollLastEntry() {
    return take(tree.lower(null));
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
    return new Between(LOWEST, inclusive ? after(to) : before(to), false);
  }

  @Override
  public Range<K, V> tailMap(K from, boolean inclusive) {
    return new Between(inclusive ? before(from) : after(from), null, false);
  }

  @Override
  public Range<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive) {
    return new Between(
        fromInclusive ? before(from) : after(from), toInclusive ? after(to) : before(to), false);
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
      return Views.iterate(tree.new Cursor(from, to, backwards), SortedMapView.this::entry);
    }

    @Override
    public Range<K, V> descending() {
      return new Between(from, to, !backwards);
    }

    @Override
    public void clear() {
      PartTree.Cursor cursor = tree.new Cursor(from, to, false);
      for (PartTree.Found found = cursor.next(); found != null; found = cursor.next()) {
        tree.remove(found.key());
      }
    }
  }
}
