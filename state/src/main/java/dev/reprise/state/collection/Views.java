package dev.reprise.state.collection;

import dev.reprise.api.Aggregate;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.api.TotalState;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Shows a {@link PartTree} to a pipeline as a list, a map, a total or timers. */
public final class Views {
  /** While it is bound, the totals that are made tell it of each item that they are given. */
  public static final ScopedValue<BiConsumer<StateField.OfTotal<?, ?>, Object>> ADDED =
      ScopedValue.newInstance();

  private static final byte[] LOWEST_KEY = {};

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

  static <T> byte[] encode(Codec<T> codec, T value) {
    var out = new ByteWriter();
    codec.write(Objects.requireNonNull(value, "state can't hold null"), out);
    return out.toArray();
  }

  static <T> @Nullable T decode(Codec<T> codec, @Nullable ByteReader bytes) {
    return bytes == null ? null : codec.read(bytes);
  }

  static <T> Iterator<T> iterate(PartTree.Cursor cursor, Function<PartTree.Found, T> decoder) {
    return new Iterator<>() {
      private PartTree.@Nullable Found ahead;

      @Override
      public boolean hasNext() {
        if (ahead == null) {
          ahead = cursor.next();
        }
        return ahead != null;
      }

      @Override
      public T next() {
        PartTree.Found found = hasNext() ? ahead : null;
        if (found == null) {
          throw new NoSuchElementException();
        }
        ahead = null;
        return decoder.apply(found);
      }
    };
  }

  private final class ListView<E> implements ListState<E> {
    private final Codec<E> codec;

    ListView(Codec<E> codec) {
      this.codec = codec;
    }

    @Override
    public void add(E element) {
      tree.append(LOWEST_KEY, time.getAsLong(), encode(codec, element));
    }

    @Override
    public @Nullable E first() {
      PartTree.Found first = tree.ceiling(LOWEST_KEY);
      return first == null ? null : codec.read(first.value());
    }

    @Override
    public @Nullable E removeFirst() {
      PartTree.Found first = tree.ceiling(LOWEST_KEY);
      return first == null ? null : decode(codec, tree.remove(first.key()));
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
      return iterate(tree.new Cursor(), found -> codec.read(found.value()));
    }
  }

  private final class MapView<K, V> implements MapState<K, V> {
    private final Codec<K> keys;
    private final Codec<V> values;

    MapView(Codec<K> keys, Codec<V> values) {
      this.keys = keys;
      this.values = values;
    }

    @Override
    public @Nullable V get(K key) {
      return decode(values, tree.get(encode(keys, key)));
    }

    @Override
    public void put(K key, V value) {
      tree.put(encode(keys, key), time.getAsLong(), encode(values, value));
    }

    @Override
    public @Nullable V remove(K key) {
      return decode(values, tree.remove(encode(keys, key)));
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
      return iterate(
          tree.new Cursor(),
          found -> Map.entry(keys.read(new ByteReader(found.key())), values.read(found.value())));
    }
  }

  private final class TotalView<T, A> implements TotalState<T, A> {
    private final StateField.OfTotal<T, A> field;
    private final @Nullable BiConsumer<StateField.OfTotal<?, ?>, Object> witness =
        ADDED.isBound() ? ADDED.get() : null;
    private final Aggregate<T, A> aggregate;
    private final Codec<A> codec;

    TotalView(StateField.OfTotal<T, A> field) {
      this.field = field;
      aggregate = field.aggregate();
      codec = Codecs.of(aggregate.type());
    }

    @Override
    public A add(T item) {
      if (witness != null && item != null) {
        witness.accept(field, item);
      }
      A before = get();
      A one = aggregate.ofOne().apply(item);
      A total = before == null ? one : aggregate.merge().apply(before, one);
      tree.put(LOWEST_KEY, time.getAsLong(), encode(codec, total));
      return total;
    }

    @Override
    public @Nullable A get() {
      return decode(codec, tree.get(LOWEST_KEY));
    }

    @Override
    public void clear() {
      tree.clear();
    }
  }
}
