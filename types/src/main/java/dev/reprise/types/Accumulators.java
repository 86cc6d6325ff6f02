package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies the JDK's builders, counters and statistics, whose text shows any change to them. */
final class Accumulators {
  private Accumulators() {}

  /** Null if the value is none of those. */
  @SuppressWarnings({"UnnecessaryStringBuilder", "JdkObsolete"})
  static @Nullable Object copy(Object value) {
    return switch (value) {
      case Object _ when !CompiledClasses.isJdks(value.getClass()) -> null;
      case StringBuilder it -> new StringBuilder(it);
      case StringBuffer it -> new StringBuffer(it);
      case AtomicBoolean it -> new AtomicBoolean(it.get());
      case AtomicInteger it -> new AtomicInteger(it.get());
      case AtomicLong it -> new AtomicLong(it.get());
      case AtomicIntegerArray it ->
          new AtomicIntegerArray(IntStream.range(0, it.length()).map(it::get).toArray());
      case AtomicLongArray it ->
          new AtomicLongArray(IntStream.range(0, it.length()).mapToLong(it::get).toArray());
      case LongAdder it -> with(new LongAdder(), LongAdder::add, it.sum());
      case DoubleAdder it -> with(new DoubleAdder(), DoubleAdder::add, it.sum());
      case IntSummaryStatistics it ->
          with(new IntSummaryStatistics(), IntSummaryStatistics::combine, it);
      case LongSummaryStatistics it ->
          with(new LongSummaryStatistics(), LongSummaryStatistics::combine, it);
      case DoubleSummaryStatistics it ->
          with(new DoubleSummaryStatistics(), DoubleSummaryStatistics::combine, it);
      default -> null;
    };
  }

  private static <A, T> A with(A empty, BiConsumer<A, T> add, T contents) {
    add.accept(empty, contents);
    return empty;
  }
}
