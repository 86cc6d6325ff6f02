package dev.reprise.engine.task;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.engine.operator.AlarmTimes;
import dev.reprise.state.KeyedState;

/** Finds the keys whose alarms are due, in a task's own state. */
final class AlarmQueue {
  final AlarmTimes set = new AlarmTimes();

  private final KeyedState state;
  private final ByteWriter key = new ByteWriter();

  AlarmQueue(KeyedState state) {
    this.state = state;
  }

  /**
   * Adds up to {@code limit} keys that are due at {@code now}, and returns the time of the next, or
   * the {@code horizon} if that is earlier. These times are by the wall clock.
   *
   * <p>The state shows only its first wake time, so each is cleared to see the next. They are then
   * set again, since only an event may change what a key holds.
   */
  long addDue(long now, long horizon, long stoppedMillis, int limit, ByteWriter due) {
    int start = due.size();
    long next;
    while ((next = first(horizon - stoppedMillis) + stoppedMillis) <= now && limit-- > 0) {
      Records.begin(due, key.array(), 0, key.size(), next);
      state.select(key.array(), 0, key.size(), Keys.hash(key.array(), 0, key.size()));
      state.wake(KeyedState.NO_WAKE);
    }
    for (var all = new Records().reset(due.array(), start, due.size()); all.next(); ) {
      state.select(all.array(), all.keyOffset(), all.keyLength(), all.keyHash());
      state.wake(AlarmTimes.wakeOf(all.time() - stoppedMillis));
    }
    return next;
  }

  private long first(long horizon) {
    return Math.min(horizon, AlarmTimes.timeOf(state.firstDue(AlarmTimes.wakeOf(horizon), key)));
  }
}
