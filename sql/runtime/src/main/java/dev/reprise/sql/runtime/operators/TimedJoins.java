package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Either;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** Joins that forget a row once no partner can come. Their inputs and their results only append. */
public final class TimedJoins {
  private TimedJoins() {}

  /**
   * Pairs each left row with the right ones whose time is from {@code lower} to {@code upper}
   * milliseconds after its own. A row of an outer side is given alone when it is forgotten, if it
   * has had no partner. A late row is counted, and pairs with whatever is still kept.
   */
  public static <K, L, R, O> Flow<O> interval(
      KeyedFlow<K, L> lefts,
      KeyedFlow<K, R> rights,
      String name,
      JoinRule<L, R, O> rule,
      ToLongFunction<L> leftTime,
      ToLongFunction<R> rightTime,
      long lower,
      long upper) {
    IntervalSide<L, R, O> left = new IntervalSide<>("left", rule, leftTime, lower, upper);
    IntervalSide<R, L, O> right =
        new IntervalSide<>("right", rule.mirrored(), rightTime, -upper, -lower);
    return lefts
        .connect(rights)
        .keeping(left.rows.field(), left.unpaired, right.rows.field(), right.unpaired)
        .process(
            name,
            Long.class,
            rule.resultType(),
            (either, state, out) -> {
              switch (either) {
                case Either.Left<L, R>(L row) -> left.take(row, right, state, out);
                case Either.Right<L, R>(R row) -> right.take(row, left, state, out);
              }
            },
            (_, state, out) -> {
              long now = Objects.requireNonNull(state.remove());
              left.expire(now, state, out);
              right.expire(now, state, out);
            });
  }

  /**
   * Joins the rows of a key, which includes their window, when the watermark closes that window. A
   * row that comes after that is counted as late.
   */
  public static <K, L, R, O> Flow<O> window(
      KeyedFlow<K, L> lefts,
      KeyedFlow<K, R> rights,
      String name,
      JoinRule<L, R, O> rule,
      ToLongFunction<L> leftClosesAt,
      ToLongFunction<R> rightClosesAt) {
    StateField<ListState<L>> left = StateField.list("left", rule.leftType());
    StateField<ListState<R>> right = StateField.list("right", rule.rightType());
    return lefts
        .connect(rights)
        .keeping(left, right)
        .process(
            name,
            Boolean.class,
            rule.resultType(),
            (either, state, _) -> {
              switch (either) {
                case Either.Left<L, R>(L row) -> hold(row, leftClosesAt, state, left);
                case Either.Right<L, R>(R row) -> hold(row, rightClosesAt, state, right);
              }
            },
            (_, state, out) -> {
              rule.joinAll(state.get(left), state.get(right), out);
              state.get(left).clear();
              state.get(right).clear();
            });
  }

  private static <T> void hold(
      T row, ToLongFunction<T> closesAt, KeyState<?> state, StateField<ListState<T>> field) {
    if (WindowAggregates.wakesOnTime(state, closesAt.applyAsLong(row))) {
      state.get(field).add(row);
    }
  }

  /**
   * One side's view of an interval join, in which it is the left. The key's value is its timer's
   * time.
   */
  private record IntervalSide<L, R, O>(
      TimeQueue<L> rows,
      StateField<MapState<Arrival, Boolean>> unpaired,
      JoinRule<L, R, O> rule,
      ToLongFunction<L> time,
      long lower,
      long upper) {
    IntervalSide(
        String name, JoinRule<L, R, O> rule, ToLongFunction<L> time, long lower, long upper) {
      this(
          new TimeQueue<>(name, rule.leftType()),
          StateField.map(name + "_unpaired", Arrival.class, Boolean.class),
          rule,
          time,
          lower,
          upper);
    }

    void take(L row, IntervalSide<R, L, O> others, KeyState<Long> state, Emitter<O> out) {
      long at = time.applyAsLong(row);
      if (at <= state.watermark()) {
        state.countLate();
      }
      boolean paired = false;
      for (Map.Entry<Arrival, R> other : others.rows.between(state, at + lower, at + upper)) {
        if (rule.condition().test(row, other.getValue())) {
          paired = true;
          out.emit(rule.result().of(row, other.getValue(), 1));
          if (rule.rightOuter()) {
            state.get(others.unpaired).remove(other.getKey());
          }
        }
      }
      boolean alone = rule.leftOuter() && !paired;
      if (at + upper > state.watermark()) {
        Arrival arrival = rows.add(state, at, row);
        if (alone) {
          state.get(unpaired).put(arrival, true);
        }
        TimeQueue.wakeBy(at + upper, state);
      } else if (alone) {
        out.emit(rule.result().of(row, null, 1));
      }
    }

    void expire(long now, KeyState<Long> state, Emitter<O> out) {
      SortedMapState<Arrival, L> kept = state.get(rows.field());
      while (!kept.isEmpty()) {
        Map.Entry<Arrival, L> entry = Objects.requireNonNull(kept.firstEntry());
        Arrival arrival = entry.getKey();
        if (arrival.time() + upper > now) {
          TimeQueue.wakeBy(arrival.time() + upper, state);
          return;
        }
        if (rule.leftOuter() && state.get(unpaired).remove(arrival) != null) {
          out.emit(rule.result().of(entry.getValue(), null, 1));
        }
        kept.remove(arrival);
      }
    }
  }
}
