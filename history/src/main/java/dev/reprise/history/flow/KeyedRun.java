package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.task.ClockTimerIndex;
import dev.reprise.engine.task.HeldRecord;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.engine.task.TimeUse;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.verify.SharedDraws;
import dev.reprise.runtime.exchange.IdleTargets;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.runtime.exchange.KeyedDriver;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.RunningClock;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a keyed task on what its senders now send, as production's own {@link KeyedDriver} decides.
 *
 * <p>The log supplies what a node leaves to chance: the order of arrivals, which the {@link
 * Scheduler} follows, where input or a barrier cut in on due timers, and when the clock timers got
 * their turn. An event that production had too keeps its number, and with that its clock, its
 * random values and its answers. Production's own code needs no driver, since the log has all that
 * its driver decided, by the rules of whichever release that was.
 */
final class KeyedRun extends TaskRun {

  private record Timer(Bytes key, long time) {}

  private final TaskStart from;
  private final Scratch scratch;
  private final ByteWriter dueKey = new ByteWriter();
  private final LastVisit lastVisit = new LastVisit();

  /** The watermark of the run's own snapshots, if it starts from those. */
  private final @Nullable Long restored;

  private @Nullable KeyedState state;
  private @Nullable ClockTimerIndex clockTimers;
  private @Nullable Scheduler scheduler;

  /** Null for production's own code. */
  private @Nullable KeyedDriver driver;

  /** Null unless its records wait for their time, in a log that has no seeds for them. */
  private @Nullable SharedDraws sharedDraws;

  private @Nullable Capture capture;

  /** The step whose readings the feed's records get. */
  private Step current = Step.watermarks(0, Long.MIN_VALUE, Long.MIN_VALUE);

  /** Whether that step is one of production's. */
  private boolean placed;

  /** Whether production took that step while it had timers due. */
  private boolean hurried;

  /** Whether it may go just as far while it is idle as production's task could. */
  private boolean hasRecordedTarget;

  /** Read only once the state has changed. */
  private @Nullable ClockVisits clockVisits;

  private @Nullable RecordedTimers recordedTimers;

  /** The number of production's next event. */
  private long nextEvent;

  /** The clock as the run began. Timers that were overdue then could not have fired sooner. */
  private long begun;

  /** When each key whose first clock timer was already due as it was set last had an event. */
  private final Map<Bytes, Long> setLate = new HashMap<>();

  /** The records that production's attempt began with, and has yet to handle. */
  private final Queue<HeldRecord> toRestore = new ArrayDeque<>();

  /** Whether those, or the rise of the watermark that follows them, are still to come. */
  private boolean restoring;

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

