package dev.reprise.runtime.exchange;

import dev.reprise.api.internal.Scripted;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.SharedKeys;
import dev.reprise.engine.output.Stamps;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.HeldRecord;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.Pacer;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.engine.task.TimeUse;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides all that a keyed task sees of event time: its watermarks, where its timers fire among its
 * records, and when it is idle. It is a state machine over what its {@link Inbox} is given, with no
 * thread or clock of its own, so production, trials and the test kit all run it.
 *
 * <p>Its caller fires timers while {@link #mustFire} says so, applies each cause that {@link #next}
 * gives, and calls {@link #poll} once the last batch {@link #hasMore has no more}.
 */
public final class KeyedDriver {
  /** A barrier waits behind more than this. One key's records must fit into a value of state. */
  private static final long MOST_HELD_BYTES = KeyedState.MAX_VALUE_BYTES / 2;

  private final Dataflow dataflow;
  private final Plan plan;
  private final Plan.Task self;
  private final Inbox inbox;
  private final Pacer pacer;
  private final boolean goesFirst;
  private final boolean forwardedTo;
  private final boolean sortsByTime;
  private final boolean canHold;
  private final Queue<PolledBatch> ahead = new ArrayDeque<>();
  private long aheadBytes;

  /** The batch that the pacer was last given. */
  private @Nullable PolledBatch current;

  private KeyedTask task;
  private @Nullable ClockTimerIndex clockTimers;

  /** Whether the task stamps its results, as of the last batch polled. */
  private boolean stamping;

  /** Whether a table was behind before the last batch, which may hold the rows that it lacked. */
  private boolean awaitedTables;

  /** How far it may go while it is idle. */
  private long target = Long.MIN_VALUE;

  private @Nullable String holdUp;

  /** What the task's own timers owe, if that has been asked since the last cause. */
  private @Nullable Long owedAfter;

  /**
   * The inbox may have been given batches, but must not have been polled.
   *
   * @param sendersRules the earliest version of the rules by which any of its input is sent
   */
  public KeyedDriver(
      Dataflow dataflow,
      Plan plan,
      Plan.Task self,
      Inbox inbox,
      KeyedTask task,
      @Nullable ClockTimerIndex clockTimers,
      int sendersRules) {
    Plan.Operator operator = self.operator();
    TimeUse use = TimeUse.of(dataflow, plan, operator, sendersRules);
    this.dataflow = dataflow;
    this.plan = plan;
    this.self = self;
    this.inbox = inbox;
    this.pacer = new Pacer(use);
    this.goesFirst = IdleTargets.mustGoFirst(dataflow, operator);
    this.forwardedTo = TimeUse.isForwardedTo(dataflow, plan, operator, sendersRules);
    this.sortsByTime = TimeUse.sortsByTime(dataflow, operator);
    this.canHold =
        use.hasTimers()
            && !forwardedTo
            && clockTimers == null
            && !Scripted.class.isAssignableFrom(dataflow.definedBy())
            && !SharedKeys.atAnyParallelism(dataflow, plan).operators().contains(operator.name());
    this.stamping = operator.parallelism() == 1;
    this.task = task;
    this.clockTimers = clockTimers;
    task.stampResults(stamping);

    List<Plan.Operator> senders = TimeUse.sendersOf(plan, operator);
    boolean allSpeak = Rule.FIRST_WORDS.isIn(sendersRules);
    if (allSpeak) {
      inbox.awaitFirstWords();
    }
    boolean hasOneSource = senders.size() == 1 && senders.getFirst().kind() == Plan.Kind.SOURCE;
    if (!hasOneSource && !dataflow.clockTimers().isEmpty()) {
      inbox.awaitNoGrace(); // They would ring for a silence that only the wait had made.
    }
    for (Plan.Operator sender : senders) {
      if (use.needsStamps()
          && TimeUse.mayStamp(dataflow, plan, sender, sendersRules)
          && (allSpeak || hasOneSource)) {
        inbox.awaitTasksOf(sender.name());
      }
    }
    for (Plan.Operator table : TableCopies.timeless(dataflow, plan, operator)) {
      inbox.channelsOf(table.name()).forEach(inbox::ignoreTimeOf);
    }
    String lookupTable = dataflow.inputAwaitedBy(operator.name());
    if (lookupTable != null && Rule.LOOKUP_WAIT.isIn(sendersRules)) {
      senders.stream()
          .map(Plan.Operator::name)
          .filter(it -> !it.equals(lookupTable))
          .flatMapToInt(inbox::channelsOf)
          .forEach(inbox::noteLookedUp);
    }
    boolean allThroughAdder =
        Logic.PassingLate.isInLine(operator, sendersRules)
            && senders.stream().anyMatch(it -> IdleTargets.mustGoFirst(dataflow, it));
    for (Plan.Operator sender : senders) {
      if (IdleTargets.mustGoFirst(dataflow, sender)) {
        inbox.channelsOf(sender.name()).forEach(inbox::noteLeading);
      } else if (allThroughAdder) {
        inbox.channelsOf(sender.name()).forEach(inbox::ignoreTimeOf);
      }
    }
  }

  /** Goes on with a task that was restored from the last one's snapshot. */
  public void drive(KeyedTask restored, @Nullable ClockTimerIndex itsClockTimers) {
    task = restored;
    clockTimers = itsClockTimers;
    task.stampResults(stamping);
  }

  /** What the task's next node needs, at a barrier that passed no records. */
  public Handover.OfKeyed leave() {
    return new Handover.OfKeyed(inbox.leave(), stamping);
  }

  /** Stands at the barrier at which the task left another node, after so many others. */
  public void takeOver(Handover.OfKeyed left, long barriersBefore) {
    inbox.takeOver(left.heard(), barriersBefore);
    stamping = left.stamping();
    task.stampResults(stamping);
  }

  /** Whether the task has timers to fire. They must find a newly added table as of their time. */
  public boolean mustFire() {
    return task.timersDue() && !(pacer.hasMore() ? awaitedTables : inbox.awaitsTables());
  }

  /** Takes the next batch, which {@link #next} then gives out, or returns null if there is none. */
  public Inbox.@Nullable Arrival poll() {
    awaitedTables = inbox.awaitsTables();
    PolledBatch early = ahead.poll();
    if (early != null) {
      aheadBytes -= early.storedBytes();
      take(early);
      return early.arrival();
    }
    Inbox.Arrival arrival = inbox.poll();
    if (arrival == null && idle() && target > (goesFirst ? task.watermark() : owedAfter())) {
      arrival = inbox.moveOn(target);
    }
    if (arrival != null) {
      take(polled(arrival));
    }
    return arrival;
  }

  /** As {@link #poll}, for the end of a grace. A trial finds those in production's log. */
  public Inbox.@Nullable Arrival pollGrace() {
    Inbox.Arrival arrival = inbox.afterGrace();
    if (arrival != null) {
      take(polled(arrival));
    }
    return arrival;
  }

  /**
   * Takes a batch from behind records that wait, so that a barrier can pass them. {@link #poll}
   * gives it later, without its barrier. Null if there is none, or if too much is held already.
   */
  public Inbox.@Nullable Arrival pollAhead() {
    boolean full = aheadBytes + Objects.requireNonNull(current).storedBytes() > MOST_HELD_BYTES;
    Inbox.Arrival arrival = full ? null : inbox.poll();
    if (arrival != null) {
      enqueue(polled(arrival.withoutBarrier()));
    }
    return arrival;
  }

  private void enqueue(PolledBatch batch) {
    ahead.add(batch);
    aheadBytes += batch.storedBytes();
  }

  /** Whether batches that were polled ahead, or restored, have yet to be taken. */
  public boolean hasPolledAhead() {
    return !ahead.isEmpty();
  }

  /**
   * Whether the operator's records can wait for timers, and can be stored by their keys alone. A
   * script's operators must be settled at each barrier. Held records have no reading positions,
   * which would be needed wherever several tasks write one key, now or after a rescale.
   */
  public boolean canHold() {
    return canHold;
  }

  /** All the records that have been polled and not given out. */
  public Holding holding() {
    List<HeldRecord> records = new ArrayList<>();
    List<Integer> channels = new ArrayList<>();
    List<PolledBatch> batches = new ArrayList<>(ahead);
    int first = 0;
    if (pacer.hasMore()) {
      batches.addFirst(Objects.requireNonNull(current));
      first = pacer.given();
    }
    long watermark = task.watermark();
    for (PolledBatch batch : batches) {
      List<HeldRecord> own = batch.records(first, records.size(), watermark);
      records.addAll(own);
      channels.addAll(Collections.nCopies(own.size(), batch.input().channel()));
      watermark = Math.max(watermark, batch.lastWatermark());
      first = 0;
    }
    return new Holding(records, channels);
  }

  /**
   * Has restored records come before all input. The task must start at no higher a watermark than
   * the first one's, and reaches the inbox's after the last.
   */
  public void restore(List<HeldRecord> records) {
    records.forEach(this::restore);
    if (!records.isEmpty()) {
      restoreWatermark(inbox.watermark());
    }
  }

  /** One step of that, for a trial, which takes each where production's log has it. */
  public void restore(HeldRecord record) {
    stamping = self.operator().parallelism() == 1 && (record.ordered() || sortsByTime);
    enqueue(PolledBatch.of(record, stamping));
  }

  /** The other kind of step. */
  public void restoreWatermark(long watermark) {
    enqueue(PolledBatch.of(Batch.saying(watermark), false, stamping));
  }

  private PolledBatch polled(Inbox.Arrival arrival) {
    int channel = arrival.channel();
    Batch batch = arrival.batch();
    boolean ordered = false;
    if (batch.length() > 0 && !task.tables().isFedBy(channel)) {
      ordered = !batch.stamps().isEmpty() && inbox.isAlone(channel);
      // A keyed task's stamp speaks for its whole operator, so no other task may have records.
      stamping =
          self.operator().parallelism() == 1
              ? ordered || sortsByTime
              : ordered && forwardedTo && inbox.wasAloneAllEpoch(channel);
    }
    var input =
        new LogEntry.Input(
            channel, batch.watermark(), inbox.watermark(), batch.records(), arrival.earlier());
    return new PolledBatch(
        arrival, input, ordered ? batch.stamps() : Stamps.NONE, ordered, stamping);
  }

  private void take(PolledBatch batch) {
    current = batch;
    task.stampResults(batch.stamping());
    pacer.take(batch.input(), batch.stamps(), task);
  }

  /** Whether some of the last batch has yet to be given out. */
  public boolean hasMore() {
    return pacer.hasMore();
  }

  /** Whether records are waiting for timers. {@code hurried} is as for {@link #next}. */
  public boolean waitsForTimers(boolean hurried) {
    return mustFire() && pacer.followsTimers(hurried);
  }

  /**
   * The next cause, or null if timers must fire or the batch has been given out.
   *
   * @param hurried whether timers are holding a barrier up, so that the records before it should go
   *     ahead of other keys' timers wherever that changes no key's results
   */
  public LogEntry.@Nullable Cause next(boolean hurried) {
    return waitsForTimers(hurried) ? null : pacer.next(task, mustFire());
  }

  /** Says that the visit which {@link #next} last gave has stopped short. */
  public void visitAgain() {
    pacer.visitAgain();
  }

  /** Must follow every cause that the task handles, whoever chose it. */
  public void afterCause() {
    owedAfter = null;
    if (clockTimers != null) {
      clockTimers.update(task);
    }
  }

  /** Takes the standings that came with the barrier which has just ended an epoch. */
  public void beginEpoch(Map<String, Standing> standings) {
    inbox.beginEpoch();
    IdleTargets targets =
        standings.isEmpty()
            ? null
            : new IdleTargets(dataflow, plan, standings, inbox.clock.millis());
    target = targets == null ? Long.MIN_VALUE : targets.of(self.operator());
    holdUp = targets == null ? null : targets.holdUp(self.operator());
  }

  /** How far the task may go in this epoch while it is idle. */
  public long target() {
    return target;
  }

  /** Whether all its input is idle, and it has nothing left to do. */
  public boolean idle() {
    return inbox.idle() && !pacer.hasMore() && ahead.isEmpty() && !task.timersDue();
  }

  /**
   * While it is idle, the time after which it may still emit though no input comes. A clock timer's
   * results come just after the watermark.
   */
  public long owedAfter() {
    if (owedAfter == null) {
      owedAfter =
          clockTimers != null && !clockTimers.isEmpty()
              ? task.emittedWatermark()
              : task.owedAfter();
    }
    return Math.min(owedAfter, inbox.owedAfter());
  }

  /** As {@link IdleTargets#holdUp}, by the last barrier. */
  public @Nullable String holdUp() {
    return holdUp;
  }
}
