package dev.reprise.replay.verify;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.UnrecordedValue;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Rule;
import dev.reprise.effects.RecordedDefaults;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.effects.UnansweredCall;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.engine.upgrade.Lifetimes;
import dev.reprise.engine.upgrade.StartingState;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.host.Interrupts;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.UnrecordedNeeds;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.OutputFormats;
import dev.reprise.replay.describe.UnsignedMarks;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Drives the engine's own {@link Task} through one epoch of production's causes. */
public final class Player {
  /**
   * What the code did with a cause. Its bytes are valid until the next is played.
   *
   * @param failure what the event after the step's last one threw
   */
  public record Played(Step step, @Nullable EventFailed failure) {}

  public final Frame.Opening opening;
  public final Describer production;
  public final Describer replay;

  /** The outputs that the code lays out in another way than production did. */
  final Set<String> reformatted;

  private final Dataflow dataflow;
  private final KeyedState state;
  private final Task task;
  private final RecordedOutside outside;
  private final RecordedDefaults defaults;
  private final ClassLoader loader;
  private final @Nullable StateUpgrade upgrade;
  private final @Nullable UnaryOperator<Cell> onLoad;
  private final Map<Long, Long> addedEvents = new HashMap<>();
  private final ByteWriter dueKey = new ByteWriter();
  private boolean adding;

  /**
   * Starts an epoch.
   *
   * @param before the epoch before, whose functions live on, as in production, until the task
   *     restarts or moves
   */
  public Player(
      Supplier<PipelineDefinition> code,
      Frame.Opening opening,
      KeyedState state,
      @Nullable Player before)
      throws CannotVerify {
    this(code, opening, state, before, (recorded, _) -> recorded);
  }

  /** {@code readAs} gives the plan by which production's bytes are read, given the code's. */
  Player(
      Supplier<PipelineDefinition> code,
      Frame.Opening opening,
      KeyedState state,
      @Nullable Player before,
      BinaryOperator<Plan> readAs)
      throws CannotVerify {
    LogHeader header = opening.header();
    Plan.Operator recorded = opening.task().operator();
    this.opening = opening;
    this.state = state;
    this.outside = new RecordedOutside(header);
    this.defaults = new RecordedDefaults(header);
    if (code instanceof Answers.Supplied supplied) {
      outside.supply(supplied.answers()::to);
      outside.withholdAnswersTo(supplied.answers().withheld());
      outside.watchDraws(supplied.draws());
      if (supplied.answers().takesOlderAnswers()) {
        outside.takeOlderAnswers();
      }
    }
    Player earlier =
        before != null && header.carriesOnFrom(before.opening.header()) ? before : null;
    if (earlier != null) {
      outside.carryOn(earlier.outside);
    }
    outside.enter(); // Constants that are made now get production's zone and locale.
    try (var _ = defaults.enter()) {
      this.dataflow = earlier != null ? earlier.dataflow : Code.define(code, opening);
      if (earlier != null
          && earlier.opening.plan().equals(opening.plan())
          && earlier.opening.header().task() == header.task()) {
        // To plan takes longer than to play a short epoch.
        this.replay = earlier.replay;
        this.reformatted = earlier.reformatted;
      } else {
        Plan plan = dataflow.plan(recorded.parallelism(), Map.of()).withKeyGroupsOf(opening.plan());
        // What was approved of an earlier release's pipeline has signed numbers.
        var unsigned = UnsignedMarks.of(recorded.rules() > 0 ? plan.operators() : List.of());
        this.replay =
            new Describer(
                plan,
                plan.tasks(header.operator()).get(header.task()),
                header.hasOldRules(),
                unsigned);
        this.reformatted = OutputFormats.changed(opening.plan(), plan);
      }
      Plan read = readAs.apply(opening.plan(), replay.plan());
      this.production =
          new Describer(
              read,
              read.tasks(header.operator()).get(header.task()),
              header.hasOldRules(),
              UnsignedMarks.of(read.operators()));
      this.upgrade =
          StateUpgrade.between(production.operator(), replay.operator(), header.watermark());
      this.onLoad = Lifetimes.inReplay(upgrade, production.operator(), replay.operator(), header);
      this.task =
          recorded.kind() == Plan.Kind.SOURCE
              ? new SourceTask(dataflow, opening.plan(), header)
              : new KeyedTask(dataflow, read, header, state);
    } catch (RuntimeException | LinkageError e) {
      throw new CannotVerify(
          "this code can't replay %s: %s"
              .formatted(
                  header.operator(), e instanceof IllegalArgumentException ? e.getMessage() : e));
    } finally {
      outside.leave();
    }
    UnrecordedNeeds.checkKeys(recorded, replay.operator());
    this.loader = dataflow.definedBy().getClassLoader();
    if (before != null && before.task instanceof KeyedTask keyed) {
      keyed.tables().cells().stream()
          .map(Retyped.tables(before.opening, opening))
          .forEach(this::load);
    }
  }

