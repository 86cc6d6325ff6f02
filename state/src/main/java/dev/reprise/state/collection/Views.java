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
  public static Object of(
      StateField<?> field, PartTree tree, LongSupplier time, ChangedEntries changed) {
    var views = new Views(tree, time);
    return switch (field) {
      case StateField.OfList<?> list ->
          views.new ListView<>(changed.valuesOf(field.name(), tree, list.elementType(), time));
      case StateField.OfMap<?, ?> map ->
          views
          .new MapView<>(
              Codecs.of(map.keyType()),
              changed.valuesOf(field.name(), tree, map.valueType(), time));
      case StateField.OfSortedMap<?, ?> map ->
          new SortedMapView<>(
              Codecs.of(map.keyType()),
              changed.valuesOf(field.name(), tree, map.valueType(), time));
      case StateField.OfTotal<?, ?> total -> views.new TotalView<>(total);
      case StateField.OfTimers<?> timers -> new TimerSet<>(tree, Codecs.of(timers.idType()));
    };
  }

  private final class ListView<E> implements ListState<E> {
    private final EntryValues<E> values;
    private final ByteWriter key = new ByteWriter();

    ListView(EntryValues<E> values) {
      this.values = values;
    }

    @Override
    public void add(E element) {
      values.append(key, element);
    }

    @Override
    public @Nullable E first() {
      TreeNode first = tree.first();
      return first == null ? null : values.read(first);
    }

    @Override
    public @Nullable E removeFirst() {
      TreeNode first = tree.first();
      return first == null ? null : values.remove(PartTree.key(first.key()));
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
      return new TreeCursor<>(tree, values::read);
    }
  }

  private final class MapView<K, V> implements MapState<K, V> {
    private final EntryCodec<K> keys;
    private final EntryValues<V> values;

    MapView(Codec<K> keys, EntryValues<V> values) {
      this.keys = new EntryCodec<>(keys);
      this.values = values;
    }

    @Override
    public @Nullable V get(K key) {
      return values.get(keys.encode(key));
    }

    @Override
    public boolean containsKey(K key) {
      return tree.get(keys.encode(key)) != null;
    }

    @Override
    public void put(K key, V value) {
      values.put(keys.encode(key), value);
    }

    @Override
    public @Nullable V remove(K key) {
      return values.remove(keys.encode(key));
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
          (key, value) -> IteratedEntry.of(this, tree, keys.decode(key), values.read(key, value)));
    }
  }

  private final class TotalView<T, A> implements TotalState<T, A> {
    private final StateField.OfTotal<T, A> field;
    private final @Nullable BiConsumer<StateField.OfTotal<?, ?>, Object> witness =
        ADDED.isBound() ? ADDED.get() : null;
    private final Aggregate<T, A> aggregate;
    private final EntryValues<A> values;
    private final ByteWriter emptyKey = new ByteWriter();

    TotalView(StateField.OfTotal<T, A> field) {
      this.field = field;
      aggregate = field.aggregate();
      values = new EntryValues<>(tree, Codecs.of(aggregate.type()), time);
    }

    @Override
    public A add(T item) {
      if (witness != null && item != null) {
        witness.accept(field, item);
      }
      A before = get();
      A one = aggregate.ofOne().apply(item);
      A total = before == null ? one : aggregate.merge().apply(before, one);
      values.put(emptyKey, total);
      return total;
    }

    @Override
    public @Nullable A get() {
      return values.get(emptyKey);
    }

    @Override
    public void clear() {
      tree.clear();
    }
  }
}
