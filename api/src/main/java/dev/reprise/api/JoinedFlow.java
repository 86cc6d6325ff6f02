package dev.reprise.api;

import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Two keyed streams whose records pair up by key and event time. Each pair is emitted once, as soon
 * as its second record arrives. Records are kept only for as long as a partner may still come.
 *
 * <p>A record is late if a partner of its may already have been let go. It is counted in the
 * pipeline's status, goes to {@link #lateTo}, and pairs up only in windows that are still open.
 */
public interface JoinedFlow<A, B> {
  /** Makes a pair's result. In an interval join, the window is the left record's interval. */
  @FunctionalInterface
  interface Result<A, B extends @Nullable Object, R> {
    R of(A left, B right, Window window);
  }

  /** Keeps records this much longer, so that those this far behind the watermark still pair up. */
  JoinedFlow<A, B> allowLateness(Duration lateness);

  /** Attaches steps to each side's late records. */
  JoinedFlow<A, B> lateTo(Consumer<Flow<A>> left, Consumer<Flow<B>> right);

  /** Writes each side's late records to an output. */
  default JoinedFlow<A, B> lateTo(String leftOutput, String rightOutput) {
    return lateTo(late -> late.writeTo(leftOutput), late -> late.writeTo(rightOutput));
  }

  /** Adds an operator that gives a result for each pair. */
  <R> Flow<R> inner(String name, Class<R> resultType, Result<A, B, R> result);

  default <R> Flow<R> inner(String name, Class<R> resultType, BiFunction<A, B, R> result) {
    return inner(name, resultType, (left, right, _) -> result.apply(left, right));
  }

  /**
   * Adds an operator that gives a result for each pair, and one with a null right side for each
   * left record that has found no partner by the time that none can come.
   */
  <R> Flow<R> leftOuter(String name, Class<R> resultType, Result<A, @Nullable B, R> result);

  default <R> Flow<R> leftOuter(
      String name, Class<R> resultType, BiFunction<A, @Nullable B, R> result) {
    return leftOuter(name, resultType, (left, right, _) -> result.apply(left, right));
  }
}
