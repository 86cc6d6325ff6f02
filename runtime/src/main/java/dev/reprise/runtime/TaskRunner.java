package dev.reprise.runtime;

import dev.reprise.capture.log.CrashEvidence;
import dev.reprise.capture.log.LogEncoder;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.recorder.LogWriter;
import dev.reprise.connect.sink.SinkFailed;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.OwnThreads;
import dev.reprise.effects.RunningTime;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.IgnoredFields;
import dev.reprise.engine.graph.PipelineChoice;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.output.ReadingOrder;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.engine.task.IdleWatermark;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.host.Interrupts;
import dev.reprise.host.Thrown;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Holding;
import dev.reprise.runtime.exchange.Outlet;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.CoordinatorState;
import dev.reprise.store.manifest.EventAhead;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.ShortRows;
import dev.reprise.store.manifest.SourceNotes;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Uploads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * Drives one {@link Task} in production, on a virtual thread. All that is not deterministic is
 * decided here, by the choice of the next cause, and each cause is recorded as it is applied.
 */
abstract sealed class TaskRunner permits SourceRunner, KeyedRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
  private static final long TURN_NANOS = 2_000_000;
  private static final long BUSY_AFTER_NANOS = 20_000_000;
  private static final long HELD_POLL_NANOS = 10_000_000;
  private static final long IDLE = Long.MIN_VALUE;

  private volatile CompletableFuture<Void> interruption = CompletableFuture.completedFuture(null);

  final RunningTasks owner;
  final Plan.Task self;

  /** Its first on this node. */
  final long firstEpoch;

  final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final CompletableFuture<Outset> awaitedOutset;
  final TaskEffects taskEffects = new TaskEffects(this);
  private final Thread thread;
  private final TaskMeter meter = new TaskMeter(System.nanoTime());
  private final LongAdder carriedNanos = new LongAdder();
  private long events;

  /** About how many records the epoch will have after the read or batch in hand, or else 0. */
  private volatile long inHandUntil;

  private final Swamping swamping = new Swamping();
  private final OwnTime ownTime;

  /** Whose credit it last waited for, or null if its last wait was for something else. */
  private volatile @Nullable Outlet awaitedOutlet;

  private volatile boolean parked;
  private volatile boolean handedOver;
  private final Standstills.Watch standstill;

  /** Null unless the pipeline's state expires. */
  private @Nullable RunningTime runningTime;

  private long stoppedAtEpochStart;

  /** When the task last ran out of work and then found more, or {@link #IDLE}. */
  private volatile long busySince = IDLE;

  /** How often the task has found that it has nothing to read, to fire or to send. */
  final AtomicLong rests = new AtomicLong();

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  Shipper shipper;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private Task task;

  /** Background work reads it, to name its objects. */
  private volatile long epoch;

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  Outset outset;

  /**
   * What a task that has passed its last barrier here is to hand over.
   *
   * @param state completes when the task's state and its input may be closed
   * @param snapshot completes when its output may be, too
   */
  private record Departure(
      Handover handover, CompletableFuture<?> state, CompletableFuture<?> snapshot) {}

  private volatile @Nullable Departure departure;

  private Set<String> captured = Set.of();
  private @Nullable LogWriter log;
  private @Nullable LogMarker marker;
  private long eventsBefore;
  private long eventsBeforeCause;
  final ReadingOrder readingOrder = new ReadingOrder();
  private boolean drained;

  /** Whether it has read or handled anything in this epoch. */
  private boolean active;

  /** Whether the last barrier keeps the task out of its new epoch until the old one commits. */
  private boolean held;

  private long restoredLastWatermark;
  private long droppedBefore;
  private @Nullable ShortRows shortBefore;

  /** Stopping a task breaks its snapshot, which must not hide why it stopped. */
  private final AtomicBoolean reported = new AtomicBoolean();

  TaskRunner(
      RunningTasks owner, Plan.Task self, long firstEpoch, CompletableFuture<Outset> outset) {
    this.owner = owner;
    this.self = self;
    this.firstEpoch = firstEpoch;
    this.epoch = firstEpoch;
    this.standstill = owner.standstills.watch(System.nanoTime());
    this.stoppedAtEpochStart = owner.assignment.stoppedMillis();
    this.ownTime = new OwnTime(meter.totals(owner.worker.coreNanos.getAsLong(), System.nanoTime()));
    this.awaitedOutset = outset.thenApply(this::meterFrom);
    this.thread =
        Carriers.virtual(carriedNanos)
            .name(owner.assignment.submission().name() + "/" + self)
            .unstarted(this::run);
  }

  private Outset meterFrom(Outset from) {
    Handover moved = from.handover();
    if (moved != null) {
      meter.takeOver(moved.tally(), moved.emittedWatermark());
      taskEffects.outside.metrics.takeOver(moved.tally().own());
      swamping.movedIn(System.nanoTime());
    }
    return from;
  }

  /** Builds the task from its {@link #outset}. */
  abstract Task open(Dataflow dataflow) throws IOException;

  /**
   * Does a bounded piece of work.
   *
   * @return 0 if it did any, or else the nanoseconds that it may sleep unless it is woken
   */
  abstract long step(long now) throws IOException;

  /** Whether all its input is idle, so that its consumers should not wait for its watermark. */
  abstract boolean idle();

  /** The same, though it may still have timers to fire. */
  boolean inputIdle() {
    return idle();
  }

  /** Whether it can tell yet if it has input. Until then its consumers are told nothing. */
  boolean knowsItsInput() {
    return true;
  }

  /** As {@link OperatorGauge#held}. Any thread may ask. */
  abstract @Nullable String held();

  /** Whether its last barrier held it, as that before a planned change does. */
  final boolean wasHeld() {
    return held;
  }

  /** Whether the barrier of the task's epoch is on its way. */
  final boolean barrierIsComing() {
    return owner.isEnding(epoch);
  }

  /** How long its records wait for other systems, beside each other. Any thread may ask. */
  long waitNanos() {
    return taskEffects.waitNanos();
  }

  /** Whether its batches go as soon as they hold a short time's work for their consumers. */
  boolean timesItsBatches() {
    return true;
  }

  /** Says that it begins a read or batch of so many records, or with 0 that it has left off. */
  final void takeInHand(int records) {
    inHandUntil = records == 0 ? 0 : recordsHandled() + records;
  }

  /** How many of the epoch's events were records. Any thread may ask, and may be told too few. */
  long recordsHandled() {
    return task.outbox().events();
  }

  /** How many records wait behind those in hand. Any thread may ask. */
  long queuedRecords() {
    return 0;
  }

  /**
   * Whether it will hold a barrier up by {@link Swamping}. The watchdog asks, since one batch may
   * take minutes. It may see a count of events that is a little stale.
   */
  final boolean isSwamped(long waitNanos, long now) {
    OwnTime.Totals totals = meter.totals(owner.worker.coreNanos.getAsLong(), now);
    Outlet awaited = awaitedOutlet;
    ownTime.look(
        totals,
        ownTime.lacksProcessorTime(totals) && codeBlocks(),
        awaited == null ? 1 : awaited.consumersOwnShare());
    tellOwnShare(ownTime.share());
    long until = inHandUntil;
    if (until == 0) {
      return false;
    }
    long handled = recordsHandled();
    long left = Math.max(0, until - handled) + queuedRecords();
    long done = handled + taskEffects.answers();
    return swamping.look(epoch, done, left, waitNanos, ownTime.nanos(), now)
        && (barrierIsComing() || owner.assignment.submission().epochMillis() == Submission.BY_WORK);
  }

  /** A thread that waits in native code, as for a file, counts as runnable. */
  private boolean codeBlocks() {
    if (!computes()) {
      return !parked;
    }
    StackTraceElement[] stack = thread.getStackTrace();
    return stack.length > 0 && stack[0].isNativeMethod();
  }

  /** The watchdog calls it, and so does the task as its absence ends. */
  final void lookForStandstill(long now) {
    if (!opened.isDone()) {
      if (owner.barriersBefore(firstEpoch) == 0 || owner.moves.hasHandover(self.id())) {
        standstill.absent(now);
      } else {
        standstill.present(0, () -> false, now);
      }
    } else if (departure == null && taskEffects.awaitsAnswers()) {
      standstill.present(task.outbox().events() + taskEffects.answers(), () -> true, now);
    } else if (departure == null) {
      standstill.present(meter.lastChange() + task.outbox().events(), this::codeBlocks, now);
    } else if (!handedOver) {
      standstill.absent(now);
    }
  }

  /** How far the clock that leaves out stops is behind a wall clock that says this. */
  final long stoppedAt(long wallMillis) {
    return runningTime == null
        ? owner.assignment.stoppedMillis()
        : runningTime.stoppedAt(wallMillis);
  }

  private void resumeClocks(Handover.@Nullable Clock moved) {
    if (moved != null) {
      taskEffects.outside.resumeFrom(moved.millis());
    }
    if (owner.stateExpires) {
      lookForStandstill(System.nanoTime());
      owner.tellOfStandstills();
      Standstills node = owner.standstills;
      LongSupplier known = () -> node.stoppedMillis(System.nanoTime());
      runningTime =
          moved == null
              ? new RunningTime(0, node.stoppedMillis(), known)
              : new RunningTime(moved.millis(), moved.stoppedMillis(), known);
      taskEffects.outside.follow(runningTime);
    }
  }

  private Handover.@Nullable Clock clocks() {
    long now = Math.max(taskEffects.outside.lastClock(), System.currentTimeMillis());
    return Gate.STANDSTILLS.isOpenAt(owner.assignment.level())
        ? new Handover.Clock(now, stoppedAt(now))
        : null;
  }

  /** Tells those who may be waiting for it what share of its time is its {@link OwnTime}. */
  void tellOwnShare(double share) {}

  /** While it is idle, the time after which it may still emit though no input comes. */
  long owedAfter() {
    return Long.MAX_VALUE;
  }

  /** Whether its last step stopped short of looking at all its input. */
  boolean waitsToRead() {
    return false;
  }

  abstract List<Position> positions();

  abstract CompletableFuture<List<Run>> snapshotState(long endedEpoch);

  /**
   * Whether its consumers must wait for it until it is open on the node that it moves to after this
   * epoch, though it is idle. It can't say meanwhile that input has come.
   */
  abstract boolean holdsTimeWhileAway(long lastEpoch);

  /** What only a keyed task hands over, at the barrier at which it leaves. */
  Handover.@Nullable OfKeyed keyedHandover() {
    return null;
  }

  /** What only a source hands over, at the barrier at which it leaves. */
  Handover.@Nullable OfSource sourceHandover() {
    return null;
  }

  /** Whether it moves to another node at the open epoch's barrier, as far as is known yet. */
  final boolean isLeaving() {
    return !owner.moves.isHere(self.id(), epoch + 1);
  }

  /** Whether it is neither waiting to take over from another node, nor has left for one. */
  final boolean isPresent() {
    return departure == null && (opened.isDone() || owner.barriersBefore(firstEpoch) == 0);
  }

  /** Whether it knows what to open from. */
  final boolean hasOutset() {
    return awaitedOutset.isDone();
  }

  /** Frees whatever {@link #open} got as far as taking. */
  abstract void release();

  private void run() {
    Interrupts.strayUntil(owner::closed);
    try {
      Departure leaving = runHere();
      if (leaving != null) {
        meter.begin(TaskMeter.Activity.IDLE, System.nanoTime());
        if (owner.stateExpires) {
          lookForStandstill(System.nanoTime());
          owner.tellOfStandstills();
        }
        handedOver = true;
        owner.moves.send(self, leaving.handover);
        await(leaving.snapshot);
      }
    } catch (Throwable e) {
      failed(epoch, e);
    } finally {
      if (shipper != null) {
        shipper.discard();
      }
    }
  }

  /** Returns what to hand over, if the task ended by moving. */
  private @Nullable Departure runHere() {
    try {
      Dataflow dataflow = define();
      IgnoredFields.refuseUnlessAllowed(
          dataflow.stage(self.operator().name()), owner.assignment.submission().parameters());
      owner.lingerNanos = Linger.nanos(owner.assignment.submission(), dataflow);
      owner.stateExpires =
          Gate.STANDSTILLS.isOpenAt(owner.assignment.level()) && Linger.stateExpires(dataflow);
      await(awaitedOutset);
      restore(awaitedOutset.join());
      task = open(dataflow);
      shipper = new Shipper(this, task, dataflow);
      resumeClocks(outset.handover() == null ? null : outset.handover().clock());
      beginEpoch();
      opened.complete(null);
      loop();
      Departure leaving = departure;
      if (leaving != null) {
        await(leaving.state);
        return leaving;
      }
    } catch (EventFailed e) {
      crashed(e);
    } catch (Throwable e) {
      failed(epoch, e);
    } finally {
      if (log != null) {
        log.discard();
      }
      if (shipper != null) {
        shipper.closeSinks();
      }
      taskEffects.outside.close();
      try (var _ = OwnThreads.closing()) {
        release();
      }
    }
    return null;
  }

  /** Sleeps until something is done, or the attempt ends. */
  final void await(CompletableFuture<?> result) {
    var _ = result.whenComplete((_, _) -> wake());
    while (!result.isDone()) {
      park(Long.MAX_VALUE);
    }
  }

  private void restore(Outset from) {
    outset = from;
    if (from.handover() != null) {
      readingOrder.raiseTo(from.handover().readingPosition());
    }
    captured = from.capture();
    restoredLastWatermark = IdleWatermark.highestIn(restored());
    // The first task takes on the counts of all earlier attempts, and one that moves keeps its own.
    List<TaskSnapshot> counted =
        restored().stream()
            .filter(it -> from.handover() == null ? self.index() == 0 : it.index() == self.index())
            .toList();
    droppedBefore = counted.stream().mapToLong(TaskSnapshot::droppedTimers).sum();
    shortBefore = ShortRows.in(counted);
  }

  final Dataflow define() {
    var definition = owner.code.get();
    thread.setContextClassLoader(PipelineChoice.loaderOf(definition));
    owner.loader = new WeakReference<>(thread.getContextClassLoader());
    return Dataflow.toRun(
        definition, owner.assignment.submission().parameters(), owner.assignment.plan());
  }

  final Task task() {
    return task;
  }

  private void loop() throws IOException {
    long turnStart = System.nanoTime();
    long now = turnStart;
    meter.begin(TaskMeter.Activity.BUSY, now);
    while (!owner.closed()) {
      if (busySince == IDLE) {
        busySince = now;
      }
      while (held && !owner.hasCommitted(epoch - 1)) {
        park(HELD_POLL_NANOS);
        turnStart = now = System.nanoTime();
      }
      long sleep = step(now);
      now = System.nanoTime();
      meter.stepped(events, task.outbox().remakes(), task.emittedWatermark(), idle(), now);
      if (departure != null) {
        busySince = IDLE;
        return;
      }
      if (!drained && task.emittedWatermark() == Long.MAX_VALUE) {
        drained = true;
        shipper.flush(now);
        owner.epochs.drained(self);
      }
      if (sleep > 0) {
        // Waiting for credit uses up wake-ups, so work is looked for again after any sending.
        long linger = shipper.flushIfIdle(now);
        if (linger > 0) {
          busySince = IDLE;
          if (linger == Long.MAX_VALUE && !waitsToRead()) {
            rests.incrementAndGet();
          }
          park(Math.min(sleep, linger));
          turnStart = now = System.nanoTime();
        }
      } else if (now - turnStart > TURN_NANOS && now - turnStart > owner.longestTurnNanos()) {
        shipper.flushIfOverdue(now);
        giveWay(now);
        turnStart = now = System.nanoTime();
      }
    }
  }

  /**
   * Tasks that lingered all have work at once. Their queueing for a core is then no sign of load.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are never preempted.
  private void giveWay(long now) {
    if (now - busySince < owner.lingerNanos && !Carriers.saturated()) {
      meter.begin(TaskMeter.Activity.IDLE, now);
      Thread.yield();
      meter.begin(TaskMeter.Activity.BUSY, System.nanoTime());
    } else {
      Thread.yield();
    }
  }

  /** Sleeps until woken, or for about {@code nanos}; {@link Long#MAX_VALUE} is no limit. */
  final void park(long nanos) {
    if (busySince != IDLE) {
      awaitedOutlet = null;
    }
    sleep(nanos);
  }

  /** Sleeps until woken, for want of an outlet's credit. */
  final void awaitCredit(Outlet outlet) {
    awaitedOutlet = outlet;
    sleep(Long.MAX_VALUE);
  }

  private void sleep(long nanos) {
    meter.begin(
        busySince == IDLE ? TaskMeter.Activity.IDLE : TaskMeter.Activity.BACK_PRESSURED,
        System.nanoTime());
    parked = true;
    if (nanos == Long.MAX_VALUE) {
      LockSupport.park();
    } else {
      LockSupport.parkNanos(nanos);
    }
    parked = false;
    meter.begin(TaskMeter.Activity.BUSY, System.nanoTime());
    stopIfClosed();
  }

  /** Only closing may interrupt a task, so this clears a flag that the pipeline's code has left. */
  final void stopIfClosed() {
    Thread.interrupted();
    if (owner.closed()) {
      throw new Stopped();
    }
  }

  /** Applies a cause, and records it. */
  final void apply(LogEntry.Cause cause) {
    if (cause instanceof LogEntry.Lines) {
      readingOrder.beginLines(System.currentTimeMillis());
    }
    eventsBeforeCause = task.outbox().events();
    taskEffects.outside.enter();
    task.apply(cause);
    readingOrder.end(task.outbox().events() - eventsBeforeCause);
    applied(cause);
  }

  /** That of the record which the task is writing. Ask once for each. */
  final long readingPosition() {
    return readingOrder.next(task.outbox().events() - eventsBeforeCause);
  }

  /** Records a cause that the task has just handled, having entered its outside. */
  final void applied(LogEntry.Cause cause) {
    taskEffects.outside.leave();
    task.outbox().checkNoneStrayed();
    stopIfClosed();
    Outbox outbox = task.outbox();
    if (log != null) {
      // A trial orders the changes of idleness by their clocks, though they have no events.
      boolean dated =
          !outbox.trace().isEmpty()
              || cause instanceof LogEntry.Lines
              || cause instanceof LogEntry.Input;
      Bytes readings = dated ? taskEffects.outside.readings() : Bytes.EMPTY;
      log.append(
          cause, new LogEntry.Result(task.emittedWatermark(), outbox.trace().trace(), readings));
      outbox.trace().clear();
    }
    taskEffects.outside.forget();
    if (marker != null) {
      marker.logged(cause);
    }
    events = eventsBefore + outbox.events();
    if (!active && (events > eventsBefore || cause instanceof LogEntry.Lines)) {
      active = true;
      owner.epochs.active(epoch);
    }
  }

  final void record(LogEntry entry) {
    if (log != null) {
      log.append(entry);
    }
    if (marker != null && entry instanceof LogEntry.Held records) {
      marker.held(records);
    }
  }

  /** Whether this task must record its own output to the operator, which won't. */
  final boolean mustRecordOutputTo(String operator) {
    return log != null && !captured.contains(operator);
  }

  private void beginEpoch() {
    var recording = owner.epochs.begin(epoch, captured);
    Plan.Operator operator = self.operator();
    taskEffects.origin = Origin.fresh();
    stoppedAtEpochStart = stoppedAt(System.currentTimeMillis());
    LogHeader header = header();
    taskEffects.outside.begin(header);
    if (captured.contains(operator.name())) {
      log = recording.open(operator.name(), self.index());
      log.append(new LogEntry.Header(header));
      log.takeTimersFrom(task.outbox().trace());
    }
    if (task instanceof SourceTask source) {
      source.packer().turn(log != null);
      if (log != null) {
        log.packLinesWith(source.packer());
      }
    }
    active = false;
    synchronized (meter) { // A gauge adds these two counts.
      eventsBefore = events;
      task.outbox().beginEpoch(log != null);
    }
    if (log != null) {
      // Only a key or a sink's line is ever looked up in a log.
      boolean noted =
          operator.keySchema() != null || operator.ports().stream().anyMatch(Plan.Port::sink);
      int channels = owner.assignment.plan().channels(self).size();
      marker = new LogMarker(log, task, self.index(), shipper, channels, noted);
    }
  }

  /**
   * Passes the barrier on, starts the snapshot's upload, and enters the next epoch.
   *
   * @return false if the task leaves this node instead, and so must do nothing more
   */
  final boolean endEpoch(Barrier barrier) {
    long ended = epoch;
    if (barrier.epoch() != ended) {
      throw new IllegalStateException("barrier " + barrier.epoch() + " came in epoch " + ended);
    }
    if (marker != null) {
      marker.endSegment();
      marker = null;
    }
    boolean leaves = isLeaving();
    boolean heldTime = leaves && idle() && holdsTimeWhileAway(ended);
    var staged = shipper.endEpoch(barrier, heldTime);
    if (leaves && task instanceof SourceTask) {
      owner.moves.sources.left(self, ended);
    }
    if (log != null) {
      log.append(task.outbox().trailer());
      log.finish();
      log = null;
    }
    long watermark = snapshotWatermark();
    Long last =
        task instanceof SourceTask && lastWatermark() != Long.MIN_VALUE ? lastWatermark() : null;
    long dropped = droppedBefore + task.outbox().droppedTimers();
    ShortRows shortRows =
        task instanceof SourceTask source && Gate.SHORT_ROWS.isOpenAt(owner.assignment.level())
            ? ShortRows.sum(shortBefore, source.shortRows())
            : null;
    List<Position> positions = positions();
    List<FileRead> deleted = deletedFiles();
    CoordinatorState coordinator = coordinatorState();
    SourceNotes notes = sourceNotes();
    long handled = task.outbox().events();
    long late = task.outbox().late();
    boolean done = task.emittedWatermark() == Long.MAX_VALUE;
    Long idleUpTo = inputIdle() ? owedAfter() : null;
    Long running = runningMillis();
    String name = self.operator().name();
    CompletableFuture<Optional<LedgerSnapshot>> ledger = snapshotLedger(ended);
    BiFunction<List<Run>, List<StagedPart>, TaskSnapshot> snapshotOf =
        (runs, parts) ->
            new TaskSnapshot(
                name,
                self.index(),
                watermark,
                positions,
                runs,
                parts,
                handled,
                late,
                done,
                deleted,
                List.of(),
                last,
                dropped,
                List.of(),
                idleUpTo,
                ledger.join().orElse(null),
                coordinator,
                shortRows,
                running,
                heldTime,
                notes);
    CompletableFuture<List<Run>> state =
        snapshotState(ended)
            .thenCombine(
                ledger,
                (runs, _) -> {
                  if (barrier.moves() && task instanceof SourceTask) {
                    owner.moves.sources.passed(self, barrier, snapshotOf.apply(runs, List.of()));
                  }
                  return runs;
                });
    CompletableFuture<Void> durable =
        state
            .thenCombine(staged, snapshotOf)
            .thenAccept(snapshot -> owner.epochs.durable(ended, snapshot))
            .exceptionally(e -> failed(ended, e));
    owner.epochs.passed(ended);
    if (leaves) {
      var handover =
          new Handover(
              barrier,
              task.recordedWatermark(),
              task.emittedWatermark(),
              readingOrder.highest(),
              tally(),
              clocks(),
              shipper.leave(),
              keyedHandover(),
              sourceHandover());
      departure = new Departure(handover, state, durable);
      return false;
    }
    epoch = ended + 1;
    captured = barrier.captureNext();
    held = barrier.holds();
    beginEpoch();
    return true;
  }

  private Handover.Tally tally() {
    meter.stepped(
        events, task.outbox().remakes(), task.emittedWatermark(), idle(), System.nanoTime());
    OperatorGauge last = gauge();
    return new Handover.Tally(last.events(), last.remakes(), last.metrics());
  }

  /** The time of the clock that leaves out stops, if only the task can know that it is needed. */
  @Nullable Long runningMillis() {
    return null;
  }

  /** The watermark of its input after all that it has been sent. */
  long snapshotWatermark() {
    return task.recordedWatermark();
  }

  /** The records that it began the epoch with, or is ending it with. */
  Holding holding() {
    return Holding.NONE;
  }

  private LogHeader header() {
    return header(task.recordedWatermark(), task.emittedWatermark(), positions());
  }

  final LogHeader header(long watermark, long emittedWatermark, List<Position> positions) {
    Assignment assignment = owner.assignment;
    Map<String, String> environment = JvmSettings.of(assignment, owner.token, stoppedAtEpochStart);
    if (outset.handover() != null) {
      environment.put(LogHeader.MOVED_IN, Long.toString(firstEpoch));
    }
    if (!holding().channels().isEmpty()) {
      environment.put(LogHeader.CARRIED, LogHeader.carriedOn(holding().channels()));
    }
    return new LogHeader(
        assignment.submission().name(),
        assignment.attempt(),
        epoch,
        self.operator().name(),
        self.index(),
        assignment.submission().code(),
        assignment.submission().parameters(),
        watermark,
        emittedWatermark,
        positions,
        captured,
        environment,
        taskEffects.origin,
        assignment.level());
  }

  /** As {@link Task#lastWatermark}, with the partitions that ended in earlier attempts. */
  final long lastWatermark() {
    // A task with no partition must say nothing but its end, or it would seem to have input.
    return positions().isEmpty()
        ? task.lastWatermark()
        : Math.max(task.lastWatermark(), restoredLastWatermark);
  }

  /** The followed files that the epoch's snapshot is to remember. */
  List<FileRead> deletedFiles() {
    return List.of();
  }

  /** The ledger of a followed folder, once it is durable. */
  CompletableFuture<Optional<LedgerSnapshot>> snapshotLedger(long endedEpoch) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** The last committed snapshots of this task's operator. */
  final List<TaskSnapshot> restored() {
    return outset.snapshots().stream()
        .filter(snapshot -> snapshot.operator().equals(self.operator().name()))
        .toList();
  }

  @Nullable SourceNotes sourceNotes() {
    return null;
  }

  @Nullable CoordinatorState coordinatorState() {
    return null;
  }

  final String outputIds(int route) {
    return Layout.outputIds(
        self.operator().name(), self.index(), owner.assignment.attempt(), epoch, route);
  }

  final String objectName(Layout.Kind kind) {
    return owner.objectName(epoch, kind);
  }

  /** Saves the evidence, and reports the failure once that is durable or has failed too. */
  private void crashed(EventFailed failure) {
    if (owner.closed()) {
      return;
    }
    reported.set(true);
    Throwable thrown = failure.thrown();
    CompletableFuture<StoredObject> saved;
    try {
      failures()
          .log(
              "{} failed in epoch {}, on an event that `reprise status` shows",
              thread.getName(),
              epoch,
              forLog(thrown, true));
      saved = saveEvidence(failure);
    } catch (Throwable e) {
      saved = CompletableFuture.failedFuture(e);
    }
    EventAhead ahead = placeOf(failure);
    var _ =
        saved.whenComplete((stored, _) -> report(epoch, thrown, failure.event(), stored, ahead));
  }

  private EventAhead placeOf(EventFailed failure) {
    if (!(failure.alone() instanceof LogEntry.Lines line)) {
      return new EventAhead(null, task.outbox().events() + 1);
    }
    return new EventAhead(line.nameIn(self.operator()), line.firstLine());
  }

  private CompletableFuture<StoredObject> saveEvidence(EventFailed failure) {
    Throwable thrown = failure.thrown();
    var cause = new ByteWriter();
    new LogEncoder(cause::write).append(failure.alone());
    Cell before = failure.before();
    long event = task.outbox().events();
    OutsideReadings told =
        OutsideReadings.decode(taskEffects.outside.readings()).only(new TreeSet<>(Set.of(event)));
    var crash =
        new CrashEvidence(
            CrashEvidence.VERSION,
            header(),
            cause.toArray(),
            before == null ? null : before.key(),
            before == null ? null : before.value(),
            before == null ? KeyedState.NO_WAKE : before.wake(),
            before == null ? List.of() : before.parts(),
            task instanceof KeyedTask keyed ? keyed.tables().cells() : List.of(),
            thrown.getClass().getName(),
            Thrown.message(thrown),
            event,
            told.encode().toArray());
    ByteBuffer evidence = ByteBuffer.wrap(Json.bytes(crash));
    return owner.uploads.put(Uploads.Priority.CHECKPOINT, objectName(Layout.Kind.CRASH), evidence);
  }

  private @Nullable Void failed(long inEpoch, Throwable thrown) {
    if (!owner.closed() && !reported.getAndSet(true)) {
      try {
        failures().log("{} failed", thread.getName(), forLog(thrown, false));
      } finally {
        report(inEpoch, thrown, null, null, null);
      }
    }
    return null;
  }

  /** Between events, these kinds speak of inputs, the store or the JVM, and so keep their words. */
  private static Throwable forLog(Throwable thrown, boolean onEvent) {
    boolean ofSurroundings =
        thrown instanceof IOException
            || (thrown instanceof UncheckedIOException && !(thrown instanceof SinkFailed))
            || thrown instanceof VirtualMachineError
            || thrown instanceof LinkageError;
    return ofSurroundings && !onEvent ? Thrown.printable(thrown) : Thrown.withoutRecords(thrown);
  }

  /** Code may well fail in a rehearsal, where it lacks its state and may do no I/O. */
  private LoggingEventBuilder failures() {
    return owner.isRehearsal() ? LOG.atDebug() : LOG.atWarn();
  }

  private void report(
      long inEpoch,
      Throwable thrown,
      @Nullable String event,
      @Nullable StoredObject crash,
      @Nullable EventAhead ahead) {
    owner.report(
        new Report.Failed(
            inEpoch,
            self.operator().name(),
            self.index(),
            event == null
                ? Thrown.explain(thrown)
                : ScriptLine.explain(
                    thrown, owner.loader.get(), owner.assignment.submission().file()),
            event,
            crash,
            ahead,
            false,
            forLog(thrown, event != null).toString()));
  }

  /** Whether it has been a while since the task ran out of work. */
  final boolean busy() {
    long since = busySince;
    return since != IDLE && System.nanoTime() - since >= BUSY_AFTER_NANOS;
  }

  final OperatorGauge gauge() {
    synchronized (meter) {
      if (inHandUntil != 0) {
        meter.glimpse(eventsBefore + task.outbox().events(), System.nanoTime());
      }
    }
    boolean behind = this instanceof SourceRunner source && source.behind();
    OperatorGauge measured =
        meter.read(
            self.operator().name(),
            self.index(),
            behind,
            held(),
            this instanceof SourceRunner source && source.live(),
            System.nanoTime());
    return measured.with(
        this instanceof SourceRunner source && source.limited(),
        taskEffects.outside.metrics.read(),
        hotKey(measured));
  }

  /** As {@link OperatorGauge#hotKey}. Any thread may ask. */
  OperatorGauge.@Nullable HotKey hotKey(OperatorGauge own) {
    return null;
  }

  final TaskWork work() {
    Long backlog = this instanceof SourceRunner source ? source.backlog() : null;
    return new TaskWork(
        self.id(), meter.events(), carriedNanos.sum(), backlog, meter.busyNanos(System.nanoTime()));
  }

  /** Whether its thread has work, as opposed to waiting or having ended. */
  final boolean computes() {
    return thread.getState() == Thread.State.RUNNABLE;
  }

  final long threadId() {
    return thread.threadId();
  }

  /** Whether it has left for another node, at the barrier of an earlier epoch than this. */
  final boolean leftBefore(long later) {
    return departure != null && epoch < later;
  }

  final void start() {
    thread.start();
  }

  final void wake() {
    LockSupport.unpark(thread);
  }

  /** Interrupting closes any channel that the task is reading, which waits for that read. */
  final void interrupt() {
    interruption = CompletableFuture.runAsync(thread::interrupt, owner.worker.interrupters);
  }

  /** Lets the task's own thread wait again, once any interrupt that is on its way has come. */
  final void outliveInterrupt() {
    CompletableFuture<Void> sent;
    synchronized (owner) { // Closing sends the interrupts while it holds this.
      sent = interruption;
    }
    sent.join();
    Thread.interrupted();
  }

  final void join() {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
