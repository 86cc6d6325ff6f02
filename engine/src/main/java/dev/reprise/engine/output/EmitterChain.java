package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.json.ScalarText;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Sharing;
import dev.reprise.engine.graph.Stage;
import dev.reprise.engine.values.Guard;
import dev.reprise.engine.values.Remaking;
import dev.reprise.formats.Formats;
import dev.reprise.store.manifest.Plan;
import dev.reprise.types.Mutability;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a stage's tree of steps into emitters that end in one task's outbox. */
public final class EmitterChain {
  public final Stage stage;
  public final Outbox outbox;
  public final Specialized specialized;

  /**
   * Must run each of the task's calls. It is null if no step could change a record that is needed.
   */
  public final @Nullable Remaking remaking;

  /** As {@link Logic.PassingLate#isInLine}. */
  public final boolean spreadsInLine;

  private final int keyGroups;
  private final LogHeader start;
  private final int taskIndex;
  private final List<Plan.Port> ports;
  private final boolean oneRoute;
  private final boolean oldRules;
  private final Sharing sharing;
  private final boolean storesChangedEntries;
  private final int rulesOfPlan;
  private final @Nullable String recordedState;

  public EmitterChain(Dataflow dataflow, Plan recorded, LogHeader start) {
    Plan plan = dataflow.plan(recorded.operator(start.operator()).parallelism(), Map.of());
    this.stage = dataflow.stage(start.operator()).runBy(start);
    this.outbox = new Outbox(plan.routes(plan.tasks(stage.name()).get(start.task())), start);
    this.specialized = new Specialized(dataflow.definedBy(), stage.name());
    this.keyGroups = recorded.keyGroups();
    this.start = start;
    this.taskIndex = start.task();
    this.ports = plan.operator(stage.name()).ports();
    this.oneRoute = start.follows(Rule.ONE_ROUTE);
    this.spreadsInLine =
        Logic.PassingLate.isInLine(recorded.operator(start.operator()), start.rules());
    this.oldRules = start.hasOldRules();
    this.sharing = new Sharing(stage, start.rules());
    this.remaking =
        start.follows(Rule.COPIES) && sharing.mayRemake()
            ? new Remaking(outbox::countRemake, start.rules())
            : null;
    // A pipeline from an earlier release goes on as it was until it is upgraded.
    this.rulesOfPlan = Math.min(recorded.operator(start.operator()).rules(), start.rules());
    // SQL and hosted functions put back whatever they mean to store.
    this.storesChangedEntries =
        Rule.CHANGED_ENTRIES.isIn(rulesOfPlan)
            && dataflow.planVersion() == 0
            && !stage.state().isOfLibrary();
    this.recordedState = recorded.operator(start.operator()).stateSchema();
  }

  /** The schema of the stage's state in the plan that the task runs under. */
  public @Nullable String recordedState() {
    return recordedState;
  }

  /** Whether each function that is given a record of the input must have its own. */
  public boolean keepsInputApart() {
    return start.follows(Rule.COPIES) && stage.inputMayChange();
  }

  /** Whether a change to an object of this class in a key's list or map is to be stored. */
  public boolean storesChangedEntriesOf(Class<?> type) {
    return storesChangedEntries && stage.mayChange(type);
  }

  public boolean seesHiddenChanges() {
    return start.follows(Rule.HIDDEN_CHANGES);
  }

  /** An emitter for the operator's results. */
  public Emitter<Object> linkResults() {
    return linkEmitted(stage.steps(), sharing.endangersState(), null);
  }

  /** An emitter that passes each record to all of the steps, in order. */
  public Emitter<Object> link(List<FusedStep> steps) {
    return linkEmitted(steps, false, null);
  }

  /** An emitter for one step that only writes, and that is called outside {@link #remaking}. */
  public Emitter<Object> linkWriter(FusedStep step) {
    return link(step, null);
  }

  /**
   * Links steps that a call may reach more than once, each behind a guard.
   *
   * @param needed whether the function that emits a record goes on to use it
   */
  private Emitter<Object> linkEmitted(
      List<FusedStep> steps, boolean needed, @Nullable Guard above) {
    Remaking runs = remaking;
    return branches(
        steps,
        index -> {
          if (runs == null) {
            return link(steps.get(index), null);
          }
          Guard guard = runs.guard(check(steps, index, needed), above);
          return specialized.create(GuardedStep.class, runs, guard, link(steps.get(index), guard));
        });
  }

  private Guard.Check check(List<FusedStep> steps, int index, boolean needed) {
    if ((needed || index < steps.size() - 1) && sharing.mayChange(steps, index)) {
      return Guard.Check.UNCHANGED;
    }
    // A second run skips this output, so a later check must not see what its converter changed.
    if (steps.get(index) instanceof FusedStep.ToSink<?> sink
        && Mutability.of(sink.type()).asWritten()
        && (needed
            || IntStream.range(index + 1, steps.size())
                .anyMatch(later -> check(steps, later, false) != Guard.Check.NONE))) {
      return Guard.Check.UNCHANGED;
    }
    return sharing.endangersABranch(steps.get(index).next()) && !sharing.takeFrozenInput(steps)
        ? Guard.Check.REPEATS
        : Guard.Check.NONE;
  }

