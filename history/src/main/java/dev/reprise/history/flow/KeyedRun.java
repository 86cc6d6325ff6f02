package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.InputPacer;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.engine.task.WaitingConsumers;
import dev.reprise.history.flow.Passage.Course;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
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

  private record Timer(Bytes key, long time) {}

  private final TaskStart from;
  private final Scratch scratch;

  /** The watermark of the run's own snapshots, if it starts from those. */
  private final @Nullable Long restored;

  private @Nullable KeyedState state;
  private @Nullable ClockTimerIndex clockTimers;
  private @Nullable RecordedMerge merge;
  private @Nullable InputPacer pacer;
  private @Nullable Capture capture;
  private @Nullable Asking asking;
  private @Nullable Readers readers;
  private boolean goesFirst;

  /** Whether production's log may say other things of what it owes, whatever its state. */
  private boolean unguided;

  private boolean moving;

  /** Read only once the state has changed. */
  private @Nullable ClockVisits clockVisits;

  /** The number of production's next event. */
  private long nextEvent;

  /** Whether production cut its batches more coarsely than the code needs. */
  private boolean cutsFiner;

  /** The clock as the run began. Timers that were overdue then could not have fired sooner. */
  private long begun;

  /** When each key whose first clock timer was already due as it was set last had an event. */
  private final Map<Bytes, Long> setLate = new HashMap<>();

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

  private Readers readers() {
    return requireNonNull(readers);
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
      begun = departures().clock;
      pacer =
          production.hasOldRules() ? null : new InputPacer(dataflow, wiring.is, self.operator());
      cutsFiner = pacer != null && cutsFiner(pacer, production);
      asking = new Asking(setting.wishes(), dataflow, wiring.is, self);
      goesFirst = WaitingConsumers.mustGoFirst(dataflow, self.operator());
      readers =
          new Readers(
              WaitingConsumers.names(dataflow, wiring.is, self.operator()).stream()
                  .flatMap(it -> wiring.is.tasks(it).stream())
                  .toList(),
              goesFirst,
              setting.wishes());
      unguided = setting.wishes().areUnguided() || production.rules() != setting.rules(production);
      merge =
          new RecordedMerge(
              wiring,
              dataflow,
              self,
              asking,
              production.watermark(),
              task().recordedWatermark(),
              setting.isOtherCode() && pacer != null,
              cutsFiner && requireNonNull(pacer).source() != null,
              pacer != null && pacer.cuts());
      if (cutsFiner) {
        merge.noteFinerCuts();
      }
      if (pacer != null
          && production.rules() != setting.rules(production)
          && recorded != null
          && recorded.operator().kind() == Plan.Kind.PROCESS) {
        merge.noteUnmarked();
      }
      Dataflow ran = setting.production();
      if (ran != null && recorded != null && !production.hasOldRules()) {
        TableCopies.timeless(ran, wiring.was, recorded).forEach(merge::noteIgnored);
      }
      if (setting.rules(production) == LogHeader.RULES) {
        WaitingConsumers.leadingChannels(dataflow, wiring.is, self).forEach(merge::noteLeading);
      }
      clockTimers = task().hasClockTimers() ? from.clockTimerIndex(scratch::state) : null;
    }
    merge.beginEpoch(run.traffic(), departures().clock);
    readers().beginEpoch(epoch());
    visits = 0;
    nextEvent = 0;
    capture = run.capture();
    clockVisits = null;
    // One task's results are in order of time if its input is, and so imply its watermark.
    departures().alone =
        setting.isOtherCode() && pacer != null && self.operator().parallelism() == 1;
    departures().delay = departures().alone ? 1 : 0;
    departures().tellsEach = departures().alone && requireNonNull(pacer).tellsEachWatermark();
    ring(departures().clock);
  }

  private boolean cutsFiner(InputPacer own, LogHeader log) {
    Dataflow production = setting.production();
    return production != null
        && own.cuts()
        && (recorded == null
            || log.rules() != setting.rules(log)
            || own.cutsFinerThan(
                new InputPacer(production, setting.wiring().was, recorded.operator())));
  }

  @Override
  void step(Step step, long clock, Frame next) throws IOException {
    nextEvent = step.firstEvent();
    catchUp(clock);
    Departures out = departures();
    out.clock = clock;
    out.begin(step);
    switch (step.cause()) {
      case LogEntry.Input batch -> feed(step, merge().take(step, batch, clock, this::followsMove));
      case LogEntry.Timers _ -> pairTimers(step, fired(play(step)));
      case LogEntry.DueKeys due -> visit(step, due);
      case LogEntry.Lines _ -> throw new Malformed("a keyed operator's log has a source's lines");
    }
    out.passUpTo(Long.MAX_VALUE);
    nextEvent += step.events();
    changed |= out.differed();

    // Production had no timer left behind a watermark that it had just emitted.
    boolean rose = step.result().watermark() > wasEmitted;
    wasEmitted = Math.max(wasEmitted, step.result().watermark());
    settle(rose || (changed && !(next instanceof Step it && it.kind() == Event.Kind.TIMER)));
    if (!(next instanceof Step it && it.kind() == Event.Kind.TIMER)) {
      moveOn();
    }
  }

  /** Whether it makes production's moves, which it does until a pass has cast doubt on them. */
  private boolean followsMove() {
    if (!unguided) {
      setting.wishes().noteFollowed();
    }
    return !unguided;
  }

  /** Goes as far as its consumers would, if it is idle and they are waiting for what it owes. */
  private void moveOn() throws IOException {
    long wanted = readers().wanted();
    if (wanted > task().watermark() && isIdle() && (goesFirst || wanted > owedAfter())) {
      LogEntry.Input batch = merge().moveOn(wanted, departures().clock);
      if (batch != null) {
        feedUnplaced(batch);
      }
    }
  }

  /** Handles all that is due before a time, and that production's log has no place for. */
  private void catchUp(long clock) throws IOException {
    for (long asked; (asked = readers().nextClock()) < clock; ) {
      takeUnplaced(asked);
      departures().clock = Math.max(departures().clock, asked);
      readers().hearNext();
      moveOn();
    }
    takeUnplaced(clock);
  }

  private void takeUnplaced(long clock) throws IOException {
    for (LogEntry.Input batch; (batch = merge().takeUnplaced(clock)) != null; ) {
      feedUnplaced(batch);
      moveOn();
    }
    if (clock != Long.MAX_VALUE) {
      ring(clock);
    }
  }

  private void feedUnplaced(LogEntry.Input batch) throws IOException {
    ring(merge().clock());
    departures().clock = Math.max(departures().clock, merge().clock());
    Step step = unrecorded(batch, List.of());
    departures().begin(step);
    moving = isIdle();
    if (moving) {
      stand();
    }
    feed(step, batch);
    changed |= departures().differed();
    settle(true);
    moving = false;
  }

  private Step unrecorded(LogEntry.Cause cause, List<Long> numbers) {
    return unrecorded(cause, numbers, departures().clock);
  }

  private Step unrecorded(LogEntry.Cause cause, List<Long> numbers, long clock) {
    Bytes readings = new OutsideReadings(clock, List.of(), List.of()).encode();
    return new Step(
        0, 0, numbers, cause, new LogEntry.Result(wasEmitted, Trace.EMPTY, readings), List.of());
  }

  /**
   * Production cut ordered input wherever its own timers fell due. Other timers need other cuts.
   */
  private void feed(Step step, LogEntry.Input batch) throws IOException {
    Feed feed = merge().feed;
    if (pacer == null || !pacer.cuts() || feed.count() == 0) {
      feed(step, batch, 0);
      return;
    }
    if (hasProductionsCuts(step)) {
      if (departures().alone) {
        take(pacer, batch); // Only to learn whether it is in order.
      }
      feed(step, batch, 0);
      return;
    }
    Bytes records = batch.records();
    int from = records.from();
    int done = 0;
    for (Feed.Mark mark : feed.marks()) {
      long watermark = Math.min(mark.watermark(), batch.watermark());
      if (watermark > task().watermark()) {
        var before = new Bytes(records.array(), from, records.from() + mark.offset());
        done =
            pace(
                pacer,
                step,
                new LogEntry.Input(batch.channel(), watermark, watermark, before),
                done);
        from = before.to();
      }
    }
    var rest = new Bytes(records.array(), from, records.to());
    pace(
        pacer,
        step,
        new LogEntry.Input(batch.channel(), batch.channelWatermark(), batch.watermark(), rest),
        done);
  }

  private void take(InputPacer cutter, LogEntry.Input batch) {
    cutter.take(batch, task(), () -> merge().isAlone(batch.channel()));
    departures().tellsEach = cutter.tellsEachWatermark();
  }

  /** Plays some of the feed, of which {@code first} records are done, and returns how many are. */
  private int pace(InputPacer cutter, Step step, LogEntry.Input batch, int first)
      throws IOException {
    int done = first;
    for (take(cutter, batch); cutter.hasMore(); ) {
      switch (cutter.next(task(), true)) {
        case null -> fireAllDue(batch.channel());
        case LogEntry.DueKeys overdue -> visitUnrecorded(overdue, departures().clock);
        case LogEntry.Cause piece -> done += feed(step, piece, done);
      }
    }
    return done;
  }

  /** Whether the feed is a piece that production cut just as this task would. */
  private boolean hasProductionsCuts(Step step) {
    return !changed
        && !cutsFiner
        && !merge().hasOwnTime()
        && (!setting.isOtherCode()
            || (step.events() > 0
                && Rows.canonical(step.inputs()).equals(Rows.canonical(merge().feed.records()))));
  }

  /** The empty batch makes a task that has just been built see that nothing is due. */
  private void fireAllDue(int channel) throws IOException {
    fire(task().watermark());
    play(
        unrecorded(
            new LogEntry.Input(
                channel, task().watermark(), task().recordedWatermark(), Bytes.EMPTY),
            List.of()));
  }

  /** Plays the feed's records from one on, and returns how many the cause had. */
  private int feed(Step step, LogEntry.Cause cause, int first) throws IOException {
    Feed feed = merge().feed;
    noteReached();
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
      noteReached();
      departures().addWhole(indexed(play(step)));
    }
  }

  private void visitUnrecorded(LogEntry.DueKeys due, long clock) throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (var keys = new ItemCursor(due.keys(), false); keys.hasNext(); keys.next()) {
      numbers.add(Long.MIN_VALUE + visits++);
    }
    noteReached();
    departures().add(indexed(play(unrecorded(due, numbers, clock))), _ -> -1);
  }

  /** Fires the clock timers that production would have fired by a time, had it had them. */
  private void ring(long clock) throws IOException {
    if (clockTimers == null || !changed) {
      return;
    }
    if (clockVisits == null) {
      clockVisits = new ClockVisits(requireNonNull(capture), recorded);
    }
    long upTo = clockVisits.firedUpTo(nextEvent, clock);
    for (LogEntry.DueKeys due; (due = clockTimers.take(upTo, 1)) != null; ) {
      // Its turn comes up to a second late. With that clock, a series would lose as much each time.
      Records timer = Event.first(due.keys());
      long set = Objects.requireNonNullElse(setLate.remove(Event.key(timer)), begun);
      long own = Math.max(timer.time(), set);
      departures().clock = Math.max(departures().clock, own);
      player().setClock(own);
      visitUnrecorded(due, own);
      player().setClock(departures().clock);
      settle(true);
    }
  }

  /** The records that are sent next can't imply more than the watermark that the task has now. */
  private void noteReached() {
    departures().reached = Math.min(task().emittedWatermark(), task().lastWatermark());
  }

  /** The task's watermark follows its timers as they fire. */
  private Step fired(Step timers) {
    noteReached();
    return indexed(timers);
  }

  private Step indexed(Step played) {
    if (clockTimers != null) {
      clockTimers.update(task());
      noteSetLate(OutsideReadings.decode(played.result().readings()).clock());
    }
    return played;
  }

  /** Such a timer fires after the event that set it, so that even an endless series moves on. */
  private void noteSetLate(long clock) {
    Bytes moved = task().movedClockTimers();
    for (var all = new Records().reset(moved.array(), moved.from(), moved.to()); all.next(); ) {
      if (all.time() <= clock) {
        setLate.put(Bytes.of(Event.key(all).toArray()), clock + 1);
      } else {
        setLate.remove(Event.key(all));
      }
    }
  }

  /** Fires the timers that are behind the watermark which the task emits, and then emits that. */
  private void settle(boolean firing) throws IOException {
    boolean ownTime = merge().hasOwnTime();
    long upTo = ownTime ? task().watermark() : wasEmitted;
    // It may have caught up with production's watermark only now, and its timers with it.
    if (firing || ownTime || upTo > isEmitted) {
      fire(upTo);
    }
    // At the end of input, a task emits nothing past its last watermark until it has finished.
    boolean ending =
        setting.isOtherCode() && EndOfInput.is(task().watermark()) && upTo != Long.MAX_VALUE;
    isEmitted = Math.max(isEmitted, ending ? Math.min(upTo, task().emittedWatermark()) : upTo);
    stand();
  }

  /** Fires timers for which production's log has no place. */
  private void fire(long upTo) throws IOException {
    for (Step timer;
        task().timersDue() && (timer = played(() -> player().fireFirst(upTo, 0))) != null; ) {
      changed = true;
      departures().add(fired(timer), _ -> -1);
    }
  }

  @Override
  long lastWatermark() {
    return task().lastWatermark();
  }

  @Override
  long owedAfter() {
    long own = clockTimers != null && !clockTimers.isEmpty() ? isEmitted : task().owedAfter();
    long owed = Math.min(own, merge().owedAfter());
    return pacer == null || owed >= Logic.MAX_TIME ? Long.MAX_VALUE : owed;
  }

  @Override
  Course course() {
    if (merge().isKeptAwake()) {
      return Course.AWAKE;
    }
    return moving
        ? Course.MOVING
        : changed || unguided || merge().hasOwnTime() || merge().owesItsOwn()
            ? Course.OWN
            : Course.RECORDED;
  }

  @Override
  void end(EpochRun run, LogEntry.@Nullable Trailer trailer) throws IOException {
    catchUp(Long.MAX_VALUE);
    requireNonNull(asking).endEpoch(epoch());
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
