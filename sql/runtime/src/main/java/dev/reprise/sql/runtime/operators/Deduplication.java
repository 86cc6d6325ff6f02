package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.ValueCopier;
import dev.reprise.sql.runtime.RowKind;
import dev.reprise.sql.runtime.ScriptRow;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one record of each key. The input must only append. */
public final class Deduplication {
  private Deduplication() {}

  /** Makes a result, or null to leave that change out. */
  @FunctionalInterface
  public interface Result<T, O> {
    @Nullable O of(T record, RowKind kind);
  }

  /** Passes on the first record of each key to arrive. */
  public static <K, T> Flow<T> first(KeyedFlow<K, T> records, String name, Class<T> type) {
    return first(records, name, StateTtl.NONE, type);
  }

  /** The same, but a key is forgotten so long after its first record. */
  public static <K, T> Flow<T> first(
      KeyedFlow<K, T> records, String name, StateTtl ttl, Class<T> type) {
    return ttl.process(
        records,
        List.of(),
        name,
        Boolean.class,
        type,
        (record, state, out) -> {
          if (state.get() == null) {
            state.set(true);
            out.emit(record);
          }
        });
  }

  /**
   * Passes on each key's earliest record, once the watermark has reached its time. A record that is
   * at or before the watermark is counted as late, and dropped.
   */
  public static <K, T> Flow<T> earliest(
      KeyedFlow<K, T> records, String name, Class<T> type, ToLongFunction<T> timeMillis) {
    return earliest(records, name, StateTtl.NONE, type, timeMillis);
  }

  /** The same, but a key is forgotten so long after that record came. One that waits is kept. */
  public static <K, T> Flow<T> earliest(
      KeyedFlow<K, T> records,
      String name,
      StateTtl ttl,
      Class<T> type,
      ToLongFunction<T> timeMillis) {
    StateField<ListState<T>> waiting = StateField.list("waiting", type);
    return ttl.process(
        records.keeping(waiting),
        List.of(),
        name,
        Long.class,
        type,
        (record, state, _) -> {
          long time = timeMillis.applyAsLong(record);
          if (time <= state.watermark()) {
            state.countLate();
            return;
          }
          T held = state.get() == null ? state.get(waiting).first() : null;
          if (time < state.orElse(held == null ? Long.MAX_VALUE : timeMillis.applyAsLong(held))) {
            state.wakeAt(state.set(time));
            state.get(waiting).clear();
            state.get(waiting).add(record);
          }
        },
        (_, state, out) -> Weights.emit(out, state.get(waiting).removeFirst()));
  }

  /**
   * Keeps each key's best record so far, and says so whenever that changes.
   *
   * @param replaces whether a new record, which is its first argument, replaces the kept one
   */
  public static <K, T, O> Flow<O> best(
      KeyedFlow<K, T> records,
      String name,
      Class<T> type,
      BiPredicate<T, T> replaces,
      Class<O> resultType,
      Result<T, O> result) {
    return best(records, null, name, StateTtl.NONE, type, replaces, resultType, result);
  }

  /** The same, but a record is forgotten so long after it was kept, or was among the repeats. */
  public static <K, T, O> Flow<O> best(
      KeyedFlow<K, T> records,
      @Nullable KeyedFlow<K, T> repeats,
      String name,
      StateTtl ttl,
      Class<T> type,
      BiPredicate<T, T> replaces,
      Class<O> resultType,
      Result<T, O> result) {
    return ttl.process(
        records,
        repeats,
        List.of(),
        name,
        type,
        resultType,
        (record, state, out) -> {
          T kept = state.get();
          if (kept == null) {
            Weights.emit(out, result.of(copy(state.set(record), state), RowKind.INSERT));
          } else if (replaces.test(copy(record, state), copy(kept, state))
              && (!Weights.cancel(kept, state.set(record)) || ttl.resends())) {
            Weights.emit(out, result.of(kept, RowKind.UPDATE_BEFORE));
            Weights.emit(out, result.of(copy(record, state), RowKind.UPDATE_AFTER));
          }
        },
        (repeat, state, out) -> {
          if (repeat.equals(state.get()) && ttl.renew(state)) {
            Weights.renew(out, result.of(repeat, RowKind.UPDATE_AFTER));
          }
        },
        null);
  }

  /** A pipeline's own functions may change their records. A script's rows need no copies. */
  @SuppressWarnings("unchecked") // The state holds these records.
  private static <T> T copy(T record, KeyState<T> state) {
    return record instanceof ScriptRow ? record : ((ValueCopier<T>) state).copy(record);
  }
}
