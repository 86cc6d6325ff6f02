package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.Trace;
import dev.reprise.connect.InputUrl;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.IdleWatermark;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.TableWaits;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a source the lines that production read. */
final class SourceRun extends TaskRun {
  /** A source has none, but a player wants one. */
  private final KeyedState state;

  private final IdleWatermark idleWatermark;

  /** The highest watermark that it knows its input to have had, and the same in production. */
  private long last;

  /** How far its watermark is behind its records, or 0 if they have no time. */
  private long delay;

  /** Whether it has told its consumers anything. */
  private boolean spoken;

  private boolean holdsTime;

  /** The version of the rules that production followed in this epoch. */
  private int rules;

  /** Null unless production's partitions could fall idle over lines that this code reads. */
  private @Nullable Wakefulness wakefulness;

  /** Whether the task was wholly idle before the lines that come next. */
  private boolean waking;

  /** Whether the run starts it from positions whose watermarks are not production's. */
  private boolean restartsElsewhere;

  /** {@code restored} has the snapshots of its operator. */
  SourceRun(Setting setting, Plan.Task self, List<TaskSnapshot> restored, Scratch scratch) {
    super(setting, self);
    this.last = IdleWatermark.highestIn(restored);
    this.idleWatermark = new IdleWatermark(self.index(), restored);
    int groups = setting.wiring().is.keyGroups();
    this.state = scratch.state(groups, 0, groups - 1, List.of());
  }

  private SourceTask task() {
    return (SourceTask) player().task();
  }

  @Override
  KeyedState state() {
    return state;
  }

  @Override
  Start start(LogHeader production) {
    List<Position> positions = setting.drift().own(self.operator(), production.positions());
    restartsElsewhere = !hasPlayed() && !positions.equals(production.positions());
    // After a restart, a source's watermark follows from its positions alone.
    long watermark =
        restartsElsewhere
            ? Long.MIN_VALUE
            : isEmitted == wasEmitted ? production.watermark() : isEmitted;
    return new Start(watermark, watermark, positions);
  }

  @Override
  void begin(EpochRun run, LogHeader production) throws IOException {
    isEmitted = restartsElsewhere ? task().emittedWatermark() : isEmitted;
    delay = delayIn(player().dataflow());
    rules = production.rules();
    holdsTime =
        heldTime(run, run.capture().closing(requireNonNull(recorded)))
            || run.capture().starting().stream().anyMatch(it -> heldTime(run, it));
    if (wakefulness == null && setting.isOtherCode() && production.follows(Rule.END_OF_INPUT)) {
      String url = run.capture().version().submission().inputs().get(self.operator().name());
      Duration idle = url == null ? null : InputUrl.parse(url).idle();
      if (idle != null) {
        wakefulness = new Wakefulness(idle);
        for (Position position : task().active()) {
          if (setting.drift().isAwake(self.operator(), position)) {
            wakefulness.wake(position.partition(), departures().clock);
          }
        }
      }
    }
    sayIdleWatermark();
    if (!spoken && setting.resumes()) {
      spoken = true;
      standAsBefore();
    } else if (!isIdle()) {
      speakFirst();
    }
    letLapse(departures().clock);
  }

  /** A task says that it is idle only once it has looked for partitions, as a step shows it has. */
  private void speakFirst() throws IOException {
    if (!spoken) {
      spoken = true;
      if (!isIdle() && isEmitted != Long.MAX_VALUE) {
        departures().sayAwake(false);
      }
      stand(false);
    }
  }

  /** Lets the partitions that were kept awake fall idle, if their time is up by a clock. */
  private void letLapse(long clock) throws IOException {
    for (Wakefulness.Lapse lapse;
        wakefulness != null
            && wakefulness.keepsAny()
            && (lapse = wakefulness.nextLapse(clock)) != null; ) {
      departures().clock = Math.max(departures().clock, lapse.clock());
      for (Position at : task().positions()) {
        if (lapse.fallsIdle() && at.partition() == lapse.partition()) {
          var idle =
              new LogEntry.Lines(
                  at.partition(),
                  "",
                  at.offset(),
                  at.lines() + 1,
                  LogEntry.Lines.Then.IDLE,
                  Bytes.EMPTY,
                  Bytes.EMPTY);
          Bytes readings = new OutsideReadings(departures().clock, List.of(), List.of()).encode();
          play(
              new Step(
                  0,
                  0,
                  List.of(),
                  idle,
                  new LogEntry.Result(wasEmitted, Trace.EMPTY, readings),
                  List.of()));
          isEmitted = task().emittedWatermark();
        }
      }
      sayIdleWatermark();
      stand(true);
    }
  }

  /** Plays a step, but keeps a partition awake after lines that only this code can read. */
  private Step playAwake(Step step, Wakefulness awake, LogEntry.Lines lines) throws IOException {
    waking |= isIdle();
    Step played =
        play(
            awake.overrules(lines)
                ? new Step(
                    step.firstEvent(),
                    step.events(),
                    step.numbers(),
                    lines.withoutEnd(),
                    step.result(),
                    step.outputs())
                : step);
    if (step.events() == 0) {
      return played;
    }
    if (lines.then() == LogEntry.Lines.Then.MORE && delay > 0 && mends(step, played)) {
      long clock = departures().clock;
      if (waking) {
        task().active().forEach(it -> awake.giveGrace(it.partition(), clock));
      }
      awake.wake(lines.partition(), clock);
    }
    waking = false;
    return played;
  }