  /** Links the steps behind a map or a filter, which passes on one record at most. */
  private Emitter<Object> linkNext(List<FusedStep> steps, @Nullable Guard above) {
    return steps.size() > 1 && sharing.endangersABranch(steps)
        ? linkEmitted(steps, false, above)
        : branches(steps, index -> link(steps.get(index), above));
  }

  /** A flatMap must not see what steps did to its results, if a later run may skip those steps. */
  private Emitter<Object> linkFlattened(List<FusedStep> steps, @Nullable Guard above) {
    return sharing.endangersABranch(steps)
        ? linkEmitted(steps, true, above)
        : linkNext(steps, above);
  }

  private Emitter<Object> branches(List<FusedStep> steps, IntFunction<Emitter<Object>> branch) {
    return IntStream.range(0, steps.size())
        .mapToObj(branch)
        .reduce((first, second) -> specialized.create(BranchStep.class, first, second))
        .orElse(record -> {});
  }

  private Emitter<Object> link(FusedStep step, @Nullable Guard above) {
    return switch (step) {
      case FusedStep.Mapped<?, ?> map ->
          specialized.create(MapStep.class, map.function(), linkNext(map.next(), above));
      case FusedStep.Filtered<?> filter ->
          specialized.create(FilterStep.class, testOf(filter), linkNext(filter.next(), above));
      case FusedStep.FlatMapped<?, ?> flatMap ->
          specialized.create(
              FlatMapStep.class, flatMap.function(), linkFlattened(flatMap.next(), above));
      case FusedStep.ToEdge edge ->
          specialized.create(
              EdgeWriter.class,
              edge.keying(),
              outbox,
              firstRoute(edge.port()),
              consumers(edge.port()),
              keyGroups);
      case FusedStep.Forwarded<?> forward ->
          link(new FusedStep.ToEdge(forward.port(), ownKey(forward)), above);
      case FusedStep.Nearby nearby ->
          link(new FusedStep.ToEdge(nearby.port(), ownKeys(nearby.port(), nearby.keying())), above);
      case FusedStep.ToSink<?> sink -> link(sink);
    };
  }

  private Predicate<?> testOf(FusedStep.Filtered<?> filter) {
    return switch (filter.keep()) {
      case FusedStep.SpreadWay<?> way when spreadsInLine -> way.inLine();
      case FusedStep.Retiming<?> it ->
          _ -> {
            outbox.time(it.time().applyAsLong(outbox.time()));
            return true;
          };
      default -> filter.keep();
    };
  }

  private <T> Emitter<Object> link(FusedStep.ToSink<T> sink) {
    LineWriter<T> writer =
        Formats.writer(
            Formats.refusingWhatTurnsNegative(sink.format(), sink.type(), rulesOfPlan),
            sink.type(),
            start.rules(),
            start.writesFiles(ports.get(sink.port()).target()));
    return specialized.create(
        SinkWriter.class,
        oldRules ? ScalarText.withOldRules(writer) : writer,
        outbox,
        sinkRoute(sink.port()));
  }

  /** Gives every record the lowest number that belongs to the consumer with this task's index. */
  private <T> FusedStep.Keying<T, Long, T> ownKey(FusedStep.Forwarded<T> forward) {
    int consumers = consumers(forward.port());
    var bytes = new ByteWriter();
    for (long number = 0; ; number++) {
      bytes.clear();
      bytes.writeZigzag(number);
      int group = Keys.group(Keys.hash(bytes.array(), 0, bytes.size()), keyGroups);
      if (Keys.owner(group, keyGroups, consumers) == taskIndex % consumers) {
        Long key = number;
        return new FusedStep.Keying<>(Long.class, _ -> key, forward.type(), record -> record);
      }
    }
  }

  private <S, K, T> FusedStep.Keying<S, byte[], T> ownKeys(
      int port, FusedStep.Keying<S, K, T> keying) {
    Function<S, byte[]> key =
        specialized.create(
            NearbyKeys.class,
            keying.key(),
            Codecs.of(keying.keyType()),
            keyGroups,
            consumers(port),
            taskIndex % consumers(port));
    return new FusedStep.Keying<>(byte[].class, key, keying.type(), keying.value());
  }

  /**
   * All that a task writes to one output in one encoding takes one route, and so stays in order.
   */
  private int sinkRoute(int port) {
    return firstRoute(oneRoute ? ports.indexOf(ports.get(port)) : port);
  }

  private int consumers(int port) {
    return firstRoute(port + 1) - firstRoute(port);
  }

  private int firstRoute(int port) {
    return (int) outbox.routes().stream().filter(route -> route.port() < port).count();
  }
}
