package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Has state expire by the recorded clock, as Flink's {@code table.exec.state.ttl} does. Nothing is
 * retracted when it goes.
 *
 * @param millis how long state lasts after it was last written, or 0 for ever
 */
public record StateTtl(long millis) {
  public static final StateTtl NONE = new StateTtl(0);

  private static final StateField<TimerState<Boolean>> TIMER =
      StateField.clockTimers("expiry", Boolean.class);

  /** Removes what is due of a key's state. */
  @FunctionalInterface
  interface Sweep<S> {
    /** Returns the earliest deadline of what is left, or {@link Long#MAX_VALUE}. */
    long remove(KeyState<S> state, long now);
  }

  /**
   * When what is written now expires, or 0 for never. It is rounded up by at most a second, so that
   * a busy key seldom moves its timer.
   */
  long deadline() {
    if (millis == 0) {
      return 0;
    }
    long step = Math.clamp(millis / 16, 1, 1000);
    return Math.ceilDiv(System.currentTimeMillis() + millis, step) * step;
  }

  /** Whether a result that has not changed is sent again, to renew later operators' copies. */
  boolean resends() {
    return millis > 0;
  }

  /** A {@code process} in which all of a key's state expires together, once its value has aged. */
  <K, T, S, O> Flow<O> process(
      KeyedFlow<K, T> rows,
      List<? extends StateField<?>> fields,
      String name,
      Class<S> stateType,
      Class<O> resultType,
      KeyedFlow.OnRecord<T, S, O> onRecord) {
    return process(rows, fields, name, stateType, resultType, onRecord, null);
  }

  /**
   * The same with a timer of event time, which does not expire. Nor does any field but those given.
   */
  <K, T, S, O> Flow<O> process(
      KeyedFlow<K, T> rows,
      List<? extends StateField<?>> fields,
      String name,
      Class<S> stateType,
      Class<O> resultType,
      KeyedFlow.OnRecord<T, S, O> onRecord,
      KeyedFlow.@Nullable OnTimer<K, S, O> onTimer) {
    KeyedFlow<K, T> keeping = rows.keeping(fields.toArray(StateField<?>[]::new));
    if (millis == 0) {
      return onTimer == null
          ? keeping.process(name, stateType, resultType, onRecord)
          : keeping.process(name, stateType, resultType, onRecord, onTimer);
    }
    return keeping
        .keeping(TIMER)
        .process(
            name,
            stateType,
            resultType,
            (row, state, out) -> {
              S before = state.get();
              onRecord.handle(row, state, out);
              renewIfWritten(state, before);
            },
            (key, state, out) -> {
              if (onTimer != null && state.get(TIMER).firing() == null) {
                S before = state.get();
                onTimer.handle(key, state, out);
                renewIfWritten(state, before);
                return;
              }
              state.remove();
              for (StateField<?> field : fields) {
                if (state.get(field) instanceof ListState<?> list) {
                  list.clear();
                } else {
                  ((MapState<?, ?>) state.get(field)).clear();
                }
              }
            });
  }

  /** The same with a second flow, of the rows that an earlier DISTINCT drops. */
  <K, T, S, O> Flow<O> process(
      KeyedFlow<K, T> rows,
      @Nullable KeyedFlow<K, T> repeats,
      List<? extends StateField<?>> fields,
      String name,
      Class<S> stateType,
      Class<O> resultType,
      KeyedFlow.OnRecord<T, S, O> onRecord,
      KeyedFlow.OnRecord<T, S, O> onRepeat,
      KeyedFlow.@Nullable OnTimer<K, S, O> onTimer) {
    if (repeats == null) {
      return process(rows, fields, name, stateType, resultType, onRecord, onTimer);
    }
    return process(
        rows.connect(repeats),
        fields,
        name,
        stateType,
        resultType,
        (either, state, out) -> {
          switch (either) {
            case Either.Left(var row) -> onRecord.handle(row, state, out);
            case Either.Right(var row) -> onRepeat.handle(row, state, out);
          }
        },
        onTimer);
  }

  /**
   * Whether the key's value, which was {@code before}, has been written so that it expires later.
   */
  @SuppressWarnings("ReferenceEquality") // Setting an equal value renews it too.
  <S> boolean prolongs(KeyState<S> state, @Nullable S before) {
    return millis > 0
        && state.get() != before
        && !Objects.equals(state.get(TIMER).timeOf(true), deadline());
  }

  /** Renews a key's value as if it had been written. Returns whether it now expires later. */
  boolean renew(KeyState<?> state) {
    if (!prolongs(state, null)) {
      return false;
    }
    state.get(TIMER).set(true, deadline());
    return true;
  }

  private <S> void renewIfWritten(KeyState<S> state, @Nullable S before) {
    TimerState<Boolean> timer = state.get(TIMER);
    if (state.get() == null) {
      timer.clear();
    } else if (prolongs(state, before)) {
      timer.set(true, deadline());
    }
  }

  /** A {@code process} that gives each thing that it stores its own {@link #deadline}. */
  <K, T, S, O> Flow<O> sweeping(
      KeyedFlow<K, T> rows,
      String name,
      Class<S> stateType,
      Class<O> resultType,
      KeyedFlow.OnRecord<T, S, O> onRecord,
      Sweep<S> sweep) {
    if (millis == 0) {
      return rows.process(name, stateType, resultType, onRecord);
    }
    return rows.keeping(TIMER)
        .process(
            name,
            stateType,
            resultType,
            (row, state, out) -> {
              onRecord.handle(row, state, out);
              // An upgrade may have shortened the time since the timer was set.
              Long due = state.get(TIMER).timeOf(true);
              long deadline = deadline();
              if (due == null || deadline < due) {
                state.get(TIMER).set(true, deadline);
              }
            },
            (_, state, _) -> {
              boolean ended = state.watermark() == Long.MAX_VALUE;
              long next = sweep.remove(state, ended ? Long.MAX_VALUE : System.currentTimeMillis());
              if (next != Long.MAX_VALUE) {
                state.get(TIMER).set(true, next);
              }
            });
  }
}
