package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.ForkPrerequisites;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.protocol.Request;
import dev.reprise.runtime.planning.Planner;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Location;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What one upgrade or fork would run, and from which state. Working that out changes nothing. */
final class UpgradePlan {
  final ClusterClient client;
  final Store store;
  final History history;
  final Version current;
  final Upgrade change;
  final @Nullable RepairFolder repair;
  final String id = UUID.randomUUID().toString();

  /** That of the new version, which is a fork unless the history has the same. */
  final String name;

  final boolean forks;

  /** Whether it runs on a copy of a state that the history has, as a fork or a step back does. */
  final boolean goesBack;

  /** Whether the state is committed again under a plan that has its lifetimes, for replays. */
  final boolean restates;

  final StartingPoint start;

  /** The repair's state, which stands in for that of {@link #start}. */
  final @Nullable StartingPoint repaired;

  /** The parameters before the command changes any. */
  final Map<String, String> inheritedParameters;

  final Dataflow dataflow;
  final Job job;

  /** The outputs that the new code lacks, and that have a URL only for their waiting epochs. */
  private Set<String> removed = Set.of();

  private Set<String> carriedOn = Set.of();

  /** The outputs of a fork for which the operator has accepted a loss of its parent's epochs. */
  private final Set<String> excused = new TreeSet<>();

  UpgradePlan(
      ClusterClient client,
      Store store,
      History history,
      String name,
      Upgrade change,
      @Nullable RepairFolder repair,
      Path jar)
      throws IOException {
    this.client = client;
    this.store = store;
    this.history = history;
    this.name = name;
    this.change = change;
    this.repair = repair;
    current = history.version();
    forks = !name.equals(current.submission().name());
    goesBack = forks || change.fromEpoch() > 0;
    if (forks && client.isTaken(name)) {
      throw new IllegalArgumentException("the name " + name + " is taken; choose another");
    }
    if (!forks && history.ended() && change.redirected().isEmpty()) {
      throw new IllegalArgumentException(
          name + " has ended; `reprise fork` starts another from its epochs");
    }
    StartingPoint stored =
        StartingPoint.of(
            store, history, change.fromEpoch() > 0 ? change.fromEpoch() : history.lastEpoch() + 1);
    start = stored.withLifetimes(store);
    restates =
        !start.equals(stored)
            && !goesBack
            && repair == null
            && !history.ended()
            && !history.drained();
    repaired = repair == null ? null : repair.start(history);
    ClusterClient.checkJar(jar);
    Urls.refuseCredentials(change.parameters());
    Map<String, String> parameters = new TreeMap<>(current.submission().parameters());
    parameters.putAll(repair == null ? Map.of() : repair.state().parameters());
    inheritedParameters = Map.copyOf(parameters);
    change.unset().forEach(parameters::remove);
    parameters.putAll(change.parameters());
    Map<String, String> changed = new TreeMap<>(parameters);
    changed.entrySet().removeAll(current.submission().parameters().entrySet());
    Urls.refuseCredentials(changed);
    try (PipelineCode loaded = PipelineCode.load(jar)) {
      dataflow = Dataflow.of(loaded.get(), parameters);
      job = job(jar, parameters, dataflow.plan(1, Map.of()), start.version());
    }
    // A key that the same jar already runs with must not stand in the way of other changes.
    dataflow
        .parameterUse()
        .refuseMisspelt((change.jar() == null ? change.parameters() : parameters).keySet());
  }

  /** Whether the new version runs the jar that the store already has for the pipeline. */
  boolean keepsJar() {
    return change.jar() == null && !forks && repair == null;
  }

  /** What an earlier release allowed must not bar the ways out of trouble that keep its code. */
  boolean hasNewCode() {
    return change.jar() != null
        || repair != null
        || !UpgradeCheck.meanTheSame(current.submission().parameters(), job.parameters());
  }

  /** Whether it follows all that the history will ever run, and so repeats nothing. */
  boolean carriesOn() {
    return forks ? history.ended() && start.epoch() > history.lastEpoch() : change.fromEpoch() == 0;
  }

  /** Whether an upgrade that has yet to commit was allowed to start from this same state. */
  boolean isGranted(StartingPoint start) {
    return repair == null && start.epoch() > history.lastEpoch();
  }

  /** The operators whose state may be lost. */
  List<String> dropped(StartingPoint start) {
    Set<String> names = new TreeSet<>();
    if (isGranted(start)) {
      start.version().plan().operators().forEach(operator -> names.add(operator.name()));
      current.plan().operators().forEach(operator -> names.remove(operator.name()));
    }
    names.addAll(change.dropped());
    return List.copyOf(names);
  }

