package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.RowKind;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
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
  public static <K, I, T, A, O, D> Flow<D> of(
      Incoming<K, I, T> rows,
      String name,
      StateTtl ttl,
      Aggregator<T, A> aggregator,
      Outgoing<O, D> results,
      Result<T, A, O> result) {
    return new ExpiringKeys<>(rows, results, ttl, updating(aggregator, result))
        .keeping(aggregator.fields())
        .showing(showing(result))
        .process(name, aggregator.type());
  }

  /** Groups rows that only append, with no totals, so that any one row makes a whole group. */
  public static <K, I, T, A, O, D> Flow<D> distinct(
      Incoming<K, I, T> rows,
      String name,
      StateTtl ttl,
      Aggregator<T, A> aggregator,
      Outgoing<O, D> results,
      Result<T, A, O> result) {
    KeyedFlow.OnRecord<T, A, O> update = updating(aggregator, result);
    return new ExpiringKeys<>(rows, results, ttl, update)
        .keeping(aggregator.fields())
        .showing(showing(result))
        .restoring((row, state) -> update.handle(row, state, _ -> {}))
        .process(name, aggregator.type());
  }

  /**
   * GROUP BY for totals that may be unfit amid an update, as a subquery's value is whose new row
   * comes before the old one's retraction. It fails only if they are still so at a barrier, or at
   * the end of input. It must be among {@link Scripted#settledAtBarriers}.
   */
  public static <K, I, T, A, O, D> Flow<D> settling(
      Incoming<K, I, T> rows,
      String name,
      StateTtl ttl,
      Aggregator<T, A> aggregator,
      Outgoing<O, D> results,
      Result<T, A, O> result,
      BiPredicate<T, A> isFit,
      String failure) {
    KeyedFlow.OnRecord<T, A, O> update = updating(aggregator, result);
    KeyedFlow.OnRecord<T, A, O> checking =
        (row, state, out) -> {
          update.handle(row, state, out);
          A totals = state.get();
          if (totals == null || isFit.test(row, totals)) {
            state.cancelWake();
          } else if (NodeAbilities.CHECKS_AT_BARRIERS) {
            state.wakeAt(Scripted.UNSETTLED);
          } else {
            throw new IllegalArgumentException(failure);
          }
        };
    return new ExpiringKeys<>(rows, results, ttl, checking)
        .keeping(aggregator.fields())
        .showing(showing(result))
        .onTimer((_, _, _) -> {
          throw new IllegalArgumentException(failure);
        })
        .process(name, aggregator.type());
  }

  /**
   * The result, or null if the expressions of the next step fail for it. The group then has no row
   * until its totals change again, which must be by the barrier.
   */
  public static <O> @Nullable O unlessFailing(@Nullable O result, Function<O, ?> next) {
    try {
      var _ = result == null ? null : next.apply(result);
      return result;
    } catch (ArithmeticException _) {
      return null;
    }
  }

  private static <T, A, O> KeyedFlow.OnRecord<T, A, O> showing(Result<T, A, O> result) {
    return (row, state, out) ->
        Weights.emit(out, result.of(row, Objects.requireNonNull(state.get()), RowKind.INSERT));
  }

  private static <T, A, O> KeyedFlow.OnRecord<T, A, O> updating(
      Aggregator<T, A> aggregator, Result<T, A, O> result) {
    return (row, state, out) -> {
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
      if (!Objects.equals(replacement, result.of(row, before, RowKind.UPDATE_AFTER))) {
        Weights.emit(out, result.of(row, before, RowKind.UPDATE_BEFORE));
        Weights.emit(out, replacement);
      }
    };
  }
}
