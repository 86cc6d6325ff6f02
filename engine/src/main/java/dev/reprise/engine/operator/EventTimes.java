package dev.reprise.engine.operator;

import dev.reprise.api.Windows;
import dev.reprise.engine.graph.Logic;
import dev.reprise.state.KeyedState;

/** The arithmetic that windows, sessions and joins share. */
final class EventTimes {
  private EventTimes() {}

  /** Refuses a time so far out that adding lengths of time to it could overflow. */
  static long checked(long time) {
    if (time > Logic.MAX_TIME || time < -Logic.MAX_TIME) {
      throw new IllegalArgumentException("no window or join can hold the event time " + time);
    }
    return time;
  }

  /** Whether the watermark has passed the key's timer, which is waiting for its turn. */
  static boolean overdue(EventSlot slot) {
    return slot.wake <= slot.watermark && slot.wake != KeyedState.NO_WAKE;
  }

  /** The end of the first window that holds {@code time}. */
  static long firstEnd(Windows windows, long time) {
    return lastEnd(windows, time - windows.sizeMillis()) + windows.slideMillis();
  }

  /** The end of the last window that holds {@code time}. */
  static long lastEnd(Windows windows, long time) {
    return time - Math.floorMod(time, windows.slideMillis()) + windows.sizeMillis();
  }
}
