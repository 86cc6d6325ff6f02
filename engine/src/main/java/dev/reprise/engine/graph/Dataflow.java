package dev.reprise.engine.graph;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Scripted;
import dev.reprise.data.record.Rule;
import dev.reprise.effects.ContextLoader;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one call of a pipeline's {@code define} built: its stages, with their functions. */
public final class Dataflow {
  /** Those of a new pipeline. One that starts from stored state keeps that state's. */
  public static final int KEY_GROUPS = 32_768;

  private final Class<?> definedBy;
  private final Set<String> askOnlyWhetherLate;
  private final @Nullable Scripted script;
  private final List<Stage> stages;
  private final List<Class<?>> lookupTypes;
  private final List<Runnable> checksOfCodecs;
  private final String chosen;
  private final Map<String, LookupOrigin> lookupOrigins;
  private final Map<String, DeclaredSender<?>> senders;
  private final ParameterUse parameterUse;

  private Dataflow(
      PipelineDefinition definition,
      String chosen,
      List<Stage> stages,
      List<Class<?>> lookupTypes,
      List<Runnable> checksOfCodecs,
      Map<String, LookupOrigin> lookupOrigins,
      Map<String, DeclaredSender<?>> senders,
      ParameterUse parameterUse) {
    this.senders = senders;
    this.checksOfCodecs = checksOfCodecs;
    this.lookupOrigins = lookupOrigins;
    this.chosen = chosen;
    this.parameterUse = parameterUse;
    this.lookupTypes = lookupTypes;
    this.definedBy = definition.getClass();
    this.askOnlyWhetherLate =
        definition instanceof Scripted it ? it.askOnlyWhetherLate() : Set.of();
    this.script = definition instanceof Scripted it ? it : null;
    this.stages = stages;
  }

  public static Dataflow of(PipelineDefinition code, Map<String, String> parameters) {
    return of(code, parameters, null);
  }

  /**
   * As the shorter form, but to replay what ran by a plan. Spreading changes a window's input and
   * no result, so each window that the plan has is spread only if it was then.
   */
  public static Dataflow of(
      PipelineDefinition code, Map<String, String> parameters, @Nullable Plan ran) {
    return of(code, parameters, ran, ran == null ? Rule.CURRENT : rulesOf(ran));
  }

  /** As the shortest form, but with only the guards of the release that made the plan. */
  public static Dataflow toRun(PipelineDefinition code, Map<String, String> parameters, Plan plan) {
    return of(code, parameters, null, rulesOf(plan));
  }

  private static int rulesOf(Plan plan) {
    return plan.operators().stream().mapToInt(it -> it.rules()).min().orElse(Rule.CURRENT);
  }

  private static Dataflow of(
      PipelineDefinition code, Map<String, String> parameters, @Nullable Plan ran, int rules) {
    PipelineDefinition definition = PipelineChoice.resolve(code, parameters);
    var builder = new DataflowBuilder(parameters, ran, rules);
    try (var _ = new ContextLoader(definition.getClass().getClassLoader())) {
      definition.define(builder);
    } catch (IllegalArgumentException refusal) {
      throw refusal;
    } catch (NoClassDefFoundError e) {
      throw new IllegalArgumentException(
          "the pipeline needs the class %s: shade its library into the jar"
              .formatted(e.getMessage()),
          e);
    } catch (RuntimeException | LinkageError e) {
      String where = e.getStackTrace().length == 0 ? "" : " at " + e.getStackTrace()[0];
      throw new IllegalArgumentException("the pipeline's define threw " + e + where, e);
    }
    return new Dataflow(
        definition,
        parameters.getOrDefault(PipelineChoice.PARAMETER, definition.getClass().getName()),
        builder.finish(),
        builder.lookupTypes(),
        builder.checksOfCodecs,
        builder.lookupOrigins(),
        Map.copyOf(builder.senders),
        builder.parameterUse());
  }

  /**
   * Refuses new code that would give wrong answers. Code that has already run is not asked, so that
   * it restarts and replays as it was.
   */
  public void checkAsNew() {
    PipelineChoice.find(chosen, List.of(definedBy));
    stages.forEach(TypeChecks::check);
    checksOfCodecs.forEach(Runnable::run);
    RevisionCheck.check(this);
    Plan plan = plan(1, Map.of());
    for (Stage stage : stages) {
      if (stage.logic() instanceof Logic.Processed<?, ?, ?, ?> it && it.lifetimeMillis() != 0) {
        checkTimed(stage.name(), sources(plan, stage.name()).distinct().toList());
      }
    }
  }

  /** Whether its records or its state have a type that came with feature level 7. */
  public boolean hasDates() {
    return stages.stream().anyMatch(TypeChecks::hasDates);
  }

