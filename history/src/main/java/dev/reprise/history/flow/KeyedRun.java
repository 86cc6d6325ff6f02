package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.InputPacer;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives a keyed task what its senders now send, and fires its timers where production did.
 *
 * <p>Once the task's state has changed, it may have timers for which production's log has no place.
 * Those fire as they would in production: on event time as soon as the watermark allows, and on the
 * clock before the first batch that comes well after them.
 */
final class KeyedRun extends TaskRun {
  /** Production's own clock timers have fired so long after they were due. */
  private static final long CLOCK_SLACK_MILLIS = 1000;

  private record Timer(Bytes key, long time) {}

  private final TaskStart from;
  private final Scratch scratch;

  /** The watermark of the run's own snapshots, if it starts from those. */
  private final @Nullable Long restored;

  private @Nullable KeyedState state;
  private @Nullable ClockTimerIndex clockTimers;
  private @Nullable RecordedMerge merge;
  private @Nullable InputPacer pacer;
  private boolean changed;
  private long visits;

  KeyedRun(Setting setting, TaskStart from, @Nullable Long restored, Scratch scratch) {
    super(setting, from.task());
    this.from = from;
    this.restored = restored;
    this.scratch = scratch;
    this.changed = recorded == null || setting.drift().states.containsKey(self.operator().name());
  }

  private KeyedTask task() {
    return (KeyedTask) player().task();
  }

  private RecordedMerge merge() {
    return requireNonNull(merge);
  }

  @Override
  KeyedState state() {
    if (state == null) {
      state = from.openState(from.state(), scratch::state);
    }
    return state;
  }

  @Override
  Start start(LogHeader production) {
    if (hasPlayed()) {
      return new Start(task().recordedWatermark(), isEmitted, List.of());
    }
    long watermark = Objects.requireNonNullElse(restored, production.watermark());
    return new Start(watermark, production.emittedWatermark(), List.of());
  }

  @Override
  void begin(EpochRun run, LogHeader production) throws IOException {
    if (merge == null) {
      Dataflow dataflow = player().dataflow();
      Wiring wiring = setting.wiring();
      from.tables().forEach(player()::load);
      merge =
          new RecordedMerge(
              wiring, dataflow, self, production.watermark(), task().recordedWatermark());
      pacer =
          production.hasOldRules() ? null : new InputPacer(dataflow, wiring.is, self.operator());
      clockTimers = task().hasClockTimers() ? from.clockTimerIndex(scratch::state) : null;
    }
    merge.beginEpoch(run.traffic());
    visits = 0;
    ring(departures().clock);
  }

  @Override
  void step(Step step, long clock, Frame next) throws IOException {
    catchUp(clock);
    Departures out = departures();
    out.clock = clock;
    out.begin(step);
    switch (step.cause()) {
      case LogEntry.Input batch -> feed(step, merge().take(step, batch));
      case LogEntry.Timers _ -> pairTimers(step, indexed(play(step)));
      case LogEntry.DueKeys due -> visit(step, due);
      case LogEntry.Lines _ -> throw new Malformed("a keyed operator's log has a source's lines");
    }
    out.passUpTo(Long.MAX_VALUE);
    changed |= out.differed();

    // Production had no timer left behind a watermark that it had just emitted.
    boolean rose = step.result().watermark() > wasEmitted;
    wasEmitted = Math.max(wasEmitted, step.result().watermark());
    settle(rose || (changed && !(next instanceof Step it && it.kind() == Event.Kind.TIMER)));
  }

  /** Handles all that is due before a time, and that production's log has no place for. */
  private void catchUp(long clock) throws IOException {
    for (LogEntry.Input batch; (batch = merge().takeUnplaced(clock)) != null; ) {
      ring(merge().clock());
      departures().clock = Math.max(departures().clock, merge().clock());
      Step step = unrecorded(batch, List.of());
      departures().begin(step);
      feed(step, batch);
      changed |= departures().differed();
      settle(true);
    }
    if (clock != Long.MAX_VALUE) {
      ring(clock);
    }
  }

  private Step unrecorded(LogEntry.Cause cause, List<Long> numbers) {
    Bytes readings = new OutsideReadings(departures().clock, List.of(), List.of()).encode();
    return new Step(
        0, 0, numbers, cause, new LogEntry.Result(wasEmitted, Trace.EMPTY, readings), List.of());
  }

  /**
   * Production cut ordered input wherever its own timers fell due. Other timers need other cuts.
   */
  private void feed(Step step, LogEntry.Input batch) throws IOException {
    Feed feed = merge().feed;
    if (pacer == null
        || !(changed || merge().hasOwnTime())
        || feed.count() == 0
        || batch.watermark() > Logic.MAX_TIME) {
      feed(step, batch, 0);
      return;
    }
    pacer.take(batch, task(), () -> merge().isAlone(batch.channel()));
    int done = 0;
    for (LogEntry.Cause cause; (cause = pacer.next(task(), true)) != null; ) {
      if (cause instanceof LogEntry.DueKeys overdue) {
        visitUnrecorded(overdue);
      } else {
        done += feed(step, cause, done);
      }
    }
  }