  /**
   * The new version, for which a node opens its inputs and outputs. Its first attempt is not known.
   *
   * @param repeated the stamps of relatives whose output a fork may repeat
   */
  Version version(StoredObject code, List<Stamp> repeated) throws IOException {
    Plan plan =
        client
            .plan(job, job.parallelism(), () -> code, knownPartitions(code), hasNewCode(), removed)
            .withKeyGroupsOf((repaired != null ? repaired : start).version().plan());
    plan = withEarlierTenancies(plan);
    if (job.parallelism() > plan.mostParallelism()) {
      throw new IllegalArgumentException(
          "this state can be divided among at most %d tasks".formatted(plan.mostParallelism()));
    }
    Submission submission =
        ClusterClient.submission(
                job,
                code,
                ClusterClient.captured(job, plan),
                redirected(),
                forks ? StoreIdentity.fresh() : current.submission().id(),
                current.submission().family())
            .withFile(file())
            .withAncestry(
                forks
                    ? Ancestry.ofFork(store, history, change.republish(), repeated)
                    : current.submission().ancestry());
    return new Version(0, id, submission, plan);
  }

  /** The new version as far as its code shows it, with nothing stored and no node asked. */
  Version draftVersion() throws IOException {
    Map<String, String> written = new TreeMap<>(job.outputs());
    written.keySet().removeAll(removed);
    Plan plan;
    try (PipelineCode loaded = PipelineCode.load(job.jar())) {
      if (change.jar() != null) {
        Dataflow.of(loaded.get(), job.parameters()).checkAsNew();
      }
      plan =
          Planner.plan(
                  loaded,
                  job.parameters(),
                  job.inputs(),
                  written,
                  job.parallelism(),
                  (_, _) -> List.of())
              .withKeyGroupsOf(start.version().plan());
    }
    StoredObject code =
        change.jar() == null
            ? current.submission().code()
            : ClusterClient.describeJar(job, Files.readAllBytes(job.jar()), "-" + id);
    Submission submission =
        ClusterClient.submission(
            job, code, ClusterClient.captured(job, plan), Map.of(), null, null);
    return new Version(0, id, submission, plan);
  }

  /**
   * The state to commit before the new version runs, or null if it carries on from the last commit.
   * It throws if what has been read since could not be found again.
   */
  @Nullable StartingPoint stateToCopy() throws IOException {
    StartingPoint other = repaired != null ? repaired : goesBack || restates ? start : null;
    return other == null ? null : other.readingAgain(store, history, job);
  }

  /**
   * What the first epoch does beyond its snapshots.
   *
   * @param staged has the rewinds, and what those build on
   * @param origin has any last values of a repair
   */
  Amendment amendment(Amendment staged, Request.Origin origin) throws IOException {
    List<Amendment.Prerequisite> needed = new ArrayList<>(staged.prerequisites());
    var inherited = new ForkPrerequisites(store, history, start.epoch());
    for (var output : new TreeMap<>(job.outputs()).entrySet()) {
      if (forks && !staged.rewinds().containsKey(output.getKey())) {
        inherited
            .of(output.getKey(), output.getValue(), excused.contains(output.getKey()))
            .ifPresent(needed::add);
      }
    }
    List<String> written =
        origin.snapshots().stream()
            .flatMap(it -> it.staged().stream())
            .map(StagedPart::output)
            .distinct()
            .toList();
    return new Amendment(staged.rewinds(), needed, written, start.departedRecords(store, history));
  }

  /** What tells the new inputs of a {@link #version} where they begin, once it has been made. */
  Parallel.Step beginningOfInputs(Version next) throws IOException {
    return InputBeginning.of(client, next.submission(), next.plan(), carriedOn);
  }

  /** A place that the pipeline already writes holds its own records by now. */
  private Plan withEarlierTenancies(Plan plan) {
    return plan.withTenancies(output -> {
      Plan.Tenancy found = plan.tenancyOf(output);
      if (forks || found == Plan.Tenancy.SHARED_ROWS) {
        return found;
      }
      Location place = Location.of(requireNonNull(job.outputs().get(output)));
      for (var was : current.submission().outputs().entrySet()) {
        if (Location.of(was.getValue()).isSurely(place)) {
          return current.plan().tenancyOf(was.getKey());
        }
      }
      return found;
    });
  }