  /** Whether some of an output's records have neither the columns of a row nor headers. */
  public boolean writesBareValues(String output) {
    return stages.stream().anyMatch(it -> it.writesBareValues(output));
  }

  /** What an untimed record writes has the time 0, and would expire never or at once. */
  private void checkTimed(String operator, List<String> sources) {
    List<String> untimed = sources.stream().filter(this::isUntimedSource).toList();
    if (untimed.equals(sources)) {
      throw new IllegalArgumentException(
          "the state of %s would never expire, since expireAfter goes by event time and its input is untimed. Give the input an eventTime, or remove the state from a clock timer"
              .formatted(operator));
    } else if (!untimed.isEmpty()) {
      throw new IllegalArgumentException(
          "what the records of %s write in %s would expire at once, since expireAfter goes by event time and that input is untimed. Give it an eventTime, read it as a broadcast table, or remove the state from a timer"
              .formatted(untimed.getFirst(), operator));
    }
  }

  /** Whether any records reach an operator, other than as a table, that give it no watermark. */
  public boolean isUntimed(Plan plan, String operator) {
    return sources(plan, operator).anyMatch(this::isUntimedSource);
  }

  /**
   * Whether an operator, or any behind it, drops, holds, fires or expires by its watermark.
   *
   * @param read whether the pipeline's own code may ask for it
   */
  public boolean goesByWatermark(Plan plan, String operator, boolean read) {
    boolean itself =
        switch (stage(operator).logic()) {
          case Logic.Processed<?, ?, ?, ?> it ->
              read || it.hasTimerFunction() || it.lifetimeMillis() != 0 || it.outOfOrder() != null;
          default -> plan.operator(operator).kind() != Plan.Kind.BROADCAST;
        };
    return itself
        || plan.operator(operator).ports().stream()
            .anyMatch(it -> !it.sink() && goesByWatermark(plan, it.target(), read));
  }

  /** Whether an input's records reach a Flink function that has timers. */
  public boolean leadsToHostedTimers(Plan plan, String input) {
    return stages.stream()
        .filter(it -> it.state().isHosted())
        .filter(it -> plan.operators().stream().anyMatch(own -> own.name().equals(it.name())))
        .filter(
            it -> it.logic() instanceof Logic.Processed<?, ?, ?, ?> own && own.hasTimerFunction())
        .anyMatch(it -> sources(plan, it.name()).anyMatch(input::equals));
  }

  private boolean isUntimedSource(String name) {
    return stage(name).isUntimedSource();
  }

  /** The inputs whose records reach an operator, other than as a table. */
  private static Stream<String> sources(Plan plan, String operator) {
    return plan.isSource(operator)
        ? Stream.of(operator)
        : plan.feeding(operator).stream()
            .filter(it -> it.kind() != Plan.Kind.BROADCAST)
            .flatMap(it -> sources(plan, it.name()));
  }

  /** Gives some operators other names, before any task is made. */
  public void rename(Map<String, String> names) {
    stages.forEach(stage -> stage.rename(names));
  }

  public Class<?> definedBy() {
    return definedBy;
  }

  /** Null if it is Java code. */
  public @Nullable Scripted script() {
    return script;
  }

  public ParameterUse parameterUse() {
    return parameterUse;
  }

  /** Whether each of an output's records is an event of its own, even if it has a key. */
  public boolean onlyAppendsTo(String output) {
    Set<String> upserted = script == null ? null : script.upsertedOutputs();
    return upserted != null && !upserted.contains(output);
  }

  /**
   * Whether a script has an operator keep the rows that it updates in an output. Each is then kept
   * under its key, or under a part of that.
   */
  boolean keepsRowsOf(String operator, String output) {
    return script != null
        && script.parts().stream()
            .anyMatch(it ->
                it.output()
                    && it.name().equals(output)
                    && it.updatedBy().equals(List.of(operator)));
  }

  /** The plan version of its script, or 0 if it is Java code. */
  public int planVersion() {
    return script == null ? 0 : script.planVersion();
  }

  /** Java code gives a message a key without saying whether it replaces an earlier message. */
  public boolean saysWhatKeysMean() {
    return script != null;
  }

  /**
   * Whether an output's messages replace those of their keys. Only a script says, if not one of
   * 0.5.0.
   */
  public Optional<Boolean> upserts(String output) {
    return Optional.ofNullable(script)
        .map(Scripted::upsertedOutputs)
        .map(it -> it.contains(output));
  }

  /** False for a script of release 0.5.0, which may append to any output that has no rows. */
  public boolean saysWhereItAppends() {
    return script == null || script.upsertedOutputs() != null;
  }

