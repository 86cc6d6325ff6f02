package dev.reprise.state.collection;

import dev.reprise.api.Aggregate;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.api.TotalState;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import java.util.Iterator;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Shows a {@link PartTree} to a pipeline as a list, a map, a total or timers. */
public final class Views {
  /** While it is bound, the totals that are made tell it of each item that they are given. */
  public static final ScopedValue<BiConsumer<StateField.OfTotal<?, ?>, Object>> ADDED =
      ScopedValue.newInstance();

  private final PartTree tree;
  private final LongSupplier time;

  private Views(PartTree tree, LongSupplier time) {
    this.tree = tree;
    this.time = time;
  }

  /** The view that {@code field} promises. What it writes is stamped with {@code time}. */
  public static Object of(StateField<?> field, PartTree tree, LongSupplier time) {
    var views = new Views(tree, time);
    return switch (field) {
      case StateField.OfList<?> list -> views.new ListView<>(Codecs.of(list.elementType()));
      case StateField.OfMap<?, ?> map ->
          views.new MapView<>(Codecs.of(map.keyType()), Codecs.of(map.valueType()));
      case StateField.OfSortedMap<?, ?> map ->
          new SortedMapView<>(tree, Codecs.of(map.keyType()), Codecs.of(map.valueType()), time);
      case StateField.OfTotal<?, ?> total -> views.new TotalView<>(total);
      case StateField.OfTimers<?> timers -> new TimerSet<>(tree, Codecs.of(timers.idType()));
    };
  }

  private final class ListView<E> implements ListState<E> {
    private final EntryCodec<E> codec;
    private final ByteWriter key = new ByteWriter();

    ListView(Codec<E> codec) {
      this.codec = new EntryCodec<>(codec);
    }

    @Override
    public void add(E element) {
      ByteWriter value = codec.encode(element);
      key.clear();
      tree.append(key, PartTree.NOTHING, time.getAsLong(), value.array(), 0, value.size());
      value.release();
    }

    @Override
    public @Nullable E first() {
      TreeNode first = tree.first();
      return first == null ? null : codec.decode(first.value());
    }

    @Override
    public @Nullable E removeFirst() {
      TreeNode first = tree.first();
      return first == null ? null : codec.remove(tree, PartTree.key(first.key()));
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
    public Iterator<E> iterator() {
      return new TreeCursor<>(tree, (_, value) -> codec.decode(value));
    }
  }

  private final class MapView<K, V> implements MapState<K, V> {
    private final EntryCodec<K> keys;
    private final EntryCodec<V> values;

    MapView(Codec<K> keys, Codec<V> values) {
      this.keys = new EntryCodec<>(keys);
      this.values = new EntryCodec<>(values);
    }

    @Override
    public @Nullable V get(K key) {
      return values.decodeOrNull(tree.get(keys.encode(key)));
    }

    @Override
    public boolean containsKey(K key) {
      return tree.get(keys.encode(key)) != null;
    }

    @Override
    public void put(K key, V value) {
      values.put(tree, keys.encode(key), time.getAsLong(), value);
    }

    @Override
    public @Nullable V remove(K key) {
      return values.remove(tree, keys.encode(key));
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
    public Iterator<Map.Entry<K, V>> iterator() {
      return new TreeCursor<>(
          tree,
          (key, value) -> IteratedEntry.of(this, tree, keys.decode(key), values.decode(value)));
    }
  }

  private final class TotalView<T, A> implements TotalState<T, A> {
    private final StateField.OfTotal<T, A> field;
    private final @Nullable BiConsumer<StateField.OfTotal<?, ?>, Object> witness =
        ADDED.isBound() ? ADDED.get() : null;
    private final Aggregate<T, A> aggregate;
    private final EntryCodec<A> codec;
    private final ByteWriter emptyKey = new ByteWriter();

    TotalView(StateField.OfTotal<T, A> field) {
      this.field = field;
      aggregate = field.aggregate();
      codec = new EntryCodec<>(Codecs.of(aggregate.type()));
    }

    @Override
    public A add(T item) {
      if (witness != null && item != null) {
        witness.accept(field, item);
      }
      A before = get();
      A one = aggregate.ofOne().apply(item);
      A total = before == null ? one : aggregate.merge().apply(before, one);
      codec.put(tree, emptyKey, time.getAsLong(), total);
      return total;
    }

    @Override
    public @Nullable A get() {
      return codec.decodeOrNull(tree.get(emptyKey));
    }

    @Override
    public void clear() {
      tree.clear();
    }
  }
}