  /** Whether the code's state has production's bytes for equal values. */
  boolean sameStateType() {
    return upgrade == null;
  }

  /** Says which cells are about to be loaded, so that their cache misses overlap. */
  void expect(List<Cell> cells) {
    var keys = new ByteWriter();
    int[] offsets = new int[cells.size()];
    int[] lengths = new int[cells.size()];
    long[] hashes = new long[cells.size()];
    for (int i = 0; i < hashes.length; i++) {
      byte[] key = cells.get(i).key();
      offsets[i] = keys.size();
      lengths[i] = key.length;
      hashes[i] = Keys.hash(key, 0, key.length);
      keys.write(key);
    }
    state.prefetch(keys.array(), offsets, lengths, hashes, hashes.length);
  }

  /** Sets a key's state from production's, before the first step. */
  public void load(Cell cell) {
    if (task instanceof KeyedTask keyed && keyed.tables().load(cell)) {
      return;
    }
    state.put(onLoad == null ? cell : onLoad.apply(cell));
  }

  /** What an upgrade does to the state that another player left, or null if it does nothing. */
  @Nullable UnaryOperator<Cell> upgradeFrom(Player before) {
    return StartingState.rewrite(
        before.replay.operator(),
        replay.operator(),
        task.recordedWatermark(),
        opening.task().operator().rules());
  }

  void rewrite(byte[] key, UnaryOperator<Cell> change) {
    if (!production.tables().contains(Bytes.of(key))) {
      Cell old = cell(key);
      old.parts().forEach(part -> state.writePart(part.id(), null));
      state.remove();
      state.wake(KeyedState.NO_WAKE);
      state.put(change.apply(old));
    }
  }

  /** All of a key's state. Where state has parts, this passes over every key's. */
  public Cell cell(byte[] key) {
    Cell table = task instanceof KeyedTask keyed ? keyed.tables().cell(Bytes.of(key)) : null;
    if (table != null) {
      return table;
    }
    select(key);
    return state.cell(Long.MAX_VALUE);
  }

  /** The task's broadcast tables, as they are now. */
  List<Cell> tables() {
    return task instanceof KeyedTask keyed ? keyed.tables().cells() : List.of();
  }

  private void select(byte[] key) {
    long hash = Keys.hash(key, 0, key.length);
    state.prefetch(key, new int[] {0}, new int[] {key.length}, new long[] {hash}, 1);
    state.select(key, 0, key.length, hash);
  }

  /** Fires the first timer at or before {@code upTo}, if there is one. */
  public @Nullable Played fireFirst(long upTo, long number) {
    long time =
        task instanceof KeyedTask
            ? state.firstDue(Math.min(upTo, task.watermark()), dueKey)
            : KeyedState.NO_WAKE;
    var timer = new LogEntry.Timers(time, Bytes.of(dueKey), Bytes.EMPTY);
    var none = new LogEntry.Result(upTo, Trace.EMPTY);
    return time == KeyedState.NO_WAKE
        ? null
        : play(new Step(number, 0, List.of(), timer, none, List.of()));
  }

  /** As {@link RecordedOutside#learn}. */
  public void learn(List<OutsideReadings.Stop> stops) {
    outside.learn(stops);
  }

  /** As {@link RecordedOutside#stoppedAt}. */
  public long stoppedAt(long millis) {
    return outside.stoppedAt(millis);
  }

  /** As {@link RecordedOutside#setClock}. */
  public void setClock(long millis) {
    outside.setClock(millis);
  }

  /** Says whether the steps to come are single records that only a fix upstream sends. */
  void adding(boolean records) {
    adding = records && opening.header().follows(Rule.RANDOM_BY_EVENT);
  }

