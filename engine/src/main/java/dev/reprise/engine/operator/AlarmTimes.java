package dev.reprise.engine.operator;

import dev.reprise.api.internal.KeyAlarm;
import dev.reprise.engine.graph.Logic;
import dev.reprise.state.KeyedState;

/**
 * Keeps the time of a {@link KeyAlarm} as its key's wake time, in a range that no watermark reaches
 * before the input ends. So the task's own state has the alarms in order, and the end of input
 * rings them all.
 */
public final class AlarmTimes {
  /** The wake time of an alarm at time 0. */
  private static final long ORIGIN = 3 * Logic.MAX_TIME;

  private long soonest = KeyAlarm.NEVER;

  public static boolean isAlarm(long wake) {
    return wake >= ORIGIN - Logic.MAX_TIME && wake <= ORIGIN + Logic.MAX_TIME;
  }

  public static long wakeOf(long timeMillis) {
    return timeMillis == KeyAlarm.NEVER
        ? KeyedState.NO_WAKE
        : ORIGIN + Math.clamp(timeMillis, -Logic.MAX_TIME, Logic.MAX_TIME);
  }

  /** The time of the alarm that a wake time stands for, or {@link KeyAlarm#NEVER}. */
  public static long timeOf(long wake) {
    return isAlarm(wake) ? wake - ORIGIN : KeyAlarm.NEVER;
  }

  void noteSet(long timeMillis) {
    soonest = Math.min(soonest, timeMillis);
  }

  /** The earliest time that was set since the last call, or {@link KeyAlarm#NEVER}. */
  public long takeSoonest() {
    long taken = soonest;
    soonest = KeyAlarm.NEVER;
    return taken;
  }
}
