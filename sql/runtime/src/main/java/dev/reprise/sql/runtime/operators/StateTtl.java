package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.internal.KeyAlarm;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Dates;
import org.jspecify.annotations.Nullable;

/**
 * When state expires, as with Flink's {@code table.exec.state.ttl}. Nothing is retracted when it
 * goes.
 *
 * <p>A row's time of writing is set once and travels with it, in its {@link Dates}, and every
 * copy's deadline follows from that time. When a deadline moves, the operator passes a renewal on.
 * A copy is erased a step after its deadline, so that a delayed renewal finds it, but a row that
 * was written after the deadline takes its place.
 *
 * @param millis how long state lasts after it was last written, or 0 for ever
 * @param step what deadlines are rounded up to, so that a busy key seldom moves its own
 * @param byAlarms whether a key is woken by its {@link KeyAlarm}, and not by a clock timer
 */
public record StateTtl(long millis, long step, boolean byAlarms) {
  public static final StateTtl NONE = new StateTtl(0);

  /** For state that is stored with its deadlines, and yet must not expire. */
  public static final StateTtl OUT_OF_REACH = new StateTtl(1L << 43).withAlarms();

  /** A row is renewed at most so often in a lifetime. */
  private static final int RENEWALS = 8;

  static final StateField<TimerState<Boolean>> TIMER =
      StateField.clockTimers(Scripted.EXPIRY_TIMERS, Boolean.class);

  /** Removes what is due of a key's state. */
  @FunctionalInterface
  interface Sweep<S> {
    /** Returns when the first of what is left must be erased, or {@link Long#MAX_VALUE}. */
    long remove(KeyState<S> state, long now);
  }

  /** Deadlines that stay within one operator are rounded up by a second at most. */
  public StateTtl(long millis) {
    this(millis, Math.clamp(millis / 16, 1, 1000), false);
  }

  /** The same lifetime, for a script whose plan version has alarms. */
  public StateTtl withAlarms() {
    return new StateTtl(millis, step, true);
  }

  /** An alarm is kept as its key's wake time, so it is not for an operator that needs that. */
  StateTtl withoutAlarms() {
    return new StateTtl(millis, step, false);
  }

  boolean expires() {
    return millis > 0;
  }

  /** The lifetime for an operator that takes or gives dates, if it does. */
  StateTtl dated(boolean dated) {
    return dated ? new StateTtl(millis, Math.max(1, millis / RENEWALS), byAlarms) : this;
  }

  /** The time by expiry's clock, which leaves out stops. Timers go by the wall clock. */
  static long now(KeyState<?> state) {
    return System.currentTimeMillis() - stoppedMillis(state);
  }

  private static long stoppedMillis(KeyState<?> state) {
    return NodeAbilities.KNOWS_STOPS ? Scripted.stoppedMillis(state) : 0;
  }

  long deadline(long written) {
    return Math.ceilDiv(written + millis, step) * step;
  }

  /** The dates that a row came with, or else those that it gets by coming now. */
  Dates dates(@Nullable Dates given, long now) {
    return given == null || given.equals(Dates.REPEAT)
        ? new Dates(now, deadline(now), given == null ? 0 : given.former())
        : given;
  }

  /** When to erase a copy that is written now. It lasts a lifetime here, however late it came. */
  long erasure(long deadline, long now) {
    return Math.max(deadline, deadline(now)) + step;
  }

  /** Has the key woken at a time of expiry's clock. A timer comes earlier if there is a stop. */
  void wakeAt(KeyState<?> state, long time) {
    if (byAlarms) {
      state.get(TIMER).clear();
      Scripted.setAlarm(state, time);
    } else {
      state.get(TIMER).set(true, time + stoppedMillis(state));
    }
  }

  static void cancelWake(KeyState<?> state) {
    state.get(TIMER).clear();
    if (NodeAbilities.HAS_ALARMS) {
      Scripted.setAlarm(state, KeyAlarm.NEVER);
    }
  }

  /** The time of the key's alarm, or {@link KeyAlarm#NEVER}. */
  static long alarm(KeyState<?> state) {
    return NodeAbilities.HAS_ALARMS ? Scripted.alarmMillis(state) : KeyAlarm.NEVER;
  }

  /** The time up to which the timer that is firing erases state. */
  static long dueUpTo(KeyState<?> state) {
    return state.watermark() == Long.MAX_VALUE ? Long.MAX_VALUE : now(state);
  }

  /** A {@code process} that gives each thing that it stores its own deadline. */
  <K, T, S, O> Flow<O> sweeping(
      KeyedFlow<K, T> rows,
      String name,
      Class<S> stateType,
      Class<O> resultType,
      KeyedFlow.OnRecord<T, S, O> onRecord,
      Sweep<S> sweep) {
    if (!expires()) {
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
              long deadline = deadline(now(state));
              if (deadline < (due == null ? alarm(state) : due - stoppedMillis(state))) {
                wakeAt(state, deadline);
              }
            },
            (_, state, _) -> {
              long next = sweep.remove(state, dueUpTo(state));
              if (next != Long.MAX_VALUE) {
                wakeAt(state, next);
              }
            });
  }
}
