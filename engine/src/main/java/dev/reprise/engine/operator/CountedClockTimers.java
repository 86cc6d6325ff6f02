package dev.reprise.engine.operator;

import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.collection.TimerSet;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Clock timers as release 0.3.0 fired them, for replaying its captures: the earliest each time, and
 * as many as the key had.
 */
final class CountedClockTimers extends ClockTimers {
  CountedClockTimers(List<TimerSet<?>> sets, EventSlot slot, Outbox outbox, Runnable onTimer) {
    super(sets, slot, outbox, onTimer);
  }

  @Override
  void noteEventTimes() {}

  @Override
  void fireDue(long now, long most) {
    long eventTime = outbox.time();
    long watermark = slot.watermark;
    outbox.time(watermark == Long.MIN_VALUE ? 0 : Math.min(watermark, Logic.MAX_TIME - 1) + 1);
    for (long left = size(), first; left-- > 0 && (first = first()) <= now; ) {
      for (TimerSet<?> set : sets) {
        if (set.first() == first) {
          set.fireFirst(onTimer);
          break;
        }
      }
    }
    outbox.time(eventTime);
  }

  @Override
  void end(LongSupplier entries) {
    fireDue(TimerSet.NONE - 1, Long.MAX_VALUE);
    sets.forEach(TimerSet::clear);
  }
}
