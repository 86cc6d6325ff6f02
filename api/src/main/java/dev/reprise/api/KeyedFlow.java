package dev.reprise.api;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stream divided by key. Operators are named because snapshots and bundles refer to them. */
public interface KeyedFlow<K, T> {
  /** Handles one record. Its results take the record's event time. */
  @FunctionalInterface
  interface OnRecord<T, S, R> {
    void handle(T record, KeyState<S> state, Emitter<R> out);
  }

  /** Handles the timer of one key. Its results take the timer's time. */
  @FunctionalInterface
  interface OnTimer<K, S, R> {
    void handle(K key, KeyState<S> state, Emitter<R> out);

    /** For an operator that sets no timers. */
    static <K, S, R> OnTimer<K, S, R> none() {
      return (_, _, _) -> {
        throw new IllegalStateException("a timer was set, but process was given no timer function");
      };
    }
  }

  /** Gives a key's new value in a broadcast table, or null to remove it. */
  @FunctionalInterface
  interface Update<T, V> {
    @Nullable V apply(T record, @Nullable V old);
  }

  /**
   * Replaces each record and keeps its key. It runs before records are sent on, so what it leaves
   * out is neither shuffled nor recorded.
   */
  <R> KeyedFlow<K, R> mapValues(Class<R> type, Function<? super T, ? extends R> function);

  /**
   * Gives each key of the next {@code process} these lists, maps, totals and timers beside its
   * value.
   */
  KeyedFlow<K, T> keeping(StateField<?>... fields);

  /**
   * Makes the state of the next {@code process} expire. The value, each total, each list element
   * and each map entry is gone once the watermark is {@code lifetime} past the latest event time at
   * which it was written. A timer does not expire, and finds all that was there at its time. Every
   * input but a table must have an event time.
   */
  KeyedFlow<K, T> expireAfter(Duration lifetime);

  /**
   * Holds each record back from the next {@code process} until the watermark has reached its time,
   * so that a key's records and timers come in order of event time. A record that is too late for
   * that is counted, and goes to {@code late} instead.
   */
  KeyedFlow<K, T> inTimeOrder(Consumer<Flow<T>> late);

  /** As the other, with late records written to the output called {@code lateOutput}. */
  default KeyedFlow<K, T> inTimeOrder(String lateOutput) {
    return inTimeOrder(late -> late.writeTo(lateOutput));
  }

  /** Adds an operator that keeps a table with a value for each key, for others to read. */
  <V> Broadcast<K, V> broadcast(String name, Class<V> valueType, Update<T, V> update);

  /** Adds an operator that keeps each key's latest record, for others to read. */
  Broadcast<K, T> broadcast(String name);

  /**
   * Gives each task of the next operator a copy of these tables. The operator's inputs wait until a
   * table's bounded inputs have been loaded. A table whose input has event time holds that
   * operator's watermark back like any input; one that is untimed does so only with {@link
   * #inTimeOrder}.
   */
  KeyedFlow<K, T> reading(Broadcast<?, ?>... tables);

  /** Adds an operator that keeps state and an event-time timer for each key. */
  <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer);

  /** Adds an operator that keeps state for each key, and sets no timers. */
  default <S, R> Flow<R> process(
      String name, Class<S> stateType, Class<R> resultType, OnRecord<T, S, R> onRecord) {
    return process(name, stateType, resultType, onRecord, OnTimer.none());
  }

  /**
   * Adds an operator that also calls {@code onEnd} at the end of bounded input, once for each key
   * that holds state, after its timers. The key's state is then gone. Those results have the
   * highest event time, so they can go to outputs and to {@code process}, but not to windows or
   * joins.
   */
  <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer,
      OnTimer<K, S, R> onEnd);

  WindowedFlow<K, T> window(Windows windows);

  /** Divides each key's records into sessions, which end {@code gap} after their last record. */
  WindowedFlow<K, T> sessions(Duration gap);

  /** Divides each key's records into sessions, which each record keeps open for its own gap. */
  WindowedFlow<K, T> sessions(Function<? super T, Duration> gap);

  /** Brings two flows with one kind of key to the next operator, where they share its state. */
  <B> KeyedFlow<K, Either<T, B>> connect(KeyedFlow<K, B> right);

  /**
   * Pairs each record with those of {@code right} that have its key, and a time from {@code lower}
   * to {@code upper} after its own. Both bounds are included, and may be negative.
   */
  <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Duration lower, Duration upper);

  /** Pairs each record with those of {@code right} that have its key, in each window they share. */
  <B> JoinedFlow<T, B> join(KeyedFlow<K, B> right, Windows windows);

  /** Starts an operator with no state, which spreads the steps behind it over all tasks by key. */
  Flow<T> operator(String name);
}
