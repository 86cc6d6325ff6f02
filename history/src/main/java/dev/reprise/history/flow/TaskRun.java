package dev.reprise.history.flow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.connect.Connectors;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.SharedKeys;
import dev.reprise.engine.output.ReadingOrder;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.AttemptClasses;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.UnrecordedNeeds;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.DroppedBytes;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.replay.stored.StoredTape;
import dev.reprise.replay.stored.TapeAhead;
import dev.reprise.replay.verify.Player;
import dev.reprise.runtime.JvmSettings;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One task of the code that is tried, through the epochs of one of production's attempts. */
abstract sealed class TaskRun implements AutoCloseable permits SourceRun, KeyedRun {
  /**
   * What the tasks of an attempt share.
   *
   * @param resumes whether the run begins in the middle of the attempt
   * @param production what production's code built, or null if the run has had no other code so far
   */
  record Setting(
      Wiring wiring,
      AttemptClasses code,
      Map<String, String> parameters,
      RecordedAnswers answers,
      Drift drift,
      boolean resumes,
      AddedInputs addedInputs,
      @Nullable Dataflow production) {
    boolean isOtherCode() {
      return production != null;
    }

    /** Other code runs as this release would run it, unless the log is too old to allow that. */
    int rules(LogHeader recorded) {
      return isOtherCode() && !recorded.hasOldRules() ? LogHeader.RULES : recorded.rules();
    }
  }

  final Setting setting;
  final Plan.Task self;

  /** Null if production had no such operator. */
  final Plan.@Nullable Task recorded;

  final ReadingOrder readingOrder = new ReadingOrder();
  private @Nullable Player player;
  private @Nullable Departures departures;
  private @Nullable String unanswered;
  private @Nullable UncheckedIOException unread;
  private long epoch;

  /** Whether production's task began this epoch by moving, and its consumers waited for it. */
  private boolean wasAway;

  /** The watermark that production had emitted by now, and the one that this task has. */
  long wasEmitted = Long.MIN_VALUE;

  long isEmitted = Long.MIN_VALUE;

  /** What consumers are told in place of those two, while they are lower. */
  long wasAtLeast = Long.MIN_VALUE;

  long isAtLeast = Long.MIN_VALUE;

  TaskRun(Setting setting, Plan.Task self) {
    this.setting = setting;
    this.self = self;
    this.recorded = setting.wiring.recorded(self);
  }

  /** Where the task stands as an epoch begins, given where production's did. */
  record Start(long watermark, long emittedWatermark, List<Position> positions) {}

  abstract Start start(LogHeader production);

  /** Follows the making of each epoch's {@link #player}. */
  abstract void begin(EpochRun run, LogHeader production) throws IOException;

  /** Does what stands in place of a step, which {@link #departures} has yet to begin. */
  abstract void step(Step step, long clock, Frame next) throws IOException, CannotVerify;

  /** {@code trailer} is null if production had no such task. */
  abstract void end(EpochRun run, LogEntry.@Nullable Trailer trailer) throws IOException;

  /** As {@link Idleness} has it. */
  abstract long idleness();

  /** The highest watermark that it has had, short of the end. */
  abstract long lastWatermark();

  /** The task as the last epoch left it. */
  abstract CompletableFuture<TaskSnapshot> snapshot(Capture last) throws IOException;

  @Override
  public void close() {}

  /** Runs an epoch, once all of the task's senders have. */
  final void run(EpochRun run) throws IOException, CannotVerify {
    epoch = run.number();
    if (recorded != null) {
      UnrecordedNeeds.checkKeys(recorded.operator(), self.operator());
    }
    Tape tape =
        recorded == null
            ? null
            : new StoredTape(run.capture(), recorded, false).leavingInputPacked();
    LogHeader production =
        tape == null ? headerOfNew(run.capture()) : ((Frame.Opening) next(tape)).header();
    wasAway = (hasPlayed() || setting.resumes) && heldTimeIn(run.capture().starting());
    Start start = start(production);
    player =
        new Player(setting.code.of(production), opening(run, production, start), state(), player);
    player.supply(this::answer);
    player.withholdAnswersTo(setting.answers.movedSince(epoch));
    player.drawAsIn(production);
    if (self.operator().kind() == Plan.Kind.SOURCE && !production.follows(Rule.DECODING)) {
      // That release made a dead letter of a record whose format's lookup had failed.
      player.replaceFailures(setting.answers::given);
    }
    wasEmitted = production.emittedWatermark();
    isEmitted = start.emittedWatermark;
    DroppedBytes folder = readerOfFiles(run.capture());
    long place = 0;
    try (var out = new Departures(run, recorded, self)) {
      if (departures != null) {
        out.carryOn(departures);
      }
      departures = out;
      if (setting.isOtherCode() && !production.hasOldRules()) {
        player.task().outbox().reportStampsTo(out::stamp);
      }
      Plan plan = setting.wiring.is;
      out.keepPositions(plan.routes(self), SharedKeys.of(player.dataflow(), plan, _ -> true));
      if (production.follows(Rule.LATEST_TIMER)) {
        out.keepTimers(plan, self, player.task().outbox());
      }
      out.clock = production.origin() == null ? 0 : production.origin().clock();
      begin(run, production);
      if (wasAway) {
        stand(false);
      }
      tape = tape == null ? null : new TapeAhead(tape, state());
      Frame frame = tape == null ? Frame.Closing.EARLY : next(tape);
      while (tape != null && frame instanceof Step step) {
        frame = next(tape);
        long clock = OutsideReadings.decode(step.result().readings()).clock();
        for (Step own :
            folder == null
                ? List.of(step)
                : setting.drift.files.steps(folder, self.operator(), step, place++, wasEmitted)) {
          step(own, Math.max(out.clock, clock), frame);
        }
        run.handled().accept(step.events());
      }
      end(run, ((Frame.Closing) frame).trailer());
      if (heldTimeIn(run.capture().closing())) {
        out.sayAwake(false);
      }
    }
  }

