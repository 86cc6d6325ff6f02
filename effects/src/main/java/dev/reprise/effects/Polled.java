package dev.reprise.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collector;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Brings {@link Poll}s into the JDK's loops that a small input can make endless: a regular
 * expression's search, a stream of generated values, and one that is collected. Each gives what the
 * JDK's method would.
 */
public final class Polled {
  /** A shorter range ends soon enough by itself. */
  private static final long LONG_RANGE = 100_000;

  private Polled() {}

  private record Text(CharSequence text, OwnThreads threads) implements CharSequence {
    @Override
    public char charAt(int index) {
      threads.poll();
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text.toString();
    }
  }

  public static @Nullable CharSequence text(@Nullable CharSequence text, Lookup caller) {
    return text == null ? null : polled(text, caller);
  }

  private static CharSequence polled(CharSequence text, Lookup caller) {
    return new Text(text, Compartment.holding(caller).threads);
  }

  public static boolean matches(String text, String regex, Lookup caller) {
    return Pattern.matches(regex, polled(text, caller));
  }

  public static String replaceAll(String text, String regex, String with, Lookup caller) {
    return Pattern.compile(regex).matcher(polled(text, caller)).replaceAll(with);
  }

  public static String replaceFirst(String text, String regex, String with, Lookup caller) {
    return Pattern.compile(regex).matcher(polled(text, caller)).replaceFirst(with);
  }

  public static String[] split(String text, String regex, Lookup caller) {
    return split(text, regex, 0, caller);
  }

  public static String[] split(String text, String regex, int limit, Lookup caller) {
    return regex == null || regex.length() <= 2
        ? text.split(regex, limit)
        : Pattern.compile(regex).split(polled(text, caller), limit);
  }

  public static Predicate<String> asPredicate(Pattern pattern, Lookup caller) {
    Objects.requireNonNull(pattern);
    return text -> pattern.matcher(text(text, caller)).find();
  }

  public static Predicate<String> asMatchPredicate(Pattern pattern, Lookup caller) {
    Objects.requireNonNull(pattern);
    return text -> pattern.matcher(text(text, caller)).matches();
  }

  public static IntStream range(int from, int to, Lookup caller) {
    return ifLong(IntStream.range(from, to), (long) to - from, caller);
  }

  public static IntStream rangeClosed(int from, int to, Lookup caller) {
    return ifLong(IntStream.rangeClosed(from, to), (long) to - from, caller);
  }

  private static IntStream ifLong(IntStream range, long length, Lookup caller) {
    return length < LONG_RANGE ? range : values(range, caller);
  }

  public static LongStream range(long from, long to, Lookup caller) {
    return ifLong(LongStream.range(from, to), (double) to - from, caller);
  }

  public static LongStream rangeClosed(long from, long to, Lookup caller) {
    return ifLong(LongStream.rangeClosed(from, to), (double) to - from, caller);
  }

  private static LongStream ifLong(LongStream range, double length, Lookup caller) {
    return length < LONG_RANGE ? range : values(range, caller);
  }

  public static IntStream values(IntStream values, Lookup caller) {
    var polling =
        new PollingSpliterator.Ints(values.spliterator(), Compartment.holding(caller).threads);
    return StreamSupport.intStream(polling, values.isParallel()).onClose(values::close);
  }

  public static LongStream values(LongStream values, Lookup caller) {
    var polling =
        new PollingSpliterator.Longs(values.spliterator(), Compartment.holding(caller).threads);
    return StreamSupport.longStream(polling, values.isParallel()).onClose(values::close);
  }

  public static DoubleStream values(DoubleStream values, Lookup caller) {
    var polling =
        new PollingSpliterator.Doubles(values.spliterator(), Compartment.holding(caller).threads);
    return StreamSupport.doubleStream(polling, values.isParallel()).onClose(values::close);
  }

  public static <T> Stream<T> values(Stream<T> values, Lookup caller) {
    var polling =
        new PollingSpliterator.Any<>(values.spliterator(), Compartment.holding(caller).threads);
    return StreamSupport.stream(polling, values.isParallel()).onClose(values::close);
  }

  /** A collector of the pipeline's own class is left as it is, since a library may look for it. */
  public static <T, A, R> @Nullable Collector<T, A, R> collector(
      @Nullable Collector<T, A, R> given, Lookup caller) {
    if (given == null || given.getClass().getClassLoader() != null) {
      return given;
    }
    return new Collecting<>(
        given.supplier(),
        polled(given.accumulator(), caller),
        given.combiner(),
        given.finisher(),
        given.characteristics());
  }

  private record Collecting<T, A, R>(
      Supplier<A> supplier,
      BiConsumer<A, T> accumulator,
      BinaryOperator<A> combiner,
      Function<A, R> finisher,
      Set<Characteristics> characteristics)
      implements Collector<T, A, R> {}

  public static <A, T> @Nullable BiConsumer<A, T> accumulator(
      @Nullable BiConsumer<A, T> given, Lookup caller) {
    return given == null ? null : polled(given, caller);
  }

  private static <A, T> BiConsumer<A, T> polled(BiConsumer<A, T> accumulator, Lookup caller) {
    OwnThreads own = Compartment.holding(caller).threads;
    return (all, next) -> {
      own.pollAndLook();
      accumulator.accept(all, next);
    };
  }
}
