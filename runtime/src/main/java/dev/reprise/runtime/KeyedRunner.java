package dev.reprise.runtime;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.HeldRecord;
import dev.reprise.engine.task.KeySampler;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TableWaits;
import dev.reprise.engine.task.Task;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Holding;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.runtime.exchange.KeyedDriver;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateSpec;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a keyed task as its {@link KeyedDriver} decides, and fires its clock timers. */
final class KeyedRunner extends TaskRunner {
  private static final int TIMERS_A_SLICE = 512;

  /** How long timers may hold up the records that a barrier is behind. */
  private static final long PATIENCE_NANOS = 100_000_000;

  /** A key with no more due timers than this is always visited in one event. */
  private static final int TIMERS_A_VISIT = 64;

  /**
   * What a read of cold keys is taken to last, if the store is slow enough to read them together.
   */
  private static final long COLD_READ_NANOS = 250_000_000;

  private final Inbox inbox;
  private final TimerSlices slices = new TimerSlices(System::nanoTime);
  private final TimerSlices rings = new TimerSlices(System::nanoTime);
  private volatile long coldReadNanos;
  private @Nullable KeyedState state;
  private @Nullable ClockTimerIndex clockTimerIndex;
  private final List<KeyedState> openedStates = new ArrayList<>();

  /** The batch that the driver is giving out. */
  private Inbox.@Nullable Arrival current;

  private long recordsAfterCurrent;

  /** The reading positions of its records, and how many of those have been handled. */
  private long[] positions = {};

  private int positionsUsed;

  /** Puts back the lookups that were started for that batch. It is null until they have been. */
  private @Nullable Runnable restoreCalls;

  /** When a step last began, or left off firing, with no timer due. */
  private long caughtUpAt = System.nanoTime();

  /** When a record was last handled, or none was waiting for timers. */
  private long movedAt = System.nanoTime();

  private boolean mayHold;
  private boolean leadsToTable;
  private boolean visitStopped;
  private Holding holding = Holding.NONE;
  private @Nullable HeldSnapshots heldSnapshots;

  /** Whether records have gone ahead of timers since it last caught up. */
  private boolean overtaken;

  /**
   * Whether the last step took a batch out of a barrier's way, so that the next may follow at once.
   */
  private boolean makingWay;

  /** How many records and timers may have set a clock timer since those were last fired. */
  private long eventsSinceRing;

  /** The epoch's events that were timers, and while more fire, how many were records. */
  private volatile long timerEvents;

  private volatile long recordsBeforeTimers = -1;

  private volatile @Nullable String holdUp;
  private volatile @Nullable KeySampler sampler;

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  private KeyedTask task;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private KeysAhead keysAhead;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private KeyedDriver driver;

  KeyedRunner(
      RunningTasks owner, Plan.Task self, long firstEpoch, CompletableFuture<Outset> outset) {
    super(owner, self, firstEpoch, outset);
    // A task that comes from another node is told its watermarks in place of this one.
    long watermark = TaskStart.watermark(self.operator(), owner.assignment.restore());
    this.inbox =
        owner.shuffles.inbox(self, owner.barriersBefore(firstEpoch), watermark, this::wake);
  }

  @Override
  Task open(Dataflow dataflow) {
    Plan plan = owner.assignment.plan();
    var from =
        new TaskStart(owner.worker.state.store(), outset.written(), outset.snapshots(), plan, self);
    Handover moved = outset.handover();
    List<HeldRecord> held = from.heldRecords();
    long watermark =
        held.isEmpty()
            ? inbox.watermark()
            : Math.min(inbox.watermark(), held.getFirst().watermark());
    LogHeader start =
        moved == null
            ? header(watermark, Long.MIN_VALUE, List.of())
            : header(moved.watermark(), moved.emittedWatermark(), List.of());
    TaskStart.Opened opened = from.open(dataflow, start, from.tables(), this::openState);
    task = opened.task();
    sampler = dataflow.hasOwnKeys(self.operator().name()) ? task.sampleKeys() : null;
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

    driver =
        new KeyedDriver(
            dataflow, plan, self, inbox, task, clockTimerIndex, owner.assignment.level());
    driver.restore(held);
    if (moved != null) {
      Handover.OfKeyed left = Objects.requireNonNull(moved.keyed());
      driver.takeOver(left, owner.barriersBefore(firstEpoch - 1));
      overtaken = left.heard().paused();
      enterAfter(moved.barrier());
    }
    holding = driver.holding();
    heldSnapshots = new HeldSnapshots(() -> from.openEmpty(this::newState));
    mayHold =
        driver.canHold()
            && Rule.HELD_RECORDS.isIn(owner.assignment.level())
            && Holding.suits(plan, owner.assignment.submission().inputs());
    leadsToTable = TableWaits.loaders(plan).contains(self.operator().name());
    movedAt = System.nanoTime();
    return task;
  }

