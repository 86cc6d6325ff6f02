package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.RowKind;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** GROUP BY with no window: each key's result is replaced whenever it changes. */
public final class GroupAggregate {
  /** A node of release 0.5.0 runs later scripts too, but checks nothing at a barrier. */
  private static final boolean BARRIERS_CHECK =
      Arrays.stream(Scripted.class.getMethods())
          .anyMatch(it -> it.getName().equals("settledAtBarriers"));

  private GroupAggregate() {}

  /** Makes a result, or null to leave that change out. It must not leave out an UPDATE_AFTER. */
  @FunctionalInterface
  public interface Result<T, A, O> {
    /** {@code row} is any of the group's, and gives the key's columns. */
    @Nullable O of(T row, A totals, RowKind kind);
  }

  /**
   * A group whose last row is retracted is deleted. A retraction that finds no group is ignored.
   *
   * @param repeats rows that only renew their groups
   */
  public static <K, T, A, O> Flow<O> of(
      KeyedFlow<K, T> rows,
      @Nullable KeyedFlow<K, T> repeats,
      String name,
      StateTtl ttl,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      Result<T, A, O> result) {
    return ttl.process(
        rows,
        repeats,
        aggregator.fields(),
        name,
        aggregator.type(),
        resultType,
        updating(ttl, aggregator, resultType, result),
        (row, state, out) -> renew(ttl, result, row, state, out),
        null);
  }

  /**
   * The same for totals that may be unfit amid an update, as a subquery's value is whose new row
   * comes before the old one's retraction. It fails only if they are still so at a barrier, or at
   * the end of input. It must be among {@link Scripted#settledAtBarriers}.
   */
  public static <K, T, A, O> Flow<O> settling(
      KeyedFlow<K, T> rows,
      @Nullable KeyedFlow<K, T> repeats,
      String name,
      StateTtl ttl,
      Aggregator<T, A> aggregator,
      Class<O> resultType,
      Result<T, A, O> result,
      Predicate<A> isFit,
      String failure) {
    KeyedFlow.OnRecord<T, A, O> update = updating(ttl, aggregator, resultType, result);
    return ttl.process(
        rows,
        repeats,
        aggregator.fields(),
        name,
        aggregator.type(),
        resultType,
        (row, state, out) -> {
          update.handle(row, state, out);
          A totals = state.get();
          if (totals == null || isFit.test(totals)) {
            state.cancelWake();
          } else if (BARRIERS_CHECK) {
            state.wakeAt(Scripted.UNSETTLED);
          } else {
            throw new IllegalArgumentException(failure);
          }
        },
        (row, state, out) -> renew(ttl, result, row, state, out),
        (_, _, _) -> {
          throw new IllegalArgumentException(failure);
        });
  }

  private static <T, A, O> void renew(
      StateTtl ttl, Result<T, A, O> result, T row, KeyState<A> state, Emitter<O> out) {
    A totals = state.get();
    if (totals != null && ttl.renew(state)) {
      Weights.renew(out, result.of(row, totals, RowKind.UPDATE_AFTER));
    }
  }

  private static <T, A, O> KeyedFlow.OnRecord<T, A, O> updating(
      StateTtl ttl, Aggregator<T, A> aggregator, Class<O> resultType, Result<T, A, O> result) {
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
      if (Weights.onlyRenews(row)) {
        renew(ttl, result, row, state, out);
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
    };
  }
}
