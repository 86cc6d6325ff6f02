package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.RowKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** GROUP BY with no window: each key's result is replaced whenever it changes. */
public final class GroupAggregate {
  private GroupAggregate() {}

  /** Makes a result, or null to leave that change out. It must not leave out an UPDATE_AFTER. */
  @FunctionalInterface
  public interface Result<T, A, O> {
    /** {@code row} is any of the group's, and gives the key's columns. */
    @Nullable O of(T row, A totals, RowKind kind);
  }

  /**
   * A group whose last row is retracted is deleted. A retraction that finds no group is ignored.
   */
  public static <K, T, A, O> Flow<O> of(
      KeyedFlow<K, T> rows,
      String name,
      StateTtl ttl,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      Result<T, A, O> result) {
    return ttl.process(
        rows,
        aggregator.fields(),
        name,
        aggregator.type(),
        resultType,
        (row, state, out) -> {
          int weight = Weights.of(row);
          A before = state.get();
          if (before == null) {
            if (weight > 0) {
              A first = state.set(aggregator.add(aggregator.empty(), row, 1, state));
              Weights.emit(out, result.of(row, first, RowKind.INSERT));
            }
            return;
          }
          A after = aggregator.add(before, row, weight, state);
          if (aggregator.rows(after) == 0) {
            state.remove();
            aggregator.clearFields(state);
            Weights.emit(out, result.of(row, before, RowKind.DELETE));
            return;
          }
          O replacement = result.of(row, state.set(after), RowKind.UPDATE_AFTER);
          // A result that only appends can be repeated only for a consumer that takes upserts.
          if ((ttl.resends()
                  && (Weights.updates(resultType)
                      || result.of(row, before, RowKind.UPDATE_BEFORE) == null))
              || !Objects.equals(replacement, result.of(row, before, RowKind.UPDATE_AFTER))) {
            Weights.emit(out, result.of(row, before, RowKind.UPDATE_BEFORE));
            Weights.emit(out, replacement);
          }
        });
  }
}