  /** Plays a step's cause with its readings, and gives the events the step's numbers. */
  public Played play(Step recorded) {
    LogEntry.Cause cause = recorded.cause();
    Bytes readings = recorded.result().readings();
    if (adding && cause instanceof LogEntry.Input) {
      long number = EventNumbers.ofAdded(Event.first(recorded.inputs()), addedEvents);
      outside.play(readings, () -> number);
    } else {
      outside.play(readings, new EventNumbers(recorded, task, addedEvents));
    }
    if (task instanceof SourceTask source) {
      source.spaceLines(
          recorded.numbers().isEmpty()
              ? null
              : index -> recorded.number(index) - recorded.number(0));
    }
    Outbox outbox = task.outbox();
    int routes = outbox.routes().size();
    outbox.trace().clear();
    for (int route = 0; route < routes; route++) {
      outbox.buffer(route).clear();
    }
    long before = outbox.events();
    EventFailed failure = apply(cause);
    List<LogEntry.Output> outputs = new ArrayList<>();
    for (int route = 0; route < routes; route++) {
      if (outbox.buffer(route).size() > 0) {
        outputs.add(new LogEntry.Output(route, Bytes.of(outbox.buffer(route))));
      }
    }
    LogEntry.Cause played =
        cause instanceof LogEntry.Timers timers
            ? new LogEntry.Timers(timers.time(), timers.key(), outbox.trace().fired())
            : cause;
    var result = new LogEntry.Result(task.emittedWatermark(), outbox.trace().trace(), readings);
    int events = (int) (outbox.events() - before);
    return new Played(
        new Step(recorded.firstEvent(), events, recorded.numbers(), played, result, outputs),
        failure);
  }

  /** Has a crash's event meet the refusals that production's did. */
  void refuseAsRecorded(String exception) throws CannotVerify {
    if (task instanceof SourceTask source) {
      source.refuseAsRecorded(exception);
    }
    try {
      task.outbox().enforceLimits(replay.operator().ports(), opening.plan());
    } catch (IllegalArgumentException e) {
      throw new CannotVerify(String.valueOf(e.getMessage()));
    }
  }

  private @Nullable EventFailed apply(LogEntry.Cause cause) {
    Thread thread = Thread.currentThread();
    ClassLoader own = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    Interrupts.strayUntil(() -> false);
    outside.enter();
    try (var _ = defaults.enter()) {
      task.apply(cause);
      checkDraws();
      UnansweredCall caught = outside.unanswered();
      if (caught != null) {
        throw new Malformed(caught.getMessage() + ", and it must not catch the error that says so");
      }
      return null;
    } catch (EventFailed e) {
      if (e.thrown() instanceof UnrecordedValue unread) {
        throw unread; // It is the bundle that lacks a value, and no fault of the code's.
      }
      checkDraws();
      return e;
    } finally {
      outside.leave();
      thread.setContextClassLoader(own);
      Interrupts.strayUntil(null);
      Thread.interrupted(); // As in production, a flag that the code leaves must not fail a read.
    }
  }

  private void checkDraws() {
    if (outside.guessedADraw()) {
      throw new Malformed(
          "the code draws a random value that this bundle lacks, since production's code did not"
              + " replay when it was fetched. Fetch it again where that code can run, with"
              + " --allow-io if it does I/O, or fetch the whole task");
    }
  }

  /** The task, for what it says of itself. Only {@link #play} may give it causes. */
  public Task task() {
    return task;
  }

  public Dataflow dataflow() {
    return dataflow;
  }

  /** Draws the random values that a log's own rules gave, though the task follows newer ones. */
  public void drawAsIn(LogHeader recorded) {
    outside.begin(recorded);
  }

  /** Hears the number of each event that draws a random value. It must precede the first step. */
  public void watchDraws(LongConsumer events) {
    outside.watchDraws((_, drawn) -> events.accept(drawn.event()));
  }

  /** Takes answers for questions that production's event did not ask. */
  public void supply(RecordedOutside.Supply answers) {
    outside.supply(answers);
  }

  /** As {@link RecordedOutside#withholdAnswersTo}. */
  public void withholdAnswersTo(Set<String> lookups) {
    outside.withholdAnswersTo(lookups);
  }

  /** As {@link RecordedOutside#replaceFailures}. */
  public void replaceFailures(
      Function<OutsideReadings.Question, OutsideReadings.@Nullable Answer> answers) {
    outside.replaceFailures(answers);
  }

  /** The counts and state digest of the steps so far. */
  public LogEntry.Trailer trailer() {
    return task.outbox().trailer();
  }
}
