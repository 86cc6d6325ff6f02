package dev.reprise.junit;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.InputPacer;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.engine.task.Task;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.runtime.exchange.Peer;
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
  /** Channels are unbounded here, so nobody needs credit. */
  private static final Peer NOBODY =
      new Peer() {
        @Override
        public void deliver(int task, int channel, Batch batch) {}

        @Override
        public void grant(int task, int route, int bytes, long consumerWatermark) {}
      };

  private final TreeMap<Integer, Queue<Batch>> inFlight = new TreeMap<>();
  private final Inbox inbox;
  private final InputPacer pacer;
  private KeyedState state;
  private KeyedTask task;
  private @Nullable ClockTimerIndex clockTimerIndex;

  SteppedKeyed(Stepper stepper, Plan.Task self, Plan written, List<TaskSnapshot> snapshots) {
    super(stepper, self);
    long watermark = TaskStart.watermark(self.operator(), snapshots);
    this.inbox = new Inbox(stepper.plan.channels(self), _ -> NOBODY, watermark);
    this.pacer = new InputPacer(stepper.define(), stepper.plan, self.operator());
    var start = new TaskStart(stepper.store, written, snapshots, stepper.plan, self);
    open(start, start.tables(), watermark);
    TableCopies.timeless(stepper.define(), stepper.plan, self).forEach(inbox::ignoreTimeOf);
    List<Plan.Channel> channels = stepper.plan.channels(self);
    for (int channel = 0; channel < channels.size(); channel++) {
      Plan.Task producer = channels.get(channel).producer();
      if (producer.operator().name().equals(pacer.source())
          && producer.index() >= producer.operator().partitions().size()) {
        inbox.ignoreTimeOf(channel); // It has no partition, as production would wait to hear.
      }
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
    return task.timersDue()
        || pacer.hasMore()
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
        clockTimerIndex.take(stepper.outside.clock, 1 + stepper.random.nextInt(64));
    if (due != null) {
      task.apply(due);
      indexClockTimers();
    } else if (hasCause()) {
      applyOther();
    }
  }

  private void applyOther() {
    if (task.timersDue()) {
      task.fireSlice(pacer.tellsEachWatermark() ? 1 : 1 + stepper.random.nextInt(64));
      indexClockTimers();
      return;
    }
    if (!pacer.hasMore()) {
      takeBatch();
    }
    for (LogEntry.Cause next; (next = pacer.next(task, false)) != null; ) {
      task.apply(next);
      indexClockTimers();
      if (pacer.tellsEachWatermark()) {
        return;
      }
    }
  }

  private void indexClockTimers() {
    if (clockTimerIndex != null) {
      clockTimerIndex.update(task);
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
    inbox.poll();
    var input = new LogEntry.Input(channel, batch.watermark(), inbox.watermark(), batch.records());
    pacer.take(noted(input), task, () -> inbox.isAlone(channel));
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
  }

  @Override
  void close() {
    state.close();
    if (clockTimerIndex != null) {
      clockTimerIndex.close();
    }
  }
}
