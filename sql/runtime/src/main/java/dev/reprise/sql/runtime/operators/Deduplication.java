package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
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
    return first(Incoming.plain(records), name, StateTtl.NONE, type, Outgoing.plain(type));
  }

  /** Passes on each key's first record, and forgets the key a lifetime after that was written. */
  public static <K, I, T, D> Flow<D> first(
      Incoming<K, I, T> records, String name, StateTtl ttl, Class<T> type, Outgoing<T, D> results) {
    // Only a dated record can be renewed, so no other is kept.
    StateField<ListState<T>> kept = StateField.list(Scripted.OPTIONAL_FIELD + "first", type);
    var keys =
        new ExpiringKeys<K, I, T, Boolean, T, D>(
            records,
            results,
            ttl,
            (record, state, out) -> {
              if (state.get() == null) {
                state.set(true);
                if (records.dated()) {
                  state.get(kept).add(record);
                }
                out.emit(record);
              }
            });
    if (records.dated()) {
      keys.keeping(List.of(kept))
          .renewedIf((it, state) -> it.equals(requireNonNullElse(state.get(kept).first(), it)))
          .showing((_, state, out) -> state.get(kept).forEach(out::emit));
    }
    return Described.as("a first record").behind(keys.process(name, Boolean.class));
  }

  /**
   * Passes on each key's earliest record, once the watermark has reached its time. A record that is
   * at or before the watermark is counted as late, and dropped.
   */
  public static <K, T> Flow<T> earliest(
      KeyedFlow<K, T> records, String name, Class<T> type, ToLongFunction<T> timeMillis) {
    return earliest(records, name, StateTtl.NONE, type, Outgoing.plain(type), timeMillis);
  }

  /** The same, but a key is forgotten so long after that record came. One that waits is kept. */
  public static <K, T, D> Flow<D> earliest(
      KeyedFlow<K, T> records,
      String name,
      StateTtl ttl,
      Class<T> type,
      Outgoing<T, D> results,
      ToLongFunction<T> timeMillis) {
    StateField<ListState<T>> waiting = StateField.list("waiting", type);
    KeyedFlow.OnRecord<T, Long, T> hold =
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
        };
    Flow<D> earliest =
        new ExpiringKeys<>(Incoming.plain(records.keeping(waiting)), results, ttl, hold)
            .onTimer((_, state, out) -> Weights.emit(out, state.get(waiting).removeFirst()))
            .process(name, Long.class);
    return Described.as("an earliest record")
        .<T>placing("time function", it -> Long.toString(timeMillis.applyAsLong(it)))
        .behind(earliest);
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
    return best(
        Incoming.plain(records),
        name,
        StateTtl.NONE,
        type,
        replaces,
        Outgoing.plain(resultType),
        result);
  }

  /** Keeps each key's best record, and forgets it a lifetime after it or an equal one came. */
  public static <K, I, T, O, D> Flow<D> best(
      Incoming<K, I, T> records,
      String name,
      StateTtl ttl,
      Class<T> type,
      BiPredicate<T, T> replaces,
      Outgoing<O, D> results,
      Result<T, O> result) {
    KeyedFlow.OnRecord<T, T, O> compare =
        (record, state, out) -> {
          T kept = state.get();
          if (kept == null) {
            Weights.emit(out, result.of(copy(state.set(record), state), RowKind.INSERT));
          } else if (replaces.test(copy(record, state), copy(kept, state))) {
            if (!Weights.cancel(kept, state.set(record))) {
              Weights.emit(out, result.of(kept, RowKind.UPDATE_BEFORE));
              Weights.emit(out, result.of(copy(record, state), RowKind.UPDATE_AFTER));
            }
          } else if (ttl.expires() && record.equals(kept)) {
            state.set(record);
          }
        };
    Flow<D> changes =
        new ExpiringKeys<>(records, results, ttl, compare)
            .renewedIf((record, state) -> record.equals(state.get()))
            .showing((_, state, out) ->
                Weights.emit(out, result.of(requireNonNull(state.get()), RowKind.INSERT)))
            .process(name, type);
    var best =
        new Aggregate<>(
            type, records.row(), (kept, next) -> replaces.test(next, kept) ? next : kept);
    return Described.as("a best record").total("choice of the best", best).behind(changes);
  }

  /** A pipeline's own functions may change their records. A script's rows need no copies. */
  @SuppressWarnings("unchecked") // The state holds these records.
  private static <T> T copy(T record, KeyState<T> state) {
    return record instanceof ScriptRow ? record : ((ValueCopier<T>) state).copy(record);
  }
}