  private Job job(Path jar, Map<String, String> parameters, Plan shape, Version start) {
    Submission was = current.submission();
    List<String> operators = shape.operators().stream().map(Plan.Operator::name).toList();
    Set<String> outputs = new TreeSet<>();
    for (Plan.Operator operator : shape.operators()) {
      operator.ports().stream().filter(Plan.Port::sink).forEach(port -> outputs.add(port.target()));
    }
    removed = redirectedThoughNotIn(outputs);
    outputs.addAll(removed);
    Map<String, String> inputs = new TreeMap<>(start.submission().inputs());
    inputs.putAll(was.inputs());
    inputs.replaceAll((input, url) -> InputHandover.inherited(was.name(), input, url, forks));
    GivenUrls repaired = repair == null ? GivenUrls.NONE : repair.urls();
    inputs.putAll(repaired.inputs());
    Map<String, String> places = new TreeMap<>(was.outputs());
    places.putAll(repaired.outputs());
    List<String> captured =
        was.capture().size() == current.plan().operators().size()
            ? Job.EVERY_OPERATOR
            : was.capture().stream().filter(operators::contains).toList();
    CodeFile fix = repair == null ? null : repair.state().file();
    var shapes =
        TableShapes.of(
            fix != null ? fix : change.jar() == null ? was.file() : change.script(), was);
    Map<String, String> urls = bind(places, List.copyOf(outputs), shapes.outputs(change.outputs()));
    if (forks) {
      // A fork numbers its own epochs from 1, so the option would excuse the loss of those.
      for (var url : urls.entrySet()) {
        if (OutputUrl.parse(url.getValue()).excuses(1, was.outputs().get(url.getKey()))) {
          excused.add(url.getKey());
        }
        url.setValue(OutputUrl.withoutLostUntil(url.getValue()));
      }
    }
    return new Job(
        name,
        jar,
        parameters,
        bind(inputs, operators, shapes.inputs(change.inputs())),
        urls,
        change.parallelism() != 0 ? change.parallelism() : current.width(),
        Objects.requireNonNullElse(change.epoch(), Duration.ofMillis(was.epochMillis())),
        change.capture().apply(captured),
        Objects.requireNonNullElse(change.retention(), was.retention()),
        Objects.requireNonNullElse(change.freshness(), freshnessOf(was)),
        change.script());
  }

  private @Nullable CodeFile file() throws IOException {
    if (repair != null) {
      CodeFile given = repair.state().file();
      CodeFile fix = given != null ? given : job.file();
      // A second upgrade from one repair only adds its last values.
      return repair.state().epochsIn(history).isEmpty()
          ? fix.mending(current.submission(), job.parameters())
          : current.submission().file();
    }
    return change.jar() == null ? current.submission().file() : job.file();
  }

  private static Duration freshnessOf(Submission submission) {
    return submission.epochMillis() == Submission.BY_WORK
        ? Duration.ofMillis(submission.longestEpochMillis())
        : Job.DEFAULT_FRESHNESS;
  }

  private Set<String> redirectedThoughNotIn(Set<String> written) {
    Set<String> names = new TreeSet<>();
    Map<String, Long> earlier =
        Objects.requireNonNullElse(current.submission().redirected(), Map.of());
    for (Epoch epoch : forks ? List.<Epoch>of() : history.epochs()) {
      if (epoch.number() > history.published()) {
        Version own = history.version(epoch.attempt());
        for (String output : own.submission().outputs().keySet()) {
          if (!written.contains(output)
              && (change.redirected().contains(output)
                  || own.firstAttempt() <= earlier.getOrDefault(output, 0L))) {
            names.add(output);
          }
        }
      }
    }
    return names;
  }

  private static Map<String, String> bind(
      Map<String, String> old, List<String> stillUsed, Map<String, String> given) {
    Map<String, String> urls = new TreeMap<>(old);
    urls.keySet().retainAll(stillUsed);
    urls.putAll(given);
    return urls;
  }

  /** An input keeps the partitions, starts and ends that were fixed when it was first submitted. */
  private Map<String, List<Plan.Partition>> knownPartitions(StoredObject code) throws IOException {
    Map<String, List<Plan.Partition>> known = new HashMap<>();
    for (Version version : List.of(current, start.version())) {
      version
          .submission()
          .inputs()
          .forEach((input, url) -> {
            // The version of a restored epoch may name inputs that only the next one's plan has.
            if (job.inputs().containsKey(input)
                && version.plan().operators().stream().anyMatch(it -> it.name().equals(input))
                && UpgradeCheck.isSameInput(url, Objects.requireNonNull(job.inputs().get(input)))) {
              known.put(input, version.plan().operator(input).partitions());
            }
          });
    }
    for (var input : known.entrySet()) {
      String of = input.getKey();
      String is = Objects.requireNonNull(job.inputs().get(of));
      String was = current.submission().inputs().get(of);
      if (was == null || !UpgradeCheck.isSameInput(was, is)) {
        was = Objects.requireNonNull(start.version().submission().inputs().get(of));
      }
      Connectors.inputRules(is)
          .checkChange(
              of,
              was,
              is,
              input.getValue().stream().map(SourceIntake::forSource).toList(),
              url ->
                  EndpointSurvey.ofInput(name, code, of, url, false)
                      .ask(client)
                      .partitions()
                      .stream()
                      .map(SourceIntake::forSource)
                      .toList());
    }
    carriedOn = known.keySet();
    return known;
  }

  /** Earlier choices stand, since their epochs may still be unpublished. */
  Map<String, Long> redirected() {
    Map<String, Long> attempts = new TreeMap<>();
    if (!forks && current.submission().redirected() != null) {
      attempts.putAll(current.submission().redirected());
      attempts.keySet().retainAll(job.outputs().keySet());
    }
    for (String output : change.redirected()) {
      if (!job.outputs().containsKey(output)) {
        throw new IllegalArgumentException(
            "can't redirect '%s': the outputs are %s. If it was removed while its epochs wait, add --out %s=URL"
                .formatted(output, job.outputs().keySet(), output));
      }
      attempts.put(output, history.attempt());
    }
    return attempts;
  }
}
