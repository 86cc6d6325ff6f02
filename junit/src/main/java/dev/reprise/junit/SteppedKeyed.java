package dev.reprise.junit;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.Task;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.runtime.exchange.KeyedDriver;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Fires a few of the timers that are due, or else takes a batch from any channel that has one. */
final class SteppedKeyed extends SteppedTask {
  private final TreeMap<Integer, Queue<Batch>> inFlight = new TreeMap<>();
  private final Inbox inbox;
  private final KeyedDriver driver;
  private KeyedState state;
  private KeyedTask task;
  private @Nullable ClockTimerIndex clockTimerIndex;

  SteppedKeyed(Stepper stepper, Plan.Task self, Plan written, List<TaskSnapshot> snapshots) {
    super(stepper, self);
    long watermark = TaskStart.watermark(self.operator(), snapshots);
    this.inbox = new Inbox(stepper.plan.channels(self), watermark, () -> stepper.outside.clock);
    var start = new TaskStart(stepper.store, written, snapshots, stepper.plan, self);
    open(start, start.tables(), watermark);
    this.driver =
        new KeyedDriver(
            stepper.define(), stepper.plan, self, inbox, task, clockTimerIndex, Rule.CURRENT);
    List<Plan.Channel> channels = stepper.plan.channels(self);
    for (int channel = 0; channel < channels.size(); channel++) {
      Plan.Task producer = channels.get(channel).producer();
      if (inbox.awaits(channel)) {
        hearFirstWord(
            channel,
            producer.operator().kind() != Plan.Kind.SOURCE
                || producer.index() < producer.operator().partitions().size());
      }
    }
  }

  /** In production, each task of a source says at once whether it has a partition. */
  private void hearFirstWord(int channel, boolean hasPartition) {
    if (hasPartition) {
      inbox.add(channel, new Batch(new byte[0], Long.MIN_VALUE, null));
      inbox.poll();
    } else {
      inbox.ignoreTimeOf(channel);
    }
  }

  private void open(TaskStart start, List<Cell> tables, long watermark) {
    TaskStart.Opened opened =
        start.open(stepper.define(), header(watermark, List.of()), tables, stepper::state);
    task = opened.task();
    state = opened.state();
    clockTimerIndex = opened.clockTimerIndex();
  }

  void deliver(int channel, Batch batch) {
    inFlight.computeIfAbsent(channel, _ -> new ArrayDeque<>()).add(batch);
  }

  @Override
  Task task() {
    return task;
  }

  @Override
  boolean hasCause() {
    return driver.mustFire()
        || driver.hasMore()
        || !inFlight.isEmpty()
        || (clockTimerIndex != null && clockTimerIndex.nothingBefore() <= stepper.outside.clock);
  }

  @Override
  void applyCause() {
    if (clockTimerIndex == null) {
      applyOther();
      return;
    }
    LogEntry.DueKeys due =
        clockTimerIndex.take(
            task,
            stepper.outside.clock,
            stepper.outside.stoppedMillis,
            1 + stepper.random.nextInt(64));
    if (due != null) {
      task.apply(due);
      driver.afterCause();
    } else if (hasCause()) {
      applyOther();
    }
  }

  private void applyOther() {
    if (driver.mustFire()) {
      task.fireSlice(1 + stepper.random.nextInt(64));
      driver.afterCause();
      return;
    }
    if (!driver.hasMore()) {
      takeBatch();
    }
    for (LogEntry.Cause next; (next = driver.next(false)) != null; ) {
      task.apply(next);
      driver.afterCause();
    }
  }

  private void takeBatch() {
    List<Integer> channels = List.copyOf(inFlight.keySet());
    int channel = channels.get(stepper.random.nextInt(channels.size()));
    Queue<Batch> queue = Objects.requireNonNull(inFlight.get(channel));
    Batch batch = queue.remove();
    if (queue.isEmpty()) {
      inFlight.remove(channel);
    }
    inbox.add(channel, batch);
    driver.poll();
    noted(new LogEntry.Input(channel, batch.watermark(), inbox.watermark(), batch.records()));
  }

  @Override
  TaskSnapshot snapshot() {
    var runs = state.snapshot(epoch);
    return snapshot(
        List.of(), (clockTimerIndex == null ? runs : clockTimerIndex.snapshot(epoch, runs)).join());
  }

  @Override
  void restore() {
    TaskSnapshot snapshot = snapshot();
    close();
    var start = new TaskStart(stepper.store, stepper.plan, List.of(snapshot), stepper.plan, self);
    open(start, task.tables().cells(), snapshot.watermark());
    driver.drive(task, clockTimerIndex);
  }

  @Override
  void close() {
    state.close();
    if (clockTimerIndex != null) {
      clockTimerIndex.close();
    }
  }
}
