package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.sql.runtime.values.LongValues;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The rows that one side of a {@link RegularJoin} keeps for each key. */
sealed interface JoinedRows<R> {
  /**
   * How often a row is there, and how many rows of the other side it pairs with. Only an outer side
   * keeps the second up to date.
   */
  record Counts(int copies, long partners) {}

  /** A list is cheaper, and does if no row is ever looked for again. */
  static <R> JoinedRows<R> of(String name, Class<R> type, boolean outer) {
    return outer || Weights.updates(type)
        ? new Counted<>(
            StateField.map(name, type, Counts.class),
            StateField.map(name + "_long", String.class, type),
            StateField.map(name + "_long_counts", String.class, Counts.class))
        : new Listed<>(StateField.list(name, type));
  }

  StateField<?>[] fields();

  /** Returns false for a retraction of a row that is not there. */
  boolean accepts(KeyState<?> state, R row, int weight);

  void add(KeyState<?> state, R row, int weight, long partners);

  void forEach(KeyState<?> state, BiConsumer<R, Counts> each);

  /** Rows in the order that they came. */
  record Listed<R>(StateField<ListState<R>> field) implements JoinedRows<R> {
    private static final Counts ONE = new Counts(1, 0);

    @Override
    public StateField<?>[] fields() {
      return new StateField<?>[] {field};
    }

    @Override
    public boolean accepts(KeyState<?> state, R row, int weight) {
      return true;
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners) {
      state.get(field).add(row);
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      ListState<R> rows = state.get(field);
      if (rows.size() == 1) { // As on a side with a unique key. It needs no iterator.
        each.accept(Objects.requireNonNull(rows.first()), ONE);
      } else if (rows.size() > 1) {
        rows.forEach(row -> each.accept(row, ONE));
      }
    }
  }

  /**
   * Each distinct row, with its counts. One that is too long for a map's key goes by its digest.
   */
  record Counted<R>(
      StateField<MapState<R, Counts>> rows,
      StateField<MapState<String, R>> longRows,
      StateField<MapState<String, Counts>> longCounts)
      implements JoinedRows<R> {
    @Override
    public StateField<?>[] fields() {
      return new StateField<?>[] {rows, longRows, longCounts};
    }

    @Override
    public boolean accepts(KeyState<?> state, R row, int weight) {
      return weight > 0
          || (LongValues.isLong(row)
              ? state.get(longCounts).containsKey(LongValues.digest(row))
              : state.get(rows).containsKey(row));
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners) {
      if (!LongValues.isLong(row)) {
        count(state.get(rows), row, weight, partners);
        return;
      }
      String digest = LongValues.digest(row);
      if (count(state.get(longCounts), digest, weight, partners) == 0) {
        state.get(longRows).remove(digest);
      } else if (weight > 0) {
        state.get(longRows).put(digest, row);
      }
    }

    /** Returns how many copies there then are. */
    private static <K> int count(MapState<K, Counts> counts, K key, int weight, long partners) {
      Counts before = counts.get(key);
      int copies = (before == null ? 0 : before.copies()) + weight;
      if (copies == 0) {
        counts.remove(key);
      } else {
        counts.put(key, new Counts(copies, partners));
      }
      return copies;
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      for (Map.Entry<R, Counts> entry : state.get(rows)) {
        each.accept(entry.getKey(), entry.getValue());
      }
      if (state.get(longCounts).isEmpty()) {
        return;
      }
      for (Map.Entry<String, Counts> entry : state.get(longCounts)) {
        each.accept(
            Objects.requireNonNull(state.get(longRows).get(entry.getKey())), entry.getValue());
      }
    }
  }
}