  private KeyedState openState(int keyGroups, int firstGroup, int lastGroup, List<Run> runs) {
    KeyedState opened = newState(keyGroups, firstGroup, lastGroup, runs);
    openedStates.add(opened);
    return opened;
  }

  private KeyedState newState(int keyGroups, int firstGroup, int lastGroup, List<Run> runs) {
    return owner.worker.state.open(
        new StateSpec(
            keyGroups,
            firstGroup,
            lastGroup,
            runs,
            owner.uploads,
            epoch -> owner.objectName(epoch, Layout.Kind.STATE),
            owner.runPacks));
  }

  @Override
  long step(long now) {
    coldReadNanos = Objects.requireNonNull(state).readsSlowly() ? COLD_READ_NANOS : 0;
    inbox.overlap(waitNanos());
    boolean firing = driver.mustFire();
    boolean awaitsTables = task.timersDue() && !firing;
    if (firing && !makingWay) {
      fireTimers(this::fireSlice);
    }
    makingWay = false;
    if (!driver.mustFire()) {
      caughtUpAt = now;
      overtaken = false;
    }
    long sleep = clockTimerIndex == null || awaitsTables ? Long.MAX_VALUE : ring(clockTimerIndex);
    Inbox.Arrival arrival = current != null ? current : poll();
    boolean hurried = now - caughtUpAt > PATIENCE_NANOS && barrierIsComing();
    // The sources stop before any more credit reaches them, so only what is in flight can overtake.
    overtaken |= hurried && driver.waitsForTimers(false);
    inbox.pauseSenders(overtaken || driver.hasPolledAhead() || shipper.paused());
    if (!driver.waitsForTimers(false)) {
      movedAt = now;
    } else if (hurried
        && mayHold
        && !isLeaving() // Its log could not go on with records that were restored.
        && (driver.hasPolledAhead() || now - movedAt > owner.worker.longestWaitForTimersNanos)) {
      if (letBarrierPass()) {
        takeInHand(0);
        return 0;
      }
    }
    if (arrival == null) {
      return firing ? 0 : Math.min(sleep, Math.max(0, inbox.graceLeftNanos()));
    }
    if (!driver.waitsForTimers(hurried)) {
      takeInHand(recordsLeft());
      handle(arrival, hurried);
      makingWay = hurried && overtaken;
    }
    // Until a barrier comes, nothing shows whether the records would go ahead of the timers.
    takeInHand(barrierIsComing() ? recordsLeft() : 0);
    return 0;
  }

  /** Ends the epoch ahead of the records that wait, and says whether its barrier had arrived. */
  private boolean letBarrierPass() {
    for (Inbox.Arrival next; (next = driver.pollAhead()) != null; ) {
      if (align(next)) {
        return true;
      }
    }
    return false;
  }

  private int recordsLeft() {
    return current == null ? 0 : (int) Math.max(0, recordsAfterCurrent - recordsHandled());
  }

  @Override
  long recordsHandled() {
    long before = recordsBeforeTimers;
    return before >= 0 ? before : task.outbox().events() - timerEvents;
  }

  private void fireTimers(Runnable firing) {
    recordsBeforeTimers = recordsHandled();
    firing.run();
    timerEvents = task.outbox().events() - recordsBeforeTimers;
    recordsBeforeTimers = -1;
  }

