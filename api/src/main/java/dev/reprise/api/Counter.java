package dev.reprise.api;

/**
 * A count that the pipeline's functions add to, for status and the metrics. Code can't read it, so
 * it has no part in a replay.
 */
public interface Counter {
  /** The amount must not be negative. */
  void add(long amount);

  default void increment() {
    add(1);
  }
}
