package dev.reprise.engine.operator;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.effects.Redirected;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.collection.TimerSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The current key's clock timers. They are part of its state, and those that are due by the
 * recorded clock fire as any of its events begins. A {@code ClockTimerIndex} only sees to it that a
 * quiet key gets an event, so a replay needs none.
 */
public sealed class ClockTimers permits CountedClockTimers {
  /** A visit with no record leaves the rest to the next, so that an epoch can end between them. */
  private static final int MOST_A_VISIT = 1000;

  /** How many timers with new ids may set each other without moving on in time, in one event. */
  private static final int MOST_STALLS = 100;

  private record Name(TimerSet<?> set, Bytes id) {}

  private record Due(TimerSet<?> set, TimerSet.Entry timer) {
    long time() {
      return timer.time();
    }

    Name name() {
      return new Name(set, timer.id());
    }
  }

  /** Each key whose first timer has moved, as a record with that time and no value. */
  public final ByteWriter moved = new ByteWriter();

  final List<TimerSet<?>> sets;
  final EventSlot slot;
  final Outbox outbox;
  final Runnable onTimer;
  private long indexed;
  private boolean firing;

  ClockTimers(List<TimerSet<?>> sets, EventSlot slot, Outbox outbox, Runnable onTimer) {
    this.sets = sets;
    this.slot = slot;
    this.outbox = outbox;
    this.onTimer = onTimer;
  }

  /** While there is no watermark, a timer's results take the time of the event that set it. */
  void noteEventTimes() {
    sets.forEach(
        set -> set.noteEventTimes(() -> slot.watermark == Long.MIN_VALUE ? outbox.time() : 0));
  }

  final long first() {
    long first = TimerSet.NONE;
    for (TimerSet<?> set : sets) {
      first = Math.min(first, set.first());
    }
    return first;
  }

  final boolean any() {
    return first() != TimerSet.NONE;
  }

  final long size() {
    return sets.stream().mapToLong(TimerSet::size).sum();
  }

  /** Follows the loading of the key's state. A due key has been taken out of the index. */
  final void begin(boolean due) {
    indexed = due ? TimerSet.NONE : first();
  }

  /** Fires those that are due. Unless this is a mere {@code visit}, a record comes next. */
  final void ring(boolean visit) {
    long now = any() ? Redirected.currentTimeMillis() : Long.MIN_VALUE;
    if (first() <= now) {
      fireDue(now, visit ? MOST_A_VISIT : Long.MAX_VALUE);
    }
  }

  /**
   * Fires in order of time, also those that are set meanwhile. A timer that sets itself again for
   * no later waits for the next event, so it can neither hold the task nor keep others from firing.
   */
  void fireDue(long now, long most) {
    Map<Name, Long> repeating = new HashMap<>();
    long reached = Long.MIN_VALUE;
    long stallsLeft = 0;
    for (Due due; most-- > 0 && (due = next(now, repeating)) != null; ) {
      if (due.time() > reached) {
        reached = due.time();
        stallsLeft = 2 * size() + MOST_STALLS;
      } else if (stallsLeft-- == 0) {
        return;
      }
      long before = due.set.everSet();
      fire(due);
      if (due.set.everSet() != before || sets.size() > 1) {
        repeating.put(due.name(), due.time());
      }
    }
  }

  private @Nullable Due next(long now, Map<Name, Long> repeating) {
    Due first = null;
    for (TimerSet<?> set : sets) {
      TimerSet.Entry timer =
          set.find(it ->
              it.time() > now
                  || it.time() > repeating.getOrDefault(new Name(set, it.id()), Long.MIN_VALUE));
      if (timer != null && timer.time() <= now && (first == null || timer.time() < first.time())) {
        first = new Due(set, timer);
      }
    }
    return first;
  }

  private void fire(Due due) {
    fireAsOne(due.timer.eventTime(), () -> due.set.fire(due.timer.id(), onTimer));
  }

  /**
   * Runs a function as a clock timer's. It has the given event time while there is no watermark.
   */
  final void fireAsOne(long timeWithoutWatermark, Runnable function) {
    long eventTime = outbox.time();
    long watermark = slot.lastWatermark();
    outbox.time(
        watermark == Long.MIN_VALUE
            ? timeWithoutWatermark
            : Math.min(watermark + 1, Logic.MAX_TIME));
    firing = true;
    try {
      function.run();
    } finally {
      firing = false;
    }
    outbox.time(eventTime);
  }

  /** Whether the function that is running is a clock timer's. */
  final boolean firing() {
    return firing;
  }

  /** Fires each that is now set, whatever the clock says, unless an earlier one cancels it. */
  private void fireEach() {
    List<Due> all = new ArrayList<>();
    sets.forEach(set -> set.entries().forEach(timer -> all.add(new Due(set, timer))));
    all.sort(Comparator.comparingLong(Due::time));
    all.forEach(this::fire);
  }

  /**
   * The input has ended, so nothing waits for the clock. The timers that these set fire too, as
   * long as they work off the key's {@code entries}.
   */
  final void workOff(LongSupplier entries) {
    long before;
    do {
      before = entries.getAsLong();
      fireEach();
    } while (any() && worksOff(before, entries.getAsLong()));
  }

  static boolean worksOff(long entriesBefore, long entries) {
    return entries > 0 && entries < entriesBefore;
  }

  /** Fires them for the last time. */
  void end(LongSupplier entries) {
    workOff(entries);
    drop();
  }

  /** Those that are left after the end would never stop. */
  final void drop() {
    outbox.countDroppedTimers(size());
    sets.forEach(TimerSet::clear);
  }

  /** Precedes the saving of the key's state. */
  final void finish() {
    long first = first();
    if (first != indexed) {
      ByteReader key = slot.key();
      Records.begin(moved, key.array(), key.position(), key.remaining(), first);
    }
  }
}
