package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Records;
import dev.reprise.engine.effects.Redirected;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.collection.TimerSet;
import java.util.List;

/**
 * The current key's clock timers. They are part of its state, and those that are due by the
 * recorded clock fire as any of its events begins. A {@code ClockTimerIndex} only sees to it that a
 * quiet key gets an event, so a replay needs none.
 */
public final class ClockTimers {
  /** Each key whose first timer has moved, as a record with that time and no value. */
  public final ByteWriter moved = new ByteWriter();

  private final List<TimerSet<?>> sets;
  private final EventSlot slot;
  private final Outbox outbox;
  private final Runnable onTimer;
  private long indexed;

  ClockTimers(List<TimerSet<?>> sets, EventSlot slot, Outbox outbox, Runnable onTimer) {
    this.sets = sets;
    this.slot = slot;
    this.outbox = outbox;
    this.onTimer = onTimer;
  }

  private long first() {
    long first = TimerSet.NONE;
    for (TimerSet<?> set : sets) {
      first = Math.min(first, set.first());
    }
    return first;
  }

  boolean any() {
    return first() != TimerSet.NONE;
  }

  /** Follows the loading of the key's state. A due key has been taken out of the index. */
  void begin(boolean due) {
    long first = first();
    indexed = due ? TimerSet.NONE : first;
    long now = first == TimerSet.NONE ? Long.MIN_VALUE : Redirected.currentTimeMillis();
    if (first <= now) {
      fire(now);
    }
  }

  /** The input has ended, so nothing waits for the clock, and no timer that is now set counts. */
  void end() {
    fire(TimerSet.NONE - 1);
    sets.forEach(TimerSet::clear);
  }

  /** Fires no more than were set, so a timer that sets itself again can't hold the task. */
  private void fire(long now) {
    long eventTime = outbox.time();
    long watermark = slot.watermark;
    outbox.time(watermark == Long.MIN_VALUE ? 0 : Math.min(watermark, Logic.MAX_TIME - 1) + 1);
    long left = 0;
    for (TimerSet<?> set : sets) {
      left += set.size();
    }
    for (long first; left-- > 0 && (first = first()) <= now; ) {
      for (TimerSet<?> set : sets) {
        if (set.first() == first) {
          set.fireFirst(onTimer);
          break;
        }
      }
    }
    outbox.time(eventTime);
  }

  /** Precedes the saving of the key's state. */
  void finish() {
    long first = first();
    if (first != indexed) {
      ByteReader key = slot.key();
      Records.begin(moved, key.array(), key.position(), key.remaining(), first);
    }
  }
}
