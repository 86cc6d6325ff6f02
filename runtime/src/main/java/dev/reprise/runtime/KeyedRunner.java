package dev.reprise.runtime;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.InputPacer;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.engine.task.Task;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.engine.task.WaitingConsumers;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateSpec;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Feeds a keyed task a batch and a slice of timers in turn, so neither holds the other up. */
final class KeyedRunner extends TaskRunner {
  private static final int TIMERS_A_SLICE = 512;

  /** How long an ordered input waits for timers, and so may a barrier behind it. */
  private static final long PATIENCE_NANOS = 100_000_000;

  private final Inbox inbox;
  private @Nullable KeyedState state;
  private @Nullable ClockTimerIndex clockTimerIndex;

  /** A batch whose next piece waits for timers, and the lookups that were started for it. */
  private Inbox.@Nullable Arrival current;

  /** When a step last began, or left off firing, with no timer due. */
  private long caughtUpAt = System.nanoTime();

  /** What the task's own timers owe, if that has been asked since the last cause. */
  private @Nullable Long owedAfter;

  private Set<Integer> waitingPorts = Set.of();
  private boolean goesFirst;
  private long told = Long.MIN_VALUE;
  private Runnable restoreCalls = () -> {};

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  private KeyedTask task;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private KeysAhead keysAhead;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private InputPacer pacer;

  KeyedRunner(RunningTasks owner, Plan.Task self) {
    super(owner, self);
    long watermark = TaskStart.watermark(self.operator(), owner.assignment.restore());
    this.inbox = new Inbox(owner.assignment.plan().channels(self), owner::peerOf, watermark);
  }

  @Override
  Task open(Dataflow dataflow) {
    Plan plan = owner.assignment.plan();
    Plan written = Objects.requireNonNullElse(owner.assignment.restoredPlan(), plan);
    var from =
        new TaskStart(owner.worker.state.store(), written, owner.assignment.restore(), plan, self);
    LogHeader start = header(inbox.watermark(), Long.MIN_VALUE, List.of());
    TaskStart.Opened opened = from.open(dataflow, start, from.tables(), this::openState);
    task = opened.task();
    state = opened.state();
    clockTimerIndex = opened.clockTimerIndex();
    keysAhead = new KeysAhead(state, inbox, task.tables()::isFedBy);
    taskEffects.scoutWith(
        dataflow,
        start,
        state,
        (copy, draft) -> {
          var scout = new KeyedTask(copy, plan, start, Objects.requireNonNull(draft));
          scout.tables().borrow(task.tables());
          return scout;
        });

    pacer = new InputPacer(dataflow, plan, self.operator());
    goesFirst = WaitingConsumers.mustGoFirst(dataflow, self.operator());
    waitingPorts = WaitingConsumers.of(dataflow, plan, self.operator());
    String source = pacer.source();
    if (source != null) {
      inbox.awaitTasksOf(source);
    }
    TableCopies.timeless(dataflow, plan, self).forEach(inbox::ignoreTimeOf);
    WaitingConsumers.fixedChannels(dataflow, plan, self).forEach(inbox::noteFixed);
    WaitingConsumers.leadingChannels(dataflow, plan, self).forEach(inbox::noteLeading);
    return task;
  }

  private KeyedState openState(int keyGroups, int firstGroup, int lastGroup, List<Run> runs) {
    return owner.worker.state.open(
        new StateSpec(
            keyGroups,
            firstGroup,
            lastGroup,
            runs,
            owner.uploads,
            epoch -> owner.objectName(epoch, Layout.Kind.STATE)));
  }

  void deliver(int channel, Batch batch) {
    inbox.add(channel, batch);
    wake();
  }

