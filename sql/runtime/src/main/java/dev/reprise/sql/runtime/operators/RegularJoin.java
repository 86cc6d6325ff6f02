package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Either;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import java.util.function.Predicate;

/**
 * A join with no bound in time, which keeps every row of both sides. A row of an outer side is
 * given alone while it has no partner, and that result is retracted when one comes.
 */
public final class RegularJoin {
  private RegularJoin() {}

  /**
   * Either side may update. A retraction of a row that is not there is ignored.
   *
   * @param leftCanPair false for a row that needn't be kept, such as one whose key is NULL
   * @param leftRepeats whether a row that is already there only renews it
   */
  public static <K, L, R, O> Flow<O> of(
      KeyedFlow<K, L> lefts,
      KeyedFlow<K, R> rights,
      String name,
      JoinRule<L, R, O> rule,
      Predicate<L> leftCanPair,
      Predicate<R> rightCanPair,
      StateTtl ttl,
      boolean leftRepeats,
      boolean rightRepeats) {
    var both = Both.of(rule, leftCanPair, rightCanPair, ttl, leftRepeats, rightRepeats);
    return both.process(lefts.connect(rights), name, ttl, both::take);
  }

  /** The same, with more rows of either side that only renew those which equal them. */
  public static <K, L, R, O> Flow<O> of(
      KeyedFlow<K, L> lefts,
      KeyedFlow<K, R> rights,
      String name,
      JoinRule<L, R, O> rule,
      Predicate<L> leftCanPair,
      Predicate<R> rightCanPair,
      StateTtl ttl,
      boolean leftRepeats,
      boolean rightRepeats,
      KeyedFlow<K, Either<L, R>> renewals) {
    var both = Both.of(rule, leftCanPair, rightCanPair, ttl, leftRepeats, rightRepeats);
    return both.process(
        lefts.connect(rights).connect(renewals),
        name,
        ttl,
        (either, state, out) -> {
          switch (either) {
            case Either.Left(var row) -> both.take(row, state, out);
            case Either.Right(var row) -> both.renew(row, state);
          }
        });
  }

  private record Both<L, R, O>(Side<L, R, O> left, Side<R, L, O> right) {
    static <L, R, O> Both<L, R, O> of(
        JoinRule<L, R, O> rule,
        Predicate<L> leftCanPair,
        Predicate<R> rightCanPair,
        StateTtl ttl,
        boolean leftRepeats,
        boolean rightRepeats) {
      JoinedRows<L> leftRows = JoinedRows.of("left", rule.leftType(), rule.leftOuter(), ttl);
      JoinedRows<R> rightRows = JoinedRows.of("right", rule.rightType(), rule.rightOuter(), ttl);
      return new Both<>(
          new Side<>(leftRows, rightRows, rule, leftCanPair, leftRepeats),
          new Side<>(rightRows, leftRows, rule.mirrored(), rightCanPair, rightRepeats));
    }

    <K, T> Flow<O> process(
        KeyedFlow<K, T> rows,
        String name,
        StateTtl ttl,
        KeyedFlow.OnRecord<T, Boolean, O> onRecord) {
      return ttl.sweeping(
          rows.keeping(left.own.fields()).keeping(right.own.fields()),
          name,
          Boolean.class,
          left.rule.resultType(),
          onRecord,
          (state, now) -> Math.min(left.own.expire(state, now), right.own.expire(state, now)));
    }

    void take(Either<L, R> either, KeyState<?> state, Emitter<O> out) {
      switch (either) {
        case Either.Left<L, R>(L row) -> left.take(row, state, out);
        case Either.Right<L, R>(R row) -> right.take(row, state, out);
      }
    }

    void renew(Either<L, R> either, KeyState<?> state) {
      switch (either) {
        case Either.Left<L, R>(L row) -> left.own.renew(state, row);
        case Either.Right<L, R>(R row) -> right.own.renew(state, row);
      }
    }
  }

  /** One side's view of the join, in which it is the left. */
  private record Side<L, R, O>(
      JoinedRows<L> own,
      JoinedRows<R> others,
      JoinRule<L, R, O> rule,
      Predicate<L> canPair,
      boolean repeats) {
    void take(L change, KeyState<?> state, Emitter<O> out) {
      int weight = Weights.of(change);
      L row = Weights.inserted(change);
      if (Weights.onlyRenews(change)) {
        renewWithResults(row, state, out);
        return;
      }
      long[] partners = {0};
      if (repeats || canPair.test(row)) {
        if ((repeats && own.renew(state, row)) || !own.accepts(state, row, weight)) {
          return;
        }
        others.forEach(
            state,
            (other, counts) -> {
              if (rule.condition().test(row, other)) {
                partners[0] += counts.copies();
                pair(row, weight, other, counts, state, out);
              }
            });
        own.add(state, row, weight, rule.leftOuter() ? partners[0] : 0);
      }
      if (rule.leftOuter() && partners[0] == 0) {
        out.emit(rule.result().of(row, null, weight));
      }
    }

    private void renewWithResults(L row, KeyState<?> state, Emitter<O> out) {
      boolean[] alone = {true};
      if (canPair.test(row)) {
        if (!own.renew(state, row)) {
          return;
        }
        others.forEach(
            state,
            (other, _) -> {
              if (rule.condition().test(row, other)) {
                alone[0] = false;
                out.emit(rule.result().of(row, other, 0));
              }
            });
      }
      if (rule.leftOuter() && alone[0]) {
        out.emit(rule.result().of(row, null, 0));
      }
    }

    private void pair(
        L row, int weight, R other, JoinedRows.Counts counts, KeyState<?> state, Emitter<O> out) {
      boolean outer = rule.rightOuter();
      for (int i = 0; i < counts.copies(); i++) {
        if (outer && counts.partners() == 0) {
          out.emit(rule.result().of(null, other, -1));
        }
        out.emit(rule.result().of(row, other, weight));
        if (outer && counts.partners() + weight == 0) {
          out.emit(rule.result().of(null, other, 1));
        }
      }
      if (outer) {
        others.add(state, other, 0, counts.partners() + weight);
      }
    }
  }
}
