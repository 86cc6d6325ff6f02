package dev.reprise.engine.task;

import dev.reprise.api.internal.KeyAlarm;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When each key's first clock timer is due. It is a second state whose keys have only wake times,
 * so it spills, restores lazily and rescales as the task's own does.
 */
public final class ClockTimerIndex implements AutoCloseable {
  /** Looking further ahead would sort timers that are likely to move. */
  private static final long HORIZON_MILLIS = 1000;

  private static final int AHEAD = 256;

  private final KeyedState state;
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter due = new ByteWriter();
  private final Records records = new Records();
  private final int[] offsets = new int[AHEAD];
  private final int[] lengths = new int[AHEAD];
  private final long[] hashes = new long[AHEAD];
  private final long[] times = new long[AHEAD];
  private long nothingBefore = Long.MIN_VALUE;
  private long stoppedMillis;

  public ClockTimerIndex(KeyedState state) {
    this.state = state;
  }

  /** Must follow each cause of the task. */
  public void update(KeyedTask task) {
    AlarmQueue alarms = task.alarms();
    if (alarms != null) {
      long soonest = alarms.set.takeSoonest();
      if (soonest != KeyAlarm.NEVER) {
        nothingBefore = Math.min(nothingBefore, soonest + stoppedMillis);
      }
    }
    Bytes moved = task.movedClockTimers();
    records.reset(moved.array(), moved.from(), moved.to());
    for (int count = AHEAD; count == AHEAD; ) {
      for (count = 0; count < AHEAD && records.next(); count++) {
        offsets[count] = records.keyOffset();
        lengths[count] = records.keyLength();
        hashes[count] = records.keyHash();
        times[count] = records.time();
      }
      state.prefetch(moved.array(), offsets, lengths, hashes, count);
      for (int i = 0; i < count; i++) {
        state.select(moved.array(), offsets[i], lengths[i], hashes[i]);
        state.wake(times[i]);
        nothingBefore = Math.min(nothingBefore, times[i]);
      }
    }
  }

  /** Removes keys that are about to be visited, though {@link #take} did not give them. */
  public void remove(LogEntry.DueKeys visited) {
    Bytes keys = visited.keys();
    for (records.reset(keys.array(), keys.from(), keys.to()); records.next(); ) {
      state.select(keys.array(), records.keyOffset(), records.keyLength(), records.keyHash());
      state.wake(KeyedState.NO_WAKE);
    }
  }

  /** No clock timer is due before this time, at which {@link #take} should next be called. */
  public long nothingBefore() {
    return nothingBefore;
  }

  public boolean isEmpty() {
    return state.firstDue(Long.MAX_VALUE, key) == KeyedState.NO_WAKE;
  }

  /**
   * Removes some of the keys that are due, and returns their cause, until the next call. Among them
   * are the task's keys whose alarms are due, by a clock that is {@code stopped} behind.
   */
  public LogEntry.@Nullable DueKeys take(KeyedTask task, long now, long stopped, int limit) {
    stoppedMillis = stopped;
    if (nothingBefore > now) {
      return null;
    }
    due.clear();
    long horizon = now + HORIZON_MILLIS;
    int left = limit;
    long time;
    for (; (time = state.firstDue(horizon, key)) <= now && left > 0; left--) {
      Records.begin(due, key.array(), 0, key.size(), time);
      state.select(key.array(), 0, key.size(), Keys.hash(key.array(), 0, key.size()));
      state.wake(KeyedState.NO_WAKE);
    }
    nothingBefore = Math.min(time, horizon);
    AlarmQueue alarms = task.alarms();
    if (alarms != null) {
      nothingBefore = Math.min(nothingBefore, alarms.addDue(now, horizon, stopped, left, due));
    }
    return due.size() == 0 ? null : new LogEntry.DueKeys(Bytes.of(due));
  }

  /** Adds its runs to those of the task's own state. */
  public CompletableFuture<List<Run>> snapshot(long epoch, CompletableFuture<List<Run>> task) {
    return task.thenCombine(
        state.snapshot(epoch),
        (own, index) ->
            Stream.concat(own.stream(), index.stream().map(Run::ofClockTimers)).toList());
  }

  @Override
  public void close() {
    state.close();
  }
}