  @Override
  long step(long now) {
    // What was due at the snapshot must find a table that an upgrade has added as of its time.
    boolean held = task.timersDue() && inbox.awaitsTables();
    boolean firing = task.timersDue() && !held;
    if (firing) {
      fireSlice();
    }
    if (!task.timersDue()) {
      caughtUpAt = now;
    }
    long sleep = clockTimerIndex == null || held ? Long.MAX_VALUE : ring(clockTimerIndex);
    Inbox.Arrival arrival = current != null ? current : poll();
    for (LogEntry.Cause next;
        (next = pacer.next(task, now - caughtUpAt > PATIENCE_NANOS)) != null; ) {
      restoreCalls.run();
      apply(next);
      afterCause();
      sleep = 0;
    }
    if (arrival == null) {
      return firing ? 0 : Math.min(sleep, inbox.waitNanos());
    }
    if (pacer.hasMore()) {
      return 0;
    }
    current = null;
    Batch batch = arrival.batch();
    batch.release();
    Barrier barrier = batch.barrier();
    if (barrier != null) {
      record(new LogEntry.Aligned(arrival.channel()));
      if (inbox.allAligned()) {
        endEpoch(barrier);
        inbox.beginEpoch();
      }
    }
    return 0;
  }

  private Inbox.@Nullable Arrival poll() {
    Inbox.Arrival polled = inbox.poll();
    if (!inbox.idle()) {
      shipper.sayAwake();
    }
    Inbox.Arrival arrival = polled == null && idle() ? moveOn() : polled;
    if (arrival != null) {
      Batch batch = arrival.batch();
      var input =
          new LogEntry.Input(
              arrival.channel(), batch.watermark(), inbox.watermark(), batch.records());
      keysAhead.prepare(arrival);
      taskEffects.prepare(input, inbox);
      restoreCalls = taskEffects.outside.keepCalls();
      pacer.take(input, task, () -> inbox.isAlone(arrival.channel()));
    }
    current = arrival;
    return arrival;
  }

  /** Goes as far as its consumers would, if they are waiting for what it owes. */
  private Inbox.@Nullable Arrival moveOn() {
    long wanted = WaitingConsumers.agreed(shipper.wantedOn(waitingPorts), goesFirst);
    return goesFirst || wanted > owedAfter() ? inbox.moveOn(wanted) : null;
  }

  private void fireSlice() {
    int limit = pacer.tellsEachWatermark() ? 1 : TIMERS_A_SLICE;
    taskEffects.prepareTimers(limit);
    taskEffects.outside.enter();
    applied(task.fireSlice(limit));
    afterCause();
  }

  /** Visits a slice of the keys that are due, and returns the nanoseconds until more may be. */
  private long ring(ClockTimerIndex index) {
    long now = System.currentTimeMillis();
    LogEntry.DueKeys due = index.take(now, TIMERS_A_SLICE);
    if (due == null) {
      return TimeUnit.MILLISECONDS.toNanos(index.nothingBefore() - now);
    }
    taskEffects.prepare(due);
    apply(due);
    afterCause();
    return 0;
  }

  private void afterCause() {
    owedAfter = null;
    if (pacer.tellsEachWatermark() && task.emittedWatermark() > told) {
      told = task.emittedWatermark();
      shipper.flush(System.nanoTime());
    }
    if (clockTimerIndex != null) {
      clockTimerIndex.update(task);
    }
  }

  @Override
  boolean idle() {
    return inbox.idle() && current == null && !task.timersDue();
  }

  /** A clock timer's results come just after the watermark, so then consumers must wait there. */
  @Override
  long owedAfter() {
    if (owedAfter == null) {
      owedAfter =
          clockTimerIndex != null && !clockTimerIndex.isEmpty()
              ? task.emittedWatermark()
              : task.owedAfter();
    }
    return Math.min(owedAfter, inbox.owedAfter());
  }

  @Override
  List<Position> positions() {
    return List.of();
  }

  @Override
  CompletableFuture<List<Run>> snapshotState(long endedEpoch) {
    CompletableFuture<List<Run>> runs = Objects.requireNonNull(state).snapshot(endedEpoch);
    return clockTimerIndex == null ? runs : clockTimerIndex.snapshot(endedEpoch, runs);
  }

  @Override
  void release() {
    if (state != null) {
      state.close();
    }
    if (clockTimerIndex != null) {
      clockTimerIndex.close();
    }
  }
}
