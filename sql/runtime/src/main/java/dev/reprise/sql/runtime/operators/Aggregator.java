package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds rows into the totals of a query's aggregates. The generator writes one for each operator.
 *
 * @param <A> an immutable record of the totals
 */
public interface Aggregator<T, A> {
  Class<T> rowType();

  Class<A> type();

  /** The totals of no rows. */
  A empty();

  /** Adds a row, or with a weight of -1 takes it away. The state is for {@link #fields}. */
  A add(A totals, T row, int weight, @Nullable KeyState<?> state);

  /** How many rows are in the totals. */
  long rows(A totals);

  /**
   * The maps that are kept beside the totals, such as that of the values which DISTINCT has seen.
   */
  List<StateField<? extends MapState<?, ?>>> fields();

  /** An aggregator that has no fields, and whose totals can be made in parts. */
  interface Merging<T, A> extends Aggregator<T, A> {
    A merge(A first, A second);
  }

  default <K> KeyedFlow<K, T> keptBy(KeyedFlow<K, T> rows) {
    return rows.keeping(fields().toArray(StateField<?>[]::new));
  }

  default void clearFields(KeyState<?> state) {
    for (StateField<? extends MapState<?, ?>> field : fields()) {
      state.get(field).clear();
    }
  }
}
