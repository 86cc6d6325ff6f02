package dev.reprise.api;

import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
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
  /** An {@link #ofOne} that can be called without boxing. */
  public record LongOf<T>(ToLongFunction<T> unboxed) implements Function<T, Long> {
    @Override
    public Long apply(T record) {
      return unboxed.applyAsLong(record);
    }
  }

  /** A {@link #merge} that can be called without boxing. */
  public record LongMerge(LongBinaryOperator unboxed) implements BinaryOperator<Long> {
    @Override
    public Long apply(Long earlier, Long later) {
      return unboxed.applyAsLong(earlier, later);
    }
  }

  /** A total that is a number, which is the cheapest kind. */
  public static <T> Aggregate<T, Long> ofLongs(ToLongFunction<T> value, LongBinaryOperator merge) {
    return new Aggregate<>(Long.class, new LongOf<>(value), new LongMerge(merge));
  }

  public static <T> Aggregate<T, Long> count() {
    return sum(record -> 1);
  }

  /** A sum that fails on overflow. */
  public static <T> Aggregate<T, Long> sum(ToLongFunction<T> value) {
    return ofLongs(value, Math::addExact);
  }

  public static <T> Aggregate<T, Long> min(ToLongFunction<T> value) {
    return ofLongs(value, Math::min);
  }

  public static <T> Aggregate<T, Long> max(ToLongFunction<T> value) {
    return ofLongs(value, Math::max);
  }
}