  /** Plays the feed's records from one on, and returns how many the cause had. */
  private int feed(Step step, LogEntry.Cause cause, int first) throws IOException {
    Feed feed = merge().feed;
    Step played =
        indexed(play(new Step(0, 0, feed.numbers(first), cause, step.result(), List.of())));
    if (first == 0
        && played.events() == feed.count()
        && feed.is(step.firstEvent(), step.events())) {
      departures().addWhole(played);
    } else {
      departures().add(played, index -> feed.number(first + index));
    }
    return played.events();
  }

  /** A timer stands for production's of the same key and time, as long as they are in order. */
  private void pairTimers(Step step, Step played) throws IOException {
    if (played.inputs().equals(step.inputs())) {
      departures().addWhole(played);
      return;
    }
    Map<Timer, Queue<Long>> recordedNumbers = new HashMap<>();
    int index = 0;
    for (Timer timer : timers(step)) {
      recordedNumbers.computeIfAbsent(timer, _ -> new ArrayDeque<>(1)).add(step.number(index++));
    }
    long[] numbers = new long[played.events()];
    long last = -1;
    index = 0;
    for (Timer timer : timers(played)) {
      Queue<Long> same = recordedNumbers.get(timer);
      long number = same == null || same.isEmpty() ? -1 : same.remove();
      numbers[index++] = number > last ? number : -1;
      last = Math.max(last, number);
    }
    departures().add(played, at -> numbers[at]);
  }

  private static List<Timer> timers(Step step) {
    Bytes fired = step.inputs();
    List<Timer> timers = new ArrayList<>();
    for (var all = new Records().reset(fired.array(), fired.from(), fired.to()); all.next(); ) {
      timers.add(new Timer(Event.key(all), all.time()));
    }
    return timers;
  }

  private void visit(Step step, LogEntry.DueKeys due) throws IOException {
    if (Objects.equals(
        requireNonNull(recorded).operator().keySchema(), self.operator().keySchema())) {
      if (clockTimers != null) {
        clockTimers.remove(due);
      }
      departures().addWhole(indexed(play(step)));
    }
  }

  private void visitUnrecorded(LogEntry.DueKeys due) throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (var keys = new ItemCursor(due.keys(), false); keys.hasNext(); keys.next()) {
      numbers.add(Long.MIN_VALUE + visits++);
    }
    departures().add(indexed(play(unrecorded(due, numbers))), _ -> -1);
  }

  /** Fires the clock timers that production would have fired by a time, had it had them. */
  private void ring(long clock) throws IOException {
    if (clockTimers == null || !changed) {
      return;
    }
    for (LogEntry.DueKeys due; (due = clockTimers.take(clock - CLOCK_SLACK_MILLIS, 1)) != null; ) {
      departures().clock = Math.max(departures().clock, Event.first(due.keys()).time());
      visitUnrecorded(due);
      settle(true);
    }
  }

  private Step indexed(Step played) {
    if (clockTimers != null) {
      clockTimers.update(task());
    }
    return played;
  }

  /** Fires the timers that are behind the watermark which the task emits, and then emits that. */
  private void settle(boolean firing) throws IOException {
    boolean ownTime = merge().hasOwnTime();
    long upTo = ownTime ? task().watermark() : wasEmitted;
    while ((firing || ownTime) && task().timersDue()) {
      Step fired = played(() -> player().fireFirst(upTo, 0));
      if (fired == null) {
        break;
      }
      changed = true;
      departures().add(indexed(fired), _ -> -1);
    }
    isEmitted = Math.max(isEmitted, upTo);
    stand();
  }

  @Override
  void end(EpochRun run, LogEntry.@Nullable Trailer trailer) throws IOException {
    catchUp(Long.MAX_VALUE);
    LogEntry.Trailer own = player().trailer();
    if (trailer != null
        && (own.events() != trailer.events() || own.stateDigest() != trailer.stateDigest())) {
      changed = true;
      setting.drift().states.merge(self.operator().name(), epoch(), Math::min);
    }
  }

  @Override
  boolean isIdle() {
    return merge().isIdle();
  }

  @Override
  CompletableFuture<TaskSnapshot> snapshot(Capture last) {
    long watermark = task().recordedWatermark();
    CompletableFuture<List<Run>> runs = state().snapshot(epoch());
    return (clockTimers == null ? runs : clockTimers.snapshot(epoch(), runs))
        .thenApply(it ->
            new TaskSnapshot(
                self.operator().name(),
                self.index(),
                watermark,
                List.of(),
                it,
                List.of(),
                0,
                0,
                false));
  }

  @Override
  public void close() {
    if (state != null) {
      state.close();
    }
    if (clockTimers != null) {
      clockTimers.close();
    }
  }
}
