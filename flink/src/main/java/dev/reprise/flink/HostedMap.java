package dev.reprise.flink;

import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import java.util.AbstractMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A map state. Flink's may hold null values, whose keys are stored apart. The private methods take
 * keys in their stored form.
 */
final class HostedMap<K, V> implements org.apache.flink.api.common.state.MapState<K, V>, HeldState {
  private final KeyedCall<?, ?> call;
  private final StoredForm<K> keyType;
  private final StoredForm<V> valueType;
  private final boolean mutable;
  private final @Nullable TimeToLive lifetime;
  private final StateField<MapState<Object, Object>> stored;
  private final StateField<MapState<Object, Boolean>> nulls;
  private final StateField<MapState<Object, Long>> written;

  /** The values that the function may change before this call ends. */
  private final Map<MapKey, V> held = new LinkedHashMap<>();

  HostedMap(
      KeyedCall<?, ?> call,
      String name,
      StoredForm<K> keyType,
      StoredForm<V> valueType,
      @Nullable TimeToLive lifetime) {
    this.call = call;
    this.keyType = keyType;
    this.valueType = valueType;
    this.mutable = valueType.isMutable();
    this.lifetime = lifetime;
    this.stored = StateField.map(name, keyType.stored(), valueType.stored());
    this.nulls = StateField.map(name + "_nulls", keyType.stored(), Boolean.class);
    this.written = StateField.map(name + "_written", keyType.stored(), Long.class);
  }

  @Override
  public @Nullable V get(@Nullable K key) {
    return key == null ? null : valueAt(keyType.storeKey(key));
  }

  private @Nullable V valueAt(Object key) {
    Object value = survivesRead(key) ? call.get(stored).get(key) : null;
    return value == null ? null : loaded(key, value);
  }

  /** The object that the function already has for this entry, if any. */
  private V loaded(Object key, Object value) {
    return mutable
        ? held.computeIfAbsent(new MapKey(key, keyType), _ -> valueType.load(value))
        : valueType.load(value);
  }

  @Override
  public boolean contains(@Nullable K key) {
    return key != null && has(keyType.storeKey(key));
  }

  private boolean has(Object key) {
    return survivesRead(key) && isStored(key);
  }

  private boolean isStored(Object key) {
    return call.get(stored).containsKey(key) || call.get(nulls).containsKey(key);
  }

  /** Removes the key's entry if that has expired, and otherwise renews it if reading does. */
  private boolean survivesRead(Object key) {
    if (lifetime == null) {
      return true;
    }
    Long time = call.get(written).get(key);
    if (time != null && lifetime.hasExpired(time)) {
      erase(key);
      return false;
    }
    // An entry from before an upgrade gave the state a lifetime starts its life now.
    if (time == null ? isStored(key) : lifetime.renewsOnRead) {
      call.get(written).put(key, lifetime.stamp());
    }
    return true;
  }

  @Override
  public void put(@Nullable K key, @Nullable V value) {
    if (key == null) {
      throw NotHosted.because("a null key in the map state " + stored.name(), "use another key");
    }
    write(keyType.storeKey(key), value);
  }

  private void write(Object key, @Nullable V value) {
    if (value == null) {
      release(key);
      call.get(stored).remove(key);
      call.get(nulls).put(key, true);
    } else {
      call.get(stored).put(key, valueType.store(value));
      if (mutable) {
        held.put(new MapKey(key, keyType), value);
      }
      if (!call.get(nulls).isEmpty()) {
        call.get(nulls).remove(key);
      }
    }
    if (lifetime != null) {
      call.get(written).put(key, lifetime.stamp());
    }
  }

  @Override
  public void putAll(@Nullable Map<K, V> entries) {
    if (entries != null) {
      entries.forEach(this::put);
    }
  }

  @Override
  public void remove(@Nullable K key) {
    if (key != null) {
      erase(keyType.storeKey(key));
    }
  }

  private void erase(Object key) {
    release(key);
    maps().forEach(field -> call.get(field).remove(key));
  }

