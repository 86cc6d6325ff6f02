package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.sql.runtime.values.LongValues;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A key's map from rows to values. A row that is too long for a map's key goes by its digest. */
record RowMap<R, V>(
    StateField<MapState<R, V>> values,
    StateField<MapState<String, R>> longRows,
    StateField<MapState<String, V>> longValues) {
  static <R, V> RowMap<R, V> of(String name, Class<R> rowType, Class<V> valueType) {
    return new RowMap<>(
        StateField.map(name, rowType, valueType),
        StateField.map(name + "_long", String.class, rowType),
        StateField.map(name + "_long_counts", String.class, valueType));
  }

  StateField<?>[] fields() {
    return new StateField<?>[] {values, longRows, longValues};
  }

  boolean isEmpty(KeyState<?> state) {
    return state.get(values).isEmpty() && state.get(longValues).isEmpty();
  }

  @Nullable V get(KeyState<?> state, R row) {
    return LongValues.isLong(row)
        ? state.get(longValues).get(LongValues.digest(row))
        : state.get(values).get(row);
  }

  /** Replaces a row's value by what a function makes of it. Null stands for no value. */
  void update(KeyState<?> state, R row, UnaryOperator<@Nullable V> change) {
    if (!LongValues.isLong(row)) {
      update(state.get(values), row, change);
      return;
    }
    String digest = LongValues.digest(row);
    if (!update(state.get(longValues), digest, change)) {
      state.get(longRows).remove(digest);
    } else if (!state.get(longRows).containsKey(digest)) {
      state.get(longRows).put(digest, row);
    }
  }

  private static <K, V> boolean update(
      MapState<K, V> map, K key, UnaryOperator<@Nullable V> change) {
    V after = change.apply(map.get(key));
    if (after == null) {
      map.remove(key);
    } else {
      map.put(key, after);
    }
    return after != null;
  }

  void remove(KeyState<?> state, R row) {
    if (LongValues.isLong(row)) {
      update(state, row, _ -> null);
    } else {
      state.get(values).remove(row);
    }
  }

  /** The map may be changed meanwhile. */
  void forEach(KeyState<?> state, BiConsumer<R, V> each) {
    for (Map.Entry<R, V> entry : state.get(values)) {
      each.accept(entry.getKey(), entry.getValue());
    }
    if (state.get(longValues).isEmpty()) {
      return;
    }
    for (Map.Entry<String, V> entry : state.get(longValues)) {
      each.accept(
          Objects.requireNonNull(state.get(longRows).get(entry.getKey())), entry.getValue());
    }
  }
}
