package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import java.util.BitSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a join makes of the rows of one key.
 *
 * @param leftOuter whether a left row with no partner gives a result, with null for the right one
 */
public record JoinRule<L, R, O>(
    Class<L> leftType,
    Class<R> rightType,
    boolean leftOuter,
    boolean rightOuter,
    BiPredicate<L, R> condition,
    Class<O> resultType,
    Result<L, R, O> result) {
  /** Makes the result of a pair, or of a row alone. A weight of -1 retracts it. */
  @FunctionalInterface
  public interface Result<L, R, O> {
    O of(@Nullable L left, @Nullable R right, int weight);
  }

  /** The same join with its sides exchanged, so that one piece of code serves both. */
  @SuppressWarnings("ArgumentSelectionDefectChecker")
  JoinRule<R, L, O> mirrored() {
    return new JoinRule<>(
        rightType,
        leftType,
        rightOuter,
        leftOuter,
        (right, left) -> condition.test(left, right),
        resultType,
        (right, left, weight) -> result.of(left, right, weight));
  }

  /** Joins rows that are all known. Only the left ones may be retractions. */
  void joinAll(Iterable<L> lefts, Iterable<R> rights, Emitter<O> out) {
    BitSet pairedRights = new BitSet();
    for (L left : lefts) {
      boolean paired = false;
      int index = 0;
      for (R right : rights) {
        if (condition.test(left, right)) {
          out.emit(result.of(left, right, Weights.of(left)));
          pairedRights.set(index);
          paired = true;
        }
        index++;
      }
      if (!paired && leftOuter) {
        out.emit(result.of(left, null, Weights.of(left)));
      }
    }
    if (rightOuter) {
      int index = 0;
      for (R right : rights) {
        if (!pairedRights.get(index++)) {
          out.emit(result.of(null, right, 1));
        }
      }
    }
  }
}