  private Scheduler scheduler() {
    return requireNonNull(scheduler);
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
      return new Start(task().recordedWatermark(), task().emittedWatermark(), List.of());
    }
    long watermark = Objects.requireNonNullElse(restored, production.watermark());
    if (recorded != null && !production.carried().isEmpty()) {
      watermark = Math.min(watermark, production.watermark());
    }
    return new Start(watermark, production.emittedWatermark(), List.of());
  }

  @Override
  void begin(EpochRun run, LogHeader production) throws IOException {
    boolean first = scheduler == null;
    if (first) {
      open(production, run.capture());
    }
    if (sharedDraws != null) {
      player().watchDraws(sharedDraws::noteDraw);
    }
    visits = 0;
    nextEvent = 0;
    capture = run.capture();
    clockVisits = null;
    if (task().mayHaveAlarms(player().opening.header().recordedRules())) {
      clockVisits = new ClockVisits(capture, recorded);
      player().learn(clockVisits.stops);
    }
    recordedTimers = null;
    scheduler().beginEpoch(run.traffic(), departures().clock);
    beginUnplaced();
    if (driver != null) {
      driver.drive(task(), clockTimers);
      if (first && setting.resumes()) {
        resume();
      }
      driver.beginEpoch(run.standingsFor(self));
      hasRecordedTarget = driver.target() == recordedTarget(run.recordedStandings());
      fire(Long.MIN_VALUE);
    }
    ring(departures().clock);
  }

  private long recordedTarget(Map<String, Standing> standings) {
    return recorded == null || standings.isEmpty()
        ? Long.MIN_VALUE
        : new IdleTargets(
                requireNonNull(setting.production()),
                setting.wiring().was,
                standings,
                departures().clock)
            .of(recorded.operator());
  }

  private void open(LogHeader production, Capture first) {
    from.tables().forEach(player()::load);
    begun = departures().clock;
    clockTimers = task().hasClockTimers() ? from.clockTimerIndex(scratch::state) : null;
    Wiring wiring = setting.wiring();
    Dataflow ran = setting.production();
    boolean waited =
        ran != null
            && recorded != null
            && TimeUse.of(ran, wiring.was, recorded.operator(), production.rules()).needsStamps();
    long watermark = task().recordedWatermark();
    if (recorded != null && !production.carried().isEmpty()) {
      toRestore.addAll(first.start(recorded).heldRecords());
      restoring = true;
      watermark =
          Objects.requireNonNullElse(
              restored, TaskStart.watermark(recorded.operator(), first.starting()));
    }
    scheduler = new Scheduler(wiring, self, production, watermark, waited, this::receive);
    if (setting.isOtherCode()) {
      if (SharedDraws.arePossible(player(), production)) {
        sharedDraws = new SharedDraws();
      }
      driver =
          new KeyedDriver(
              player().dataflow(),
              wiring.is,
              self,
              scheduler.inbox,
              task(),
              clockTimers,
              production.rules());
    }
  }

  private void resume() throws IOException {
    departures().clock = Passage.EARLIER;
    scheduler().resume(begun);
    departures().clock = begun;
    fire(Long.MIN_VALUE);
    isEmitted = task().emittedWatermark();
    standAsBefore();
  }

  @Override
  void step(Step step, long clock, Frame next) throws IOException {
    nextEvent = step.firstEvent();
    if (restoring) {
      ring(clock);
    } else {
      if (!isMove(step)) {
        moveOn();
      }
      catchUp(clock);
    }
    Departures out = departures();
    out.clock = clock;
    begin(step, true);
    switch (step.cause()) {
      case LogEntry.Input batch when restoring -> takeRestored(step, batch);
      case LogEntry.Input batch -> take(step, batch);
      case LogEntry.Timers _ -> {
        if (mayFire()) {
          pairTimers(step, handled(play(step)));
          checkDraws(step);
        }
      }
      case LogEntry.DueKeys due -> visit(step, due);
      case LogEntry.Lines _ -> throw new Malformed("a keyed operator's log has a source's lines");
    }
    out.passUpTo(Long.MAX_VALUE);
    nextEvent += step.events();
    changed |= out.differed();
    if (step.result().watermark() > wasEmitted) {
      wasEmitted = step.result().watermark();
      // Production had no timer left behind that, though it may set one of the same key and time.
      fire(wasEmitted);
    }
    if (!(next instanceof Step it) || it.kind() == Event.Kind.TIMER || hasProductionsDueTimers()) {
      tell();
    } else {
      settle();
    }
  }

  /**
   * Whether timers are due that were due in production too. They have their places later in the
   * log, and the rest wait behind them. Those that were set for a time already past don't show in
   * the watermark that production emitted.
   */
  private boolean hasProductionsDueTimers() throws IOException {
    long both = Math.min(task().watermark(), EndOfInput.plain(scheduler().recordedWatermark()));
    long first = task().timersDue() ? state().firstDue(both, dueKey) : KeyedState.NO_WAKE;
    return first != KeyedState.NO_WAKE && (!changed || wasOverdue(Bytes.of(dueKey), first));
  }

  /** Whether production had this very timer, for a time that it had already passed on. */
  private boolean wasOverdue(Bytes key, long time) throws IOException {
    if (recorded == null || time > wasEmitted) {
      return false;
    }
    if (recordedTimers == null) {
      recordedTimers = new RecordedTimers(requireNonNull(capture), recorded, scratch);
    }
    return recordedTimers.wasStillToFire(key, time, nextEvent);
  }

  private void begin(Step step, boolean isProductions) throws IOException {
    current = step;
    placed = isProductions;
    hurried = productionIsBehind() || (isProductions && hasProductionsDueTimers());
    departures().begin(step);
  }

  private void beginUnplaced() throws IOException {
    begin(
        unrecorded(new LogEntry.Input(0, Long.MIN_VALUE, Long.MIN_VALUE, Bytes.EMPTY), List.of()),
        false);
  }

  private void take(Step step, LogEntry.Input batch) throws IOException {
    if (driver == null) {
      for (LogEntry.Input earlier : scheduler().earlier(batch)) {
        LogEntry.Input instead = inPlaceOf(step, earlier);
        if (instead.records().length() > 0) {
          feed(instead);
        }
      }
      feed(inPlaceOf(step, batch));
    } else {
      boolean moves = isMove(step);
      scheduler().deliver(step, batch, departures().clock);
      if (sharedDraws != null && !scheduler().feed.is(step.firstEvent(), step.events())) {
        sharedDraws.noteInput(
            Rows.canonical(batch.records()),
            step.firstEvent(),
            Set.copyOf(scheduler().feed.numbers(0)));
      }
      if (moves) {
        var _ = receive();
      }
    }
  }

  /** Each restored record is a step of its own, and all input waits behind them. */
  private void takeRestored(Step step, LogEntry.Input batch) throws IOException {
    scheduler().takeRestored(step, batch);
    restoring = !toRestore.isEmpty();
    HeldRecord record = step.events() == 0 ? null : toRestore.remove();
    if (driver == null) {
      feed(batch);
      return;
    } else if (record != null) {
      driver.restore(record);
    } else {
      driver.restoreWatermark(restoring ? batch.watermark() : scheduler().inbox.watermark());
    }
    var _ = receive();
  }

  private LogEntry.Input inPlaceOf(Step step, LogEntry.Input batch) throws IOException {
    var _ = scheduler().take(step, batch, departures().clock);
    return new LogEntry.Input(
        batch.channel(), batch.channelWatermark(), batch.watermark(), scheduler().feed.records());
  }

  private void checkDraws(Step timers) {
    if (sharedDraws != null && sharedDraws.areShifted(timers.inputs(), timers.firstEvent())) {
      throw new CodeStopped(SharedDraws.refusal(epoch(), self), true);
    }
  }

  /** Whether production's watermark rose in a step with no input, as when it was moved on. */
  private boolean isMove(Step step) {
    return step.cause() instanceof LogEntry.Input it
        && Idleness.is(it.channelWatermark())
        && it.watermark() > scheduler().recordedWatermark();
  }

  /**
   * Lets the driver find its inbox empty, which is when it moves an idle task on for its readers.
   */
  private void moveOn() throws IOException {
    if (driver != null
        && driver.idle()
        && !logHasItsMoves()
        && !scheduler().hasInputOnItsWay(departures().clock)) {
      beginUnplaced();
      scheduler().feed.clear();
      if (receive() != null) {
        settle();
      }
    }
  }

  /** If production's task stood just as this one does and did not move, its inbox was not empty. */
  private boolean logHasItsMoves() {
    return hasRecordedTarget && !changed && scheduler().standsAsRecorded();
  }

  /** Handles all that is due before a time, and that production's log has no place for. */
  private void catchUp(long clock) throws IOException {
    for (ChannelCursor channel; (channel = scheduler().firstUnplaced(clock)) != null; ) {
      long sentAt = requireNonNull(channel.peek()).clock();
      ring(sentAt);
      departures().clock = Math.max(departures().clock, sentAt);
      beginUnplaced();
      if (driver == null) {
        scheduler().takeNext(channel);
        feed(
            new LogEntry.Input(
                channel.number, Long.MIN_VALUE, Long.MIN_VALUE, scheduler().feed.records()));
      } else {
        scheduler().deliverNext(channel);
      }
      changed |= departures().differed();
      settle();
      moveOn();
    }
    if (clock != Long.MAX_VALUE) {
      ring(clock);
    }
  }

  /** Has the driver take a batch, and plays all that it gives out. */
  private Inbox.@Nullable Arrival receive() throws IOException {
    KeyedDriver own = requireNonNull(driver);
    Inbox.Arrival arrival = own.poll();
    if (!scheduler().inbox.idle()) {
      departures().sayAwake(isOwn());
    }
    while (own.hasMore()) {
      switch (own.next(hurried)) {
        case null -> fire(Long.MAX_VALUE);
        case LogEntry.DueKeys overdue -> {
          LogEntry.DueKeys rest = lastVisit.unvisited(overdue);
          if (rest != null) {
            visitUnrecorded(rest, departures().clock);
          }
        }
        case LogEntry.Cause piece -> feed(piece);
      }
    }
    return arrival;
  }

  private Step unrecorded(LogEntry.Cause cause, List<Long> numbers) {
    return unrecorded(cause, numbers, departures().clock);
  }

  private Step unrecorded(LogEntry.Cause cause, List<Long> numbers, long clock) {
    Bytes readings = new OutsideReadings(clock, List.of(), List.of()).encode();
    return new Step(
        0, 0, numbers, cause, new LogEntry.Result(wasEmitted, Trace.EMPTY, readings), List.of());
  }

  /** Plays a cause that has the next of the feed's records. */
  private void feed(LogEntry.Cause cause) throws IOException {
    Feed feed = scheduler().feed;
    int first = feed.played;
    readingOrder.beginRecords(feed.positions(), first);
    Step played =
        handled(play(new Step(0, 0, feed.numbers(first), cause, current.result(), List.of())));
    feed.played += played.events();
    if (first == 0
        && feed.played == feed.count()
        && feed.is(current.firstEvent(), current.events())) {
      departures().addWhole(played);
    } else {
      departures()
          .add(played, index -> feed.number(first + index), index -> feed.cause(first + index));
    }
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
      departures().addWhole(handled(play(step)));
    }
  }

  private void visitUnrecorded(LogEntry.DueKeys due, long clock) throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (var keys = new ItemCursor(due.keys(), false); keys.hasNext(); keys.next()) {
      numbers.add(Long.MIN_VALUE + visits++);
    }
    departures().add(handled(play(unrecorded(due, numbers, clock))), _ -> -1);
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
    long stopped = player().stoppedAt(upTo);
    for (LogEntry.DueKeys due; (due = clockTimers.take(task(), upTo, stopped, 1)) != null; ) {
      // Its turn comes up to a second late. With that clock, a series would lose as much each time.
      Records timer = Event.first(due.keys());
      long set = Objects.requireNonNullElse(setLate.remove(Event.key(timer)), begun);
      long own = Math.max(timer.time(), set);
      departures().clock = Math.max(departures().clock, own);
      beginUnplaced();
      player().setClock(own);
      visitUnrecorded(due, own);
      player().setClock(departures().clock);
      settle();
    }
  }

  private Step handled(Step played) {
    lastVisit.note(played, task().recordedWatermark());
    if (driver != null) {
      driver.afterCause();
    } else if (clockTimers != null) {
      clockTimers.update(task());
    }
    if (clockTimers != null) {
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

  /** Whether production still had timers due at this point. */
  private boolean productionIsBehind() {
    return recorded != null && wasEmitted < EndOfInput.plain(scheduler().recordedWatermark());
  }

  private boolean mayFire() {
    return driver == null ? task().timersDue() : driver.mustFire();
  }

  /** Fires the timers that are due, but for those that production too left for a later step. */
  private void settle() throws IOException {
    if (!hasProductionsDueTimers()) {
      fire(productionIsBehind() ? wasEmitted : Long.MAX_VALUE, true);
    }
    tell();
  }

  /**
   * A task that has production's watermark passes it on no sooner than production's did, though it
   * may have fewer timers to fire first. Its consumers' timers then keep their places.
   */
  private void tell() throws IOException {
    boolean inStep = task().recordedWatermark() == scheduler().recordedWatermark();
    isEmitted =
        Math.max(
            isEmitted, Math.min(task().emittedWatermark(), inStep ? wasEmitted : Long.MAX_VALUE));
    if (driver != null) {
      stand(isOwn());
    }
  }

  private boolean isOwn() {
    return !placed || !scheduler().standsAsRecorded();
  }

  /** Fires timers for which production's log has no place. */
  private void fire(long upTo) throws IOException {
    fire(upTo, false);
  }

  private void fire(long upTo, boolean untilProductions) throws IOException {
    for (Step timer; mayFire() && (timer = played(() -> player().fireFirst(upTo, 0))) != null; ) {
      changed = true;
      departures().add(handled(timer), _ -> -1);
      if (untilProductions && hasProductionsDueTimers()) {
        return;
      }
    }
    if (mayFire() && task().outbox().events() == 0) {
      // A task that has just been built learns that nothing is due only from a cause.
      handled(
          play(
              unrecorded(
                  new LogEntry.Timers(Long.MIN_VALUE, Bytes.EMPTY, Bytes.EMPTY), List.of())));
    }
  }

  @Override
  long lastWatermark() {
    return task().lastWatermark();
  }

  @Override
  long idleness() {
    return driver != null && driver.idle() ? Idleness.upTo(driver.owedAfter()) : Idleness.AWAKE;
  }

  @Override
  void end(EpochRun run, LogEntry.@Nullable Trailer trailer) throws IOException {
    changed |= differsFrom(trailer);
    // Otherwise production had the same timers, and the barrier cut in on any that are still due.
    if (changed || (driver != null && !scheduler().standsAsRecorded())) {
      settle();
    }
    if (recorded != null && run.capture().closing(recorded).holdsRecords()) {
      scheduler().hold();
    } else {
      moveOn();
      catchUp(Long.MAX_VALUE);
    }
    task().checkSettled();
    run.noteEnd(
        self,
        task().recordedWatermark(),
        null,
        driver != null && scheduler().inbox.idle() ? driver.owedAfter() : null);
    if (differsFrom(trailer)) {
      changed = true;
      setting.drift().states.merge(self.operator().name(), epoch(), Math::min);
    }
  }

  private boolean differsFrom(LogEntry.@Nullable Trailer trailer) {
    LogEntry.Trailer own = player().trailer();
    return trailer != null
        && (own.events() != trailer.events() || own.stateDigest() != trailer.stateDigest());
  }

  /** Whether the records that production's task held at the end are those that this one would. */
  boolean holdsAsRecorded(Capture last) throws IOException {
    if (recorded == null || !last.closing(recorded).holdsRecords()) {
      return true;
    }
    Map<Integer, ByteWriter> held = new HashMap<>();
    int restoredOnes = toRestore.size();
    var log = new LogReader(new StoredLog(last.store(), last.log(recorded)));
    for (LogEntry entry; (entry = log.next()) != null; ) {
      // Each has one record, and those that were restored come first.
      if (entry instanceof LogEntry.Held it && restoredOnes-- <= 0) {
        held.computeIfAbsent(it.channel(), _ -> new ByteWriter()).write(it.records().toArray());
      }
    }
    return task().recordedWatermark() <= scheduler().recordedWatermark()
        && scheduler().holdsOnly(it -> held.containsKey(it) ? Bytes.of(held.get(it)) : Bytes.EMPTY);
  }

  /** It has production's held records, so the task must hold {@link #holdsAsRecorded those}. */
  @Override
  CompletableFuture<TaskSnapshot> snapshot(Capture last) throws IOException {
    TaskSnapshot production = recorded == null ? null : last.closing(recorded);
    List<Run> held =
        production == null ? List.of() : production.runs().stream().filter(Run::held).toList();
    long watermark =
        held.isEmpty() ? task().recordedWatermark() : requireNonNull(production).watermark();
    LogHeader header = player().opening.header();
    long commitMillis = last.epoch().commitMillis();
    var clock = new RunningClock(player().stoppedAt(commitMillis));
    boolean hasAlarms = task().mayHaveAlarms(header.recordedRules());
    CompletableFuture<List<Run>> runs = state().snapshot(epoch());
    return (clockTimers == null ? runs : clockTimers.snapshot(epoch(), runs))
        .thenApply(it ->
            new TaskSnapshot(
                self.operator().name(),
                self.index(),
                watermark,
                List.of(),
                Stream.concat(it.stream(), held.stream()).toList(),
                List.of(),
                0,
                0,
                false))
        .thenApply(it ->
            hasAlarms
                ? it.withRunningMillis(commitMillis - clock.stoppedMillis())
                : clock.noteIn(it, commitMillis, header.recordedRules()));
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