  private boolean mends(Step step, Step played) {
    Wiring wiring = setting.wiring();
    long was =
        Wakefulness.deadLetters(
            requireNonNull(setting.production()), wiring.was, requireNonNull(recorded), step);
    return was > 0 && was > Wakefulness.deadLetters(player().dataflow(), wiring.is, self, played);
  }

  private long delayIn(Dataflow dataflow) {
    return dataflow.stage(self.operator().name()).logic() instanceof Logic.Source<?> it
            && it.eventTime() != null
        ? it.eventTime().watermarkDelay()
        : 0;
  }

  /** No log has what production said, but the two lags tell. */
  private void sayIdleWatermark() {
    Dataflow production = setting.production();
    long onceIdle = idleWatermark.after(task());
    if (production != null && isIdle() && onceIdle > Math.max(isEmitted, isAtLeast)) {
      isAtLeast = onceIdle;
      wasAtLeast = onceIdle + delay - delayIn(production);
    }
  }

  @Override
  void step(Step step, long clock, Frame next) throws IOException, CannotVerify {
    letLapse(clock);
    Departures out = departures();
    out.clock = clock;
    if (step.cause() instanceof LogEntry.Lines it
        && (it.then() == LogEntry.Lines.Then.MORE || it.lines().length() > 0)) {
      speakFirst();
      out.sayAwake(false);
    }
    out.begin(step);
    Step played =
        wakefulness != null && step.cause() instanceof LogEntry.Lines lines
            ? playAwake(step, wakefulness, lines)
            : play(step);
    setting.drift().files.checkDeadLetters(requireNonNull(recorded).operator(), player(), played);
    setting.addedInputs().noteSent(setting.wiring().is, self, played);
    out.addWhole(played);
    wasEmitted = step.result().watermark();
    isEmitted = task().emittedWatermark();
    sayIdleWatermark();
    if (isEmitted != wasEmitted) {
      setting.drift().watermarks.merge(self.operator().name(), epoch(), Math::min);
    }
    spoken = true;
    stand(false);
  }

  @Override
  void end(EpochRun run, LogEntry.@Nullable Trailer trailer) throws IOException {
    speakFirst();
    TaskSnapshot was = run.capture().closing(requireNonNull(recorded));
    holdsTime = heldTime(run, was);
    List<Position> positions = task().positions();
    setting.drift().note(self.operator(), was.positions(), positions);
    for (Position at : positions) {
      setting
          .drift()
          .noteAwake(self.operator(), at, wakefulness != null && wakefulness.keeps(at.partition()));
    }
    last = Math.max(last, task().lastWatermark());
    run.noteEnd(
        self,
        task().recordedWatermark(),
        last == Long.MIN_VALUE ? null : last,
        isIdle() ? Long.MAX_VALUE : null);
  }

  @Override
  long lastWatermark() {
    return Math.max(
        isEmitted == Long.MAX_VALUE && !task().positions().isEmpty() ? last : Long.MIN_VALUE,
        task().lastWatermark());
  }

  @Override
  long idleness() {
    return isIdle() ? Batch.IDLE : Idleness.AWAKE;
  }

  /**
   * Whether a snapshot shows this task waiting for its turn, with nothing to read and yet not idle.
   */
  private boolean heldTime(EpochRun run, TaskSnapshot at) {
    String url = run.capture().version().submission().inputs().get(at.operator());
    return at.operator().equals(self.operator().name())
        && at.index() == self.index()
        && at.positions().stream().allMatch(Position::idle)
        && at.idleUpTo() == null
        && url != null
        && (!InputUrl.parse(url).order().after().isEmpty()
            || (Rule.TABLE_WAIT.isIn(rules)
                && !TableWaits.tablesMetBy(setting.wiring().was, at.operator()).isEmpty()));
  }

  private boolean isIdle() {
    return !holdsTime && isEmitted != Long.MAX_VALUE && !task().active().iterator().hasNext();
  }

  @Override
  CompletableFuture<TaskSnapshot> snapshot(Capture last) throws IOException {
    TaskSnapshot was = last.closing(requireNonNull(recorded));
    return CompletableFuture.completedFuture(
        new TaskSnapshot(
            was.operator(),
            was.index(),
            isEmitted == wasEmitted ? was.watermark() : isEmitted,
            setting.drift().own(self.operator(), was.positions()),
            List.of(),
            List.of(),
            0,
            0,
            false,
            was.deleted(),
            was.readAgain(),
            this.last == Long.MIN_VALUE ? null : this.last,
            0,
            was.forgotten(),
            null,
            was.ledger(),
            was.coordinator(),
            was.shortRows(),
            null,
            false,
            was.sourceNotes()));
  }

  @Override
  public void close() {
    state.close();
  }
}