  private Inbox.@Nullable Arrival poll() {
    current = driver.poll();
    if (current == null && inbox.graceLeftNanos() <= 0) {
      current = driver.pollGrace();
    }
    if (current != null) {
      recordsAfterCurrent = recordsHandled() + Rows.packedCount(current.batch().records());
      positions = current.batch().positions().toArray();
      positionsUsed = 0;
    }
    if (!inbox.idle() && (shipper.hasSpoken() || inbox.hasInput())) {
      shipper.sayAwake();
    }
    return current;
  }

  /** Handles a batch until timers must fire or it is done. */
  private void handle(Inbox.Arrival arrival, boolean hurried) {
    Batch batch = arrival.batch();
    Runnable restore = restoreCalls;
    if (restore == null) {
      keysAhead.prepare(arrival);
      taskEffects.prepare(
          new LogEntry.Input(
              arrival.channel(), batch.watermark(), inbox.watermark(), batch.records()),
          inbox);
      restoreCalls = restore = taskEffects.outside.keepCalls();
    }
    long before = task.outbox().events();
    for (LogEntry.Cause next; (next = driver.next(hurried)) != null; ) {
      restore.run();
      if (next instanceof LogEntry.DueKeys overdue) {
        fireTimers(() -> visit(overdue));
      } else {
        applyRecords(next);
      }
      driver.afterCause();
      if (visitStopped) {
        visitStopped = false;
        driver.visitAgain();
        break;
      }
    }
    eventsSinceRing += task.outbox().events() - before;
    if (driver.hasMore()) {
      return;
    }
    current = null;
    restoreCalls = null;
    batch.release();
    align(arrival);
  }

  /** Takes an arrival's barrier, if it has one, and returns whether that ended the epoch. */
  private boolean align(Inbox.Arrival arrival) {
    Barrier barrier = arrival.batch().barrier();
    if (barrier == null) {
      return false;
    }
    // The table's readers may start at this commit, and must find the rows of timers that are due.
    while (!owner.tablesLoaded && leadsToTable && driver.mustFire()) {
      stopIfClosed();
      fireTimers(this::fireSlice);
    }
    record(new LogEntry.Aligned(arrival.channel()));
    if (!inbox.allAligned()) {
      return false;
    }
    task.checkSettled();
    holding = driver.holding();
    for (HeldRecord held : holding.records()) {
      record(new LogEntry.Held(holding.channels().get(held.place()), held.bytes()));
    }
    recordsAfterCurrent -= recordsHandled();
    if (endEpoch(barrier)) {
      enterAfter(barrier);
    }
    return true;
  }

  private void enterAfter(Barrier barrier) {
    timerEvents = 0;
    driver.beginEpoch(barrier.standings());
    holdUp = driver.holdUp();
  }

  /** Any task of its operator that stays speaks for it, since all hear the same channels. */
  @Override
  boolean holdsTimeWhileAway(long lastEpoch) {
    return owner.moves.allMoveAfter(lastEpoch, self.operator());
  }

  @Override
  Handover.OfKeyed keyedHandover() {
    return driver.leave();
  }

  /** Where a barrier may pass among one key's timers, their visit must leave off in time. */
  private void visit(LogEntry.DueKeys overdue) {
    if (mayHold) {
      taskEffects.outside.enter();
      LogEntry.DueKeys done = task.visitSlice(overdue, TIMERS_A_VISIT);
      applied(done);
      visitStopped = !done.equals(overdue);
    } else {
      apply(overdue);
    }
  }

  private void applyRecords(LogEntry.Cause piece) {
    long before = task.outbox().events();
    readingOrder.beginRecords(positions, positionsUsed);
    apply(piece);
    positionsUsed += (int) (task.outbox().events() - before);
    if (mayHold && task.outbox().events() > before) {
      movedAt = System.nanoTime();
    }
  }

