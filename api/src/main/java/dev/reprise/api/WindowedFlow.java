package dev.reprise.api;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A keyed stream divided into windows. Each non-empty window gives one result, at the time {@code
 * end - 1}, once the watermark has reached that time.
 *
 * <p>A record that arrives after one of its windows has closed still counts in those that are open.
 * It is also counted as late in the pipeline's status, and goes to {@link #lateTo}. For sessions, a
 * record at or before the watermark is late unless it lies inside one that is still open, since it
 * might belong to one that has closed.
 */
public interface WindowedFlow<K, T> {
  @FunctionalInterface
  interface Result<K, A, R> {
    R of(K key, Window window, A total);
  }

  @FunctionalInterface
  interface PairResult<K, A, B, R> {
    R of(K key, Window window, A first, B second);
  }

  /**
   * Keeps each window open this much longer after its result. A record that arrives in that time
   * gives the window's result again, with the new total.
   */
  WindowedFlow<K, T> allowLateness(Duration lateness);

  /** Attaches steps to the records that missed a window. */
  WindowedFlow<K, T> lateTo(Consumer<Flow<T>> steps);

  /** Writes each record that missed a window to the output called {@code output}. */
  default WindowedFlow<K, T> lateTo(String output) {
    return lateTo(late -> late.writeTo(output));
  }

  /**
   * Has each task add up its own records of the keys that {@code hot} chooses, so that no one task
   * must handle them all. That adds an operator, with {@code -hot} after this one's name. The
   * aggregates must not depend on the order of records. It is not for sessions.
   *
   * <p>With 69% of the records on one key, it was 1.4 times as fast on 28 cores, and slower on 8
   * (journal/hot-keys.md). It is off unless called because it makes each record dearer. Call it
   * when the one task that has a hot key is the limit.
   */
  WindowedFlow<K, T> spreading(Predicate<? super K> hot);

  <A, R> Flow<R> aggregate(
      String name, Class<R> resultType, Aggregate<T, A> aggregate, Result<K, A, R> result);

  <A, B, R> Flow<R> aggregate(
      String name,
      Class<R> resultType,
      Aggregate<T, A> first,
      Aggregate<T, B> second,
      PairResult<K, A, B, R> result);
}
