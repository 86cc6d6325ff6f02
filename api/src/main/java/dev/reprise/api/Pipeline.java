package dev.reprise.api;

import java.time.InstantSource;
import java.util.random.RandomGenerator;

/** Where a dataflow starts. Deployment binds the names of its inputs and outputs to folders. */
public interface Pipeline {
  /** Adds a source operator called {@code name}, which reads the input of that name as JSON. */
  default <T> Input<T> read(String name, Class<T> type) {
    return read(name, type, Format.json());
  }

  <T> Input<T> read(String name, Class<T> type, Format<? super T> format);

  /** The value given with {@code --set key=value}. Submitting without it fails. */
  String parameter(String key);

  /** The value given with {@code --set key=value}, or {@code fallback}. */
  String parameter(String key, String fallback);

  /**
   * Reads and writes single values as a message would hold them, such as Kafka's keys. The format
   * can't be one with a registry.
   */
  <T> Format.Custom<T> codec(Class<T> type, Format<? super T> format);

  /** Declares a lookup. Questions and answers may be of any type that a record may hold. */
  <Q, A> Lookup.Builder<Q, A> lookup(String name, Class<Q> questionType, Class<A> answerType);

  /**
   * The recorded clock. {@code Instant.now()} and its like read the same one, except in a test
   * whose definition is a lambda or has fields.
   */
  InstantSource clock();

  /** Values that replay, as do those of {@code new Random()} where {@link #clock} says. */
  RandomGenerator random();

  /**
   * Declares a counter. Each operator that adds to it has its own count, which a restart resets.
   */
  Counter counter(String name);

  /** Declares a gauge. */
  Gauge gauge(String name);
}
