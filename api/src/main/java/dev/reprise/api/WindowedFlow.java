package dev.reprise.api;

/**
 * A keyed stream divided into windows. Each non-empty window gives one result, at the time {@code
 * end - 1}, once the watermark has reached that time.
 *
 * <p>A record that arrives after one of its windows has closed still counts in those that are open.
 * It is also counted as late in the pipeline's status, and goes to {@link #lateTo}.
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

  /** Writes each record that missed a window to the output called {@code output}. */
  WindowedFlow<K, T> lateTo(String output);

  <A, R> Flow<R> aggregate(
      String name, Class<R> resultType, Aggregate<T, A> aggregate, Result<K, A, R> result);

  <A, B, R> Flow<R> aggregate(
      String name,
      Class<R> resultType,
      Aggregate<T, A> first,
      Aggregate<T, B> second,
      PairResult<K, A, B, R> result);
}
