package dev.reprise.engine.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings {@link Poll}s into the JDK's loops that a small input can make endless: a regular
 * expression's search, and a stream of generated values. Each gives what the JDK's method would.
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
    return new Text(text, Compartment.of(caller).threads);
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
    OwnThreads own = Compartment.of(caller).threads;
    return values.peek(_ -> own.pollAndLook());
  }

  public static LongStream values(LongStream values, Lookup caller) {
    OwnThreads own = Compartment.of(caller).threads;
    return values.peek(_ -> own.pollAndLook());
  }

  public static DoubleStream values(DoubleStream values, Lookup caller) {
    OwnThreads own = Compartment.of(caller).threads;
    return values.peek(_ -> own.pollAndLook());
  }

  public static <T> Stream<T> values(Stream<T> values, Lookup caller) {
    OwnThreads own = Compartment.of(caller).threads;
    return values.peek(_ -> own.pollAndLook());
  }
}