  private void release(Object key) {
    if (!held.isEmpty()) {
      held.remove(new MapKey(key, keyType));
    }
  }

  @Override
  public void clear() {
    held.clear();
    maps().forEach(field -> call.get(field).clear());
  }

  @Override
  public boolean isEmpty() {
    return lifetime == null
        ? call.get(stored).isEmpty() && call.get(nulls).isEmpty()
        : !iterator().hasNext();
  }

  @Override
  public Iterable<Map.Entry<K, V>> entries() {
    return this::iterator;
  }

  @Override
  public Iterable<K> keys() {
    return () -> new Walk<>((key, _) -> given(key));
  }

  @Override
  public Iterable<V> values() {
    return () -> new Walk<>(this::found);
  }

  @Override
  public Iterator<Map.Entry<K, V>> iterator() {
    return new Walk<>(this::entry);
  }

  /** The function may change it. */
  private K given(Object key) {
    return keyType.load(keyType.unshared(key));
  }

  /** {@code value} is null for a key that had none as the walk began. */
  private @Nullable V found(Object key, @Nullable Object value) {
    return value == null ? valueAt(key) : loaded(key, value);
  }

  private Map.Entry<K, V> entry(Object key, @Nullable Object value) {
    return new AbstractMap.SimpleEntry<>(given(key), found(key, value)) {
      @Override
      public V setValue(V replacement) {
        if (lifetime == null) { // With a lifetime, Flink's entries are copies.
          write(key, replacement);
        }
        return super.setValue(replacement);
      }
    };
  }

  private List<StateField<? extends MapState<Object, ?>>> maps() {
    return lifetime == null ? List.of(stored, nulls) : List.of(stored, nulls, written);
  }

  @Override
  public List<StateField<?>> fields() {
    return List.copyOf(maps());
  }

  @Override
  public void store() {
    held.forEach((key, value) -> call.get(stored).put(key.stored, valueType.store(value)));
  }

  @Override
  public void forget() {
    held.clear();
  }

  @Override
  public OptionalLong sweep() {
    LongStream.Builder living = LongStream.builder();
    for (Map.Entry<Object, Long> entry : call.get(written)) {
      if (Objects.requireNonNull(lifetime).hasExpired(entry.getValue())) {
        erase(entry.getKey());
      } else {
        living.add(entry.getValue());
      }
    }
    return living.build().min();
  }

  /** Goes through the keys whose values were null as it began, and then through the others. */
  private final class Walk<E> implements Iterator<E> {
    private final BiFunction<Object, @Nullable Object, E> view;
    private final Set<MapKey> nullKeys = new LinkedHashSet<>();
    private final Iterator<MapKey> first;
    private final Iterator<Map.Entry<Object, Object>> rest = call.get(stored).iterator();
    private @Nullable Object nextKey;
    private @Nullable Object nextValue;
    private @Nullable Object lastKey;

    Walk(BiFunction<Object, @Nullable Object, E> view) {
      this.view = view;
      call.get(nulls).forEach(entry -> nullKeys.add(new MapKey(entry.getKey(), keyType)));
      first = nullKeys.iterator();
    }

    @Override
    public boolean hasNext() {
      while (nextKey == null && first.hasNext()) {
        Object key = first.next().stored;
        nextKey = has(key) ? key : null;
      }
      while (nextKey == null && rest.hasNext()) {
        Map.Entry<Object, Object> entry = rest.next();
        Object key = entry.getKey();
        boolean met = !nullKeys.isEmpty() && nullKeys.contains(new MapKey(key, keyType));
        nextKey = !met && survivesRead(key) ? key : null;
        nextValue = entry.getValue();
      }
      return nextKey != null;
    }

    @Override
    public E next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Object key = Objects.requireNonNull(nextKey);
      lastKey = key;
      nextKey = null;
      return view.apply(key, nextValue);
    }

    @Override
    public void remove() {
      if (lastKey == null) {
        throw new IllegalStateException("remove must follow next");
      }
      erase(lastKey);
      lastKey = null;
    }
  }
}