  /** Production's own code goes by its logs' watermarks, and so needs no word of idleness. */
  private boolean heldTimeIn(List<TaskSnapshot> snapshots) {
    return setting.isOtherCode()
        && recorded != null
        && snapshots.stream()
            .anyMatch(it ->
                it.heldTime()
                    && it.index() == recorded.index()
                    && it.operator().equals(recorded.operator().name()));
  }

  /** Null unless production's task read files, which this code may cut in another way. */
  private @Nullable DroppedBytes readerOfFiles(Capture capture) {
    String url = capture.version().submission().inputs().get(self.operator().name());
    return recorded != null && url != null && Connectors.isFolder(url)
        ? new DroppedBytes(capture, recorded)
        : null;
  }

  abstract KeyedState state();

  private static Frame next(Tape tape) throws IOException {
    return requireNonNull(tape.next());
  }

  static LogHeader anyHeader(Capture capture) throws IOException {
    TaskLog any = capture.logs().getFirst();
    Plan.Task task = capture.plan().tasks(any.operator()).get(any.task());
    return new StepReader(capture, task).opening().header();
  }

  /** A new operator takes its zone and its clock from another, and has a seed of its own. */
  private LogHeader headerOfNew(Capture capture) throws IOException {
    LogHeader other = anyHeader(capture);
    Origin origin = other.origin();
    return new LogHeader(
        other.pipeline(),
        other.attempt(),
        other.epoch(),
        self.operator().name(),
        self.index(),
        other.code(),
        other.parameters(),
        Long.MIN_VALUE,
        Long.MIN_VALUE,
        List.of(),
        other.captured(),
        other.environment(),
        origin == null
            ? null
            : new Origin(origin.clock(), origin.seedHigh(), origin.seedLow() + 1 + self.id(), true),
        other.rules());
  }

  private Frame.Opening opening(EpochRun run, LogHeader production, Start start) {
    return new Frame.Opening(
        new LogHeader(
            production.pipeline(),
            production.attempt(),
            production.epoch(),
            production.operator(),
            production.task(),
            production.code(),
            setting.parameters,
            start.watermark,
            start.emittedWatermark,
            start.positions,
            production.captured(),
            environment(production, run, setting.rules(production)),
            production.origin(),
            setting.rules(production)),
        setting.wiring.is);
  }

  private static Map<String, String> environment(LogHeader production, EpochRun run, int rules) {
    var environment = new HashMap<>(production.environment());
    environment.put(LogHeader.RECORDED_RULES, Integer.toString(production.rules()));
    var full = JvmSettings.withFolders(environment, run.capture().version().submission());
    if (rules == production.rules()) {
      full.putAll(environment); // Release 0.5.0 did not count a folder that rolls.
    }
    return full;
  }

  private OutsideReadings.@Nullable Answer answer(
      OutsideReadings.Question question,
      Function<OutsideReadings.Answer, @Nullable String> missing) {
    try {
      return setting.answers.to(
          question, epoch, departures().clock, missing, why -> unanswered = asking(question, why));
    } catch (UncheckedIOException e) {
      unread = e; // The code may catch it.
      throw e;
    }
  }

  private String asking(OutsideReadings.Question question, String whyUnanswered) {
    return "in epoch %s, %s asks %s, but %s. Give the answer with --answers FILE, in a line such as {\"lookup\":\"%s\",\"question\":%s,\"answer\":...}"
        .formatted(
            epoch,
            self,
            question,
            whyUnanswered,
            question.lookup(),
            new String(question.json().toArray(), UTF_8).strip());
  }

  final Player player() {
    return requireNonNull(player);
  }

  final boolean hasPlayed() {
    return player != null;
  }

  final Departures departures() {
    return requireNonNull(departures);
  }

  /** What the code does with a step's cause. The bytes last until it is given the next. */
  final Step play(Step step) {
    if (step.cause() instanceof LogEntry.Lines) {
      readingOrder.beginLines(departures().clock);
    }
    return requireNonNull(played(() -> player().play(step)));
  }

  final @Nullable Step played(Supplier<Player.@Nullable Played> action) {
    Player.Played played;
    try {
      played = action.get();
    } catch (Malformed e) {
      throw unanswered == null ? e : new CodeStopped(unanswered, true);
    }
    EventFailed failure = played == null ? null : played.failure();
    if (unanswered != null) {
      throw new CodeStopped(unanswered, true);
    } else if (unread != null) {
      throw unread;
    } else if (failure != null) {
      throw new CodeStopped(
          "%s in %s, epoch %s, on %s".formatted(failure.thrown(), self, epoch, failure.event()),
          false);
    }
    if (played == null) {
      return null;
    }
    departures().notePositions(played.step(), readingOrder);
    readingOrder.end(played.step().events());
    return played.step();
  }

  /** Tells the task's consumers how it stands. {@code own} is as in {@link Passage.Signal}. */
  final void stand(boolean own) throws IOException {
    departures()
        .stand(
            Math.max(wasEmitted, wasAtLeast),
            Math.max(isEmitted, isAtLeast),
            lastWatermark(),
            idleness(),
            own);
  }

  /** Says what the task's consumers knew already, as the run begins in the middle of an attempt. */
  final void standAsBefore() throws IOException {
    long clock = departures().clock;
    departures().clock = Passage.EARLIER;
    stand(false);
    if (wasAway) {
      departures().sayAwake(false);
    }
    departures().clock = clock;
  }

  final long epoch() {
    return epoch;
  }
}