  /** As {@link Scripted#shortestLifetimeMillis}. */
  public long shortestLifetimeMillis() {
    return script == null ? 0 : script.shortestLifetimeMillis();
  }

  /** The names of all its operators' fields of clock timers. */
  public List<String> clockTimers() {
    return stages().stream()
        .flatMap(it ->
            it.logic() instanceof Logic.Processed<?, ?, ?, ?> process
                ? process.fields().stream()
                : Stream.<StateField<?>>empty())
        .filter(field -> field instanceof StateField.OfTimers<?> it && it.onClock())
        .map(StateField::name)
        .toList();
  }

  /** As {@link Scripted#neededHeaders}. */
  public @Nullable String neededHeader(String input) {
    return script == null ? null : script.neededHeaders().get(input);
  }

  /** As {@link Scripted#neededColumns}. */
  public List<String> neededColumns(String input) {
    return script == null ? List.of() : script.neededColumns().getOrDefault(input, List.of());
  }

  /** As {@link Scripted#partitionedInputs}. */
  public boolean needsPartitions(String input) {
    return script != null && script.partitionedInputs().contains(input);
  }

  /** As {@link Scripted#textColumns}. */
  public List<String> textColumns(String input) {
    Map<String, List<String>> columns = script == null ? null : script.textColumns();
    return columns == null ? List.of() : columns.getOrDefault(input, List.of());
  }

  /** Those of them that earlier code did not ask for. A script of release 0.5.0 asked for none. */
  public List<String> textColumnsBeyond(Dataflow earlier, String input) {
    List<String> known = earlier.textColumns(input);
    return textColumns(input).stream().filter(it -> !known.contains(it)).toList();
  }

  /** As {@link Scripted#byteColumns}. */
  public List<String> byteColumns(String input) {
    return script == null ? List.of() : script.byteColumns().getOrDefault(input, List.of());
  }

  /** By the names of the outputs that were declared with {@code sendTo}. */
  public Map<String, DeclaredSender<?>> senders() {
    return senders;
  }

  /** Whether an operator's keys are the code's. Those of any other only stand for its tasks. */
  public boolean hasOwnKeys(String operator) {
    return stages.stream().anyMatch(it -> it.sendsByKeyTo(operator));
  }

  public boolean hasLookups() {
    return !lookupTypes.isEmpty();
  }

  /** By the lookups' names. */
  public Map<String, LookupOrigin> lookupOrigins() {
    return lookupOrigins;
  }

  /** The types of its lookups' questions and answers. */
  public List<Class<?>> lookupTypes() {
    return lookupTypes;
  }

  /** Each stage comes after the one that feeds it. */
  public List<Stage> stages() {
    return stages;
  }

  public Stage stage(String name) {
    return stages.stream()
        .filter(stage -> stage.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "this code has no operator called '%s', only %s"
                    .formatted(name, stages.stream().map(Stage::name).toList())));
  }

  /**
   * Describes the dataflow without its classes.
   *
   * @param partitions each source's files
   */
  public Plan plan(int parallelism, Map<String, List<Plan.Partition>> partitions) {
    var plan =
        new Plan(
            KEY_GROUPS,
            stages.stream()
                .map(s -> s.describe(parallelism, partitions.getOrDefault(s.name(), List.of())))
                .toList(),
            script == null ? null : PlanRule.toStore(script.planVersion()));
    if (parallelism < 1 || parallelism > plan.mostParallelism()) {
      throw new IllegalArgumentException(
          "parallelism must be from 1 to " + plan.mostParallelism() + ", not " + parallelism);
    }
    return plan;
  }

  /** The ports by which an operator's dead letters leave it. */
  public Set<Integer> deadLetterPorts(String operator) {
    return stage(operator).logic() instanceof Logic.Source<?> source && source.deadLetters() != null
        ? FusedStep.ports(source.deadLetters().steps())
        : Set.of();
  }

  /** See {@link Scripted#awaitedInputs}. */
  public @Nullable String inputAwaitedBy(String operator) {
    return script == null ? null : script.awaitedInputs().get(operator);
  }

  /** Whether it is a script's, and only orders or merges rows, so that it can start at any time. */
  public boolean onlyPassesRowsOn(String operator) {
    if (script == null || script.bases().isEmpty()) {
      return false;
    }
    Scripted.Basis basis = script.bases().get(operator);
    return basis == null || basis.byKey();
  }

  /** See {@link Scripted#settledAtBarriers}. */
  public @Nullable String failureIfUnsettled(String operator) {
    return script == null ? null : script.settledAtBarriers().get(operator);
  }

  /** See {@link Scripted#askOnlyWhetherLate}. */
  public boolean asksOnlyWhetherLate(String operator) {
    return askOnlyWhetherLate.contains(operator);
  }
}