  private void fireSlice() {
    long before = task.outbox().events();
    int limit = Math.min(TIMERS_A_SLICE, slices.begin());
    taskEffects.prepareTimers(limit);
    taskEffects.outside.enter();
    applied(task.fireSlice(limit));
    driver.afterCause();
    long fired = task.outbox().events() - before;
    slices.end(fired, waitNanos());
    eventsSinceRing += fired;
  }

  /**
   * Visits some of the keys that are due, and returns the nanoseconds until more may be. Clock
   * timers can fall due without end, so input does not wait for all of them. But each turn takes
   * more keys than other events can have added since the last, so they never fall behind input.
   */
  private long ring(ClockTimerIndex index) {
    long now = System.currentTimeMillis();
    int limit = Math.min(TIMERS_A_SLICE, rings.begin());
    LogEntry.DueKeys due =
        index.take(task, now, stoppedAt(now), Math.toIntExact(limit + eventsSinceRing));
    eventsSinceRing = 0;
    if (due == null) {
      return TimeUnit.MILLISECONDS.toNanos(index.nothingBefore() - now);
    }
    long before = task.outbox().events();
    taskEffects.prepare(due);
    fireTimers(() -> apply(due));
    driver.afterCause();
    rings.end(task.outbox().events() - before, waitNanos());
    return 0;
  }

  @Override
  long waitNanos() {
    return super.waitNanos() + coldReadNanos;
  }

  @Override
  void tellOwnShare(double share) {
    if (isPresent() && Gate.OWN_TIME.isOpenAt(owner.assignment.level())) {
      inbox.tellOwnShare(share);
    }
  }

  /** A task that has half its time to spare is nobody's bottleneck, and takes no samples. */
  @Override
  OperatorGauge.@Nullable HotKey hotKey(OperatorGauge own) {
    KeySampler keys = sampler;
    if (keys == null) {
      return null;
    } else if (own.busiest() < 0.5) {
      keys.rest();
    } else {
      keys.follow(own.eventsPerSecond());
    }
    KeySampler.Commonest hot = own.isSaturated() ? keys.hottest() : null;
    return hot == null ? null : new OperatorGauge.HotKey(hot.json(), hot.share());
  }

  @Override
  long queuedRecords() {
    return inbox.queuedRecords();
  }

  @Override
  boolean idle() {
    return driver.idle() && current == null;
  }

  @Override
  boolean knowsItsInput() {
    return shipper.hasSpoken() || inbox.knowsItsInput();
  }

  @Override
  boolean inputIdle() {
    return inbox.idle() && holding.records().isEmpty();
  }

  @Override
  Holding holding() {
    return holding;
  }

  @Override
  long snapshotWatermark() {
    return holding.records().isEmpty()
        ? task.recordedWatermark()
        : Math.max(holding.records().getLast().watermark(), EndOfInput.last(inbox.watermark()));
  }

  @Override
  @Nullable Long runningMillis() {
    long now = System.currentTimeMillis();
    return task.mayHaveAlarms(owner.assignment.level())
            || (owner.stateExpires && clockTimerIndex != null)
        ? now - stoppedAt(now)
        : null;
  }

  @Override
  long owedAfter() {
    return driver.owedAfter();
  }

  @Override
  @Nullable String held() {
    return holdUp;
  }

  @Override
  List<Position> positions() {
    return List.of();
  }

  @Override
  CompletableFuture<List<Run>> snapshotState(long endedEpoch) {
    CompletableFuture<List<Run>> runs = Objects.requireNonNull(state).snapshot(endedEpoch);
    runs = Objects.requireNonNull(heldSnapshots).snapshot(endedEpoch, holding.records(), runs);
    return clockTimerIndex == null ? runs : clockTimerIndex.snapshot(endedEpoch, runs);
  }

  @Override
  void release() {
    if (wasHeld()) {
      openedStates.forEach(KeyedState::closeForSuccessor);
    }
    if (state != null) {
      state.close();
    }
    if (clockTimerIndex != null) {
      clockTimerIndex.close();
    }
    if (heldSnapshots != null) {
      heldSnapshots.close();
    }
  }
}
