package dev.reprise.engine.graph;

import dev.reprise.api.Emitter;
import dev.reprise.api.Format;
import dev.reprise.data.batch.CaseRows;
import dev.reprise.data.batch.RowCodec;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A stateless step inside a stage. Steps form a tree, whose leaves write to the stage's ports. */
public sealed interface FusedStep {
  /** The steps at the ends of a tree, which write to ports. */
  static List<FusedStep> leaves(List<FusedStep> steps) {
    return steps.stream()
        .flatMap(step ->
            switch (step) {
              case Mapped<?, ?> it -> leaves(it.next).stream();
              case Filtered<?> it -> leaves(it.next).stream();
              case FlatMapped<?, ?> it -> leaves(it.next).stream();
              case ToEdge _, Forwarded<?> _, Nearby _, ToSink<?> _ -> Stream.of(step);
            })
        .toList();
  }

  /** The ports that a tree writes to. */
  static Set<Integer> ports(List<FusedStep> steps) {
    return leaves(steps).stream().map(leaf -> ((Leaf) leaf).port()).collect(Collectors.toSet());
  }

  /** The steps that take this one's results. */
  default List<FusedStep> next() {
    return List.of();
  }

  /** Keeps the records of a class, which if it is {@code exact} has no subclasses. */
  record OfClass<T>(Class<?> type, boolean exact) implements Predicate<T> {
    @Override
    public boolean test(T record) {
      // Unless the JIT knows the class, comparing it is far quicker than asking it.
      return exact ? record.getClass() == type : type.isInstance(record);
    }
  }

  /**
   * Keeps the records that take one of the two ways to a spread window.
   *
   * @param inLine takes the place of {@code usual} if {@link Logic.PassingLate#isInLine}
   */
  record SpreadWay<T>(Predicate<T> usual, Predicate<T> inLine) implements Predicate<T> {
    @Override
    public boolean test(T record) {
      return usual.test(record);
    }
  }

  /** Keeps every record, and gives it the time that the function makes of its own. */
  record Retiming<T>(LongUnaryOperator time) implements Predicate<T> {
    @Override
    public boolean test(T record) {
      throw new IllegalStateException("only a task knows the time");
    }
  }

  /** The end of a tree. */
  interface Leaf {
    int port();
  }

  record Mapped<T, R>(Function<? super T, ? extends R> function, List<FusedStep> next)
      implements FusedStep {}

  record Filtered<T>(Predicate<? super T> keep, List<FusedStep> next) implements FusedStep {}

  record FlatMapped<T, R>(BiConsumer<? super T, Emitter<R>> function, List<FusedStep> next)
      implements FusedStep {}

  /** How a record of type {@code S} becomes a key and a value. */
  record Keying<S, K, T>(
      Class<K> keyType,
      Function<? super S, ? extends K> key,
      CarriedType<T> type,
      Function<? super S, ? extends T> value,
      Supplier<RowCodec<T>> rows) {
    public Keying(
        Class<K> keyType,
        Function<? super S, ? extends K> key,
        CarriedType<T> type,
        Function<? super S, ? extends T> value) {
      this(keyType, key, type, value, () -> type.rows(keyType));
    }

    /** Sends each value as the first or the second case of a union, in the columns that it had. */
    <R> Keying<S, K, R> asCase(
        CarriedType<R> union, boolean first, Function<T, R> wrap, Function<R, T> unwrap) {
      return new Keying<>(
          keyType,
          key,
          union,
          it -> wrap.apply(value.apply(it)),
          () -> CaseRows.of(union.rows(keyType), first, unwrap, rows.get()));
    }

    /** Sends rows that can share a batch with any others of the type. */
    Keying<S, K, T> amongOthers() {
      return new Keying<>(keyType, key, type, value);
    }

    <R> Keying<S, K, R> then(CarriedType<R> resultType, Function<? super T, ? extends R> function) {
      return new Keying<>(keyType, key, resultType, it -> function.apply(value.apply(it)));
    }
  }

  record ToEdge(int port, Keying<?, ?, ?> keying) implements FusedStep, Leaf {}

  /** To the task of the next operator that has this task's index. */
  record Forwarded<T>(int port, CarriedType<T> type) implements FusedStep, Leaf {}

  /** Likewise, but each key stays apart, as its bytes and a number that give it to that task. */
  record Nearby(int port, Keying<?, ?, ?> keying) implements FusedStep, Leaf {}

  record ToSink<T>(int port, Class<T> type, Format<? super T> format) implements FusedStep, Leaf {}
}
