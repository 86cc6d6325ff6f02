package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import java.util.Map;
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
        ? new Counted<>(StateField.map(name, type, Counts.class))
        : new Listed<>(StateField.list(name, type));
  }

  StateField<?> field();

  /** Returns false for a retraction of a row that is not there. */
  boolean accepts(KeyState<?> state, R row, int weight);

  void add(KeyState<?> state, R row, int weight, long partners);

  void forEach(KeyState<?> state, BiConsumer<R, Counts> each);

  /** Rows in the order that they came. */
  record Listed<R>(StateField<ListState<R>> field) implements JoinedRows<R> {
    private static final Counts ONE = new Counts(1, 0);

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
      for (R row : state.get(field)) {
        each.accept(row, ONE);
      }
    }
  }

  /** Each distinct row, with its counts. */
  record Counted<R>(StateField<MapState<R, Counts>> field) implements JoinedRows<R> {
    @Override
    public boolean accepts(KeyState<?> state, R row, int weight) {
      return weight > 0 || state.get(field).get(row) != null;
    }

    @Override
    public void add(KeyState<?> state, R row, int weight, long partners) {
      MapState<R, Counts> rows = state.get(field);
      Counts before = rows.get(row);
      int copies = (before == null ? 0 : before.copies()) + weight;
      if (copies == 0) {
        rows.remove(row);
      } else {
        rows.put(row, new Counts(copies, partners));
      }
    }

    @Override
    public void forEach(KeyState<?> state, BiConsumer<R, Counts> each) {
      for (Map.Entry<R, Counts> entry : state.get(field)) {
        each.accept(entry.getKey(), entry.getValue());
      }
    }
  }
}
