package dev.reprise.api;

import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Folds records into a total. Sliding windows share partial totals, so {@code merge} must be
 * associative. Neither function may change its arguments.
 *
 * @param type the total's type, which is stored as state
 * @param ofOne the total of one record
 * @param merge the total of an earlier and a later total
 */
public record Aggregate<T, A>(Class<A> type, Function<T, A> ofOne, BinaryOperator<A> merge) {
  public static <T> Aggregate<T, Long> count() {
    return sum(record -> 1);
  }

  /** A sum that fails on overflow. */
  public static <T> Aggregate<T, Long> sum(ToLongFunction<T> value) {
    return new Aggregate<>(Long.class, value::applyAsLong, Math::addExact);
  }

  public static <T> Aggregate<T, Long> min(ToLongFunction<T> value) {
    return new Aggregate<>(Long.class, value::applyAsLong, Math::min);
  }

  public static <T> Aggregate<T, Long> max(ToLongFunction<T> value) {
    return new Aggregate<>(Long.class, value::applyAsLong, Math::max);
  }
}
