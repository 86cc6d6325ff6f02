package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.runtime.planning.Planner;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Checked;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Location;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Prepares one upgrade or fork, and asks for it. All that it can refuse, it refuses first. */
final class Upgrader {
  private final ClusterClient client;
  private final Store store;
  private final String name;
  private final Upgrade change;
  private final History history;
  private final Version current;
  private final boolean forks;
  private @Nullable RepairFolder repair;

  /** What the user says of outputs' keys, or null if the repair's last values are not wanted. */
  private @Nullable Map<String, KeyMeaning> applied;

  private @Nullable AppliedRepair written;

  /** By output, the epoch in which an earlier upgrade gave it the repair's last values. */
  private final Map<String, Long> appliedIn = new HashMap<>();

  private @Nullable ForkClaim claim;
  private boolean inputsWhole;
  private TableChoice tableChoice = TableChoice.USUAL;
  private Set<String> carriedOn = Set.of();
  private Parallel.Step beginNewInputs = () -> {};
  private @Nullable Check ofOutcome;
  private Parallel.@Nullable Step onceChecked;
  private boolean onlyChecks;

  /** The outputs that the new code lacks, and that have a URL only for their waiting epochs. */
  private Set<String> removed = Set.of();

  private final String id = UUID.randomUUID().toString();

  /** The new version is called {@code name}, and so is a fork unless that is the history's own. */
  Upgrader(ClusterClient client, Store store, History history, String name, Upgrade change) {
    this.client = client;
    this.store = store;
    this.name = name;
    this.change = change;
    this.history = history;
    this.current = history.version();
    this.forks = !name.equals(current.submission().name());
  }

  interface Check {
    void refuse(History outcome) throws IOException;
  }

  /** Adds a check of the history as the upgrade would leave it. */
  Upgrader checking(Check check) {
    ofOutcome = check;
    return this;
  }

  Upgrader onlyFrom(Version seen) {
    if (!seen.request().equals(current.request())) {
      throw new IllegalArgumentException(
          name + " was upgraded by someone else meanwhile; look, and try again");
    }
    return this;
  }

  Upgrader withTables(TableChoice choice) {
    tableChoice = choice;
    return this;
  }

  /** Adds a step between the last check and the request. */
  Upgrader onceChecked(Parallel.Step step) {
    onceChecked = step;
    return this;
  }

  /** Carries on from the state in a repair's folder, unless the pipeline already has. */
  ClusterClient.Repaired runRepaired(Path folder, @Nullable Map<String, KeyMeaning> apply)
      throws IOException {
    if (change.fromEpoch() > 0 || change.jar() != null) {
      throw new IllegalArgumentException(
          "a repair has its own jar and its own epoch to carry on from; leave those out");
    }
    try (Store files = new DirectoryStore(folder)) {
      applied = apply;
      repair = RepairFolder.open(folder, files, history);
      PipelineStatus status = isDone(repair) ? client.status(name) : run(repair.jar());
      return new ClusterClient.Repaired(status, written);
    }
  }

  /** Whether an upgrade has already carried on from it, and written the last values if asked to. */
  private boolean isDone(RepairFolder folder) throws IOException {
    List<Epoch> own = folder.state().epochsIn(history);
    if (own.isEmpty() || applied == null) {
      return !own.isEmpty();
    }
    List<Epoch> wrote = own.stream().filter(it -> it.sizes().outputBytes() > 0).toList();
    boolean forgotten = wrote.stream().anyMatch(it -> it.commitChange() == 0);
    for (Epoch epoch : forgotten ? List.<Epoch>of() : wrote) {
      for (TaskSnapshot task : new Manifest(store, name).snapshots(epoch)) {
        task.staged().forEach(part -> appliedIn.put(part.output(), epoch.number()));
      }
    }
    Submission running = current.submission();
    try (PipelineCode loaded = PipelineCode.load(folder.jar())) {
      Dataflow code = Dataflow.of(loaded.get(), running.parameters());
      var outputs = outputs(running, current.plan(), code);
      var count = CorrectionSorter.sort(folder.path(), outputs, (_, _, _) -> {});
      written = new AppliedRepair(client, name, own.getLast().number(), appliedIn, outputs, count);
    }
    return forgotten || appliedIn.keySet().containsAll(written.count().keys().keySet());
  }

  private RepairedOutputs outputs(Submission submission, Plan plan, Dataflow code) {
    return new RepairedOutputs(
        client, store, history.pedigree(), submission, plan, code, requireNonNull(applied));
  }

  PipelineStatus fork(boolean inputsWhole) throws IOException {
    this.inputsWhole = inputsWhole;
    return run();
  }

  PipelineStatus run() throws IOException {
    if (change.jar() != null) {
      return run(change.jar());
    }
    Path jar = Files.createTempFile("reprise-", ".jar");
    try {
      return run(Files.write(jar, Checked.read(store, current.submission().code())));
    } finally {
      Files.delete(jar);
    }
  }

  private PipelineStatus run(Path jar) throws IOException {
    PipelineStatus status = request(jar);
    beginNewInputs.run();
    if (claim != null && !forks) { // The manifest now shows its places.
      claim.release(client, store);
    }
    return status;
  }

  private PipelineStatus request(Path jar) throws IOException {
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
    StartingPoint start = stored.withLifetimes(store);
    boolean rewinds = forks || change.fromEpoch() > 0;
    // The state is committed again under a plan that has its lifetimes, which replays then find.
    boolean restates =
        !start.equals(stored)
            && !rewinds
            && repair == null
            && !history.ended()
            && !history.drained();
    if (restates && !history.stopped() && !onlyChecks) {
      return runWhileStopped();
    }
    StartingPoint repaired = repair == null ? null : repair.start(history);
    ClusterClient.checkJar(jar);
    Urls.refuseCredentials(change.parameters());
    Map<String, String> parameters = new TreeMap<>(current.submission().parameters());
    parameters.putAll(repair == null ? Map.of() : repair.state().parameters());
    Map<String, String> ofRepair = Map.copyOf(parameters);
    change.unset().forEach(parameters::remove);
    parameters.putAll(change.parameters());
    Map<String, String> changed = new TreeMap<>(parameters);
    changed.entrySet().removeAll(current.submission().parameters().entrySet());
    Urls.refuseCredentials(changed);
    Dataflow dataflow;
    Job job;
    try (PipelineCode loaded = PipelineCode.load(jar)) {
      dataflow = Dataflow.of(loaded.get(), parameters);
      job = job(jar, parameters, dataflow.plan(1, Map.of()), start.version());
    }
    // A key that the same jar already runs with must not stand in the way of other changes.
    dataflow
        .parameterUse()
        .refuseMisspelt((change.jar() == null ? change.parameters() : parameters).keySet());
    if (onlyChecks) {
      checkCode(start, job);
    }
    OutputPlaces own = OutputPlaces.of(store, history);
    checkRepublishing(job, start, own);
    if (!change.republish()) {
      checkRedirects(job);
    }
    FolderCheck.checkPlaces(job, store);
    if (forks
        || !change.redirected().isEmpty()
        || !job.outputs().equals(current.submission().outputs())) {
      checkRestored(job);
    }
    List<Stamp> deleted =
        forks ? DeletedRelatives.check(client, store, history, job, change.republish()) : List.of();
    InputHandover.check(client, store, history, start, job);
    if (onlyChecks) {
      return client.status(name);
    }
    boolean sameJar = change.jar() == null && !forks && repair == null;
    StoredObject code = sameJar ? current.submission().code() : client.storeJar(job, "-" + id);
    // What an earlier release allowed must not bar the ways out of trouble that keep its code.
    boolean isNew =
        change.jar() != null
            || repair != null
            || !UpgradeCheck.meanTheSame(current.submission().parameters(), parameters);
    Plan plan;
    Submission submission;
    Request.Origin origin;
    LastValues lastValues = null;
    var tables = new TableRewind(client, store, history, start.epoch() - 1, tableChoice);
    try {
      plan =
          client
              .plan(
                  job,
                  job.parallelism(),
                  () -> code,
                  knownPartitions(job, start, code),
                  isNew,
                  removed)
              .withKeyGroupsOf((repaired != null ? repaired : start).version().plan());
      plan = withEarlierTenancies(plan, job);
      if (job.parallelism() > plan.mostParallelism()) {
        throw new IllegalArgumentException(
            "this state can be divided among at most %d tasks".formatted(plan.mostParallelism()));
      }
      submission =
          ClusterClient.submission(
                  job,
                  code,
                  ClusterClient.captured(job, plan),
                  redirected(job),
                  forks ? StoreIdentity.fresh() : current.submission().id(),
                  current.submission().family())
              .withFile(fileOf(job))
              .withAncestry(
                  forks
                      ? Ancestry.ofFork(store, history, change.republish(), deleted)
                      : current.submission().ancestry());
      // A repair from the first epoch has none of the old code's state, so that may be of any kind.
      boolean keepsOldState = repair == null || !repair.isFromTheStart();
      checkState(keepsOldState ? start : null, submission, plan);
      checkState(repaired, submission, plan);
      StartingPoint other = repaired != null ? repaired : rewinds || restates ? start : null;
      other = other == null ? null : other.readingAgain(store, history, job);
      if (isNew) {
        new ZoneSurvey(code, parameters)
            .check(client, plan, keepsOldState ? keptZones(start) : Map.of());
      }
      if (keepsOldState && !wasTriedByRepair()) {
        checkMeanings(start, jar, submission, plan);
      }

      if (repaired != null && !UpgradeCheck.meanTheSame(ofRepair, parameters)) {
        CapturedMeanings.checkRepaired(
            store, history, repaired, jar, ofRepair, parameters, plan, change.kept());
      }
      if (rewinds) {
        checkTables(tables, submission, plan, start, own);
      }
      if (ofOutcome != null) {
        ofOutcome.refuse(
            history.after(
                new Change(
                    history.change() + 1,
                    history.fence(),
                    0,
                    List.of(new Entry.Upgraded(id, submission, plan)))));
      }
      if (applied != null) {
        lastValues = requireNonNull(repair).lastValues(store, history.lastEpoch() + 1, plan);
        var outputs = outputs(submission, plan, dataflow);
        var count =
            lastValues.stage(
                outputs,
                appliedIn.keySet(),
                dataflow.saysWhereItAppends(),
                client.overview().level());
        written =
            new AppliedRepair(client, name, history.lastEpoch() + 1, appliedIn, outputs, count);
      }
      FolderCheck.claim(job, store, url -> forks || !own.surelyInclude(url));
      origin =
          other == null
              ? null
              : repair == null ? other.copy(store, name, id, job) : repair.copy(other, store, id);
      if (restates) {
        origin =
            new Request.Origin(
                requireNonNull(origin).name(),
                origin.plan(),
                origin.snapshots(),
                history.lastEpoch());
      }
      if (lastValues != null) {
        origin = lastValues.addedTo(requireNonNull(origin));
      }
    } catch (IOException | IllegalArgumentException e) {
      if (lastValues != null) {
        lastValues.discard();
      }
      if (!sameJar) {
        store.delete(code.name());
      }
      throw e;
    }
    beginNewInputs = InputBeginning.of(client, submission, plan, carriedOn);
    boolean asked = false;
    try {
      if (forks || (rewinds && !change.republish())) {
        claim =
            new ForkClaim(
                client,
                store,
                new ForkClaim.Take(
                    name,
                    own.pipeline(),
                    id,
                    List.copyOf(job.outputs().values()),
                    change.republish()));
        checkRepublishing(job, start, own);
      }
      if (!forks) {
        asked = true;
        if (onceChecked != null) {
          onceChecked.run();
        }
        var seen = Request.Seen.in(history, change.kept());
        var request = new Request.Upgrade(id, seen, submission, plan, dropped(start), origin);
        return !rewinds
            ? client.ask(request)
            : LeftPlaces.noting(
                store,
                history,
                request,
                () -> tables.isNeeded() ? stepBack(request, tables) : client.ask(request));
      }
      tables.run(history.lastEpoch(), Pedigree.FIRST_TIMELINE, 1);
      asked = true;

      return client.ask(
          new Request.Submit(id, submission, plan, origin, requireNonNull(claim).attemptsBefore()));
    } catch (IllegalArgumentException refused) {
      if (!sameJar) {
        store.delete(code.name());
      }
      if (claim != null) {
        claim.release(client, store);
      }
      // Any other refusal may be that of a late repeat, whose copies the pipeline now runs on.
      if (origin != null && (refused instanceof ClusterClient.Outdated || !asked)) {
        for (StoredObject copy : TaskSnapshot.runs(origin.snapshots())) {
          store.delete(copy.name());
        }
      }
      throw refused;
    }
  }

  /**
   * Makes the checks that change nothing, which are all but those of a node that opens the new
   * inputs and outputs.
   */
  void check() throws IOException {
    onlyChecks = true;
    run();
  }

  private void checkCode(StartingPoint start, Job job) throws IOException {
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
    checkState(start, submission, plan);
    checkMeanings(start, job.jar(), submission, plan);
  }

  private PipelineStatus runWhileStopped() throws IOException {
    new Upgrader(client, store, history, name, change).check();
    client.ask(new Request.Switch(name, true, history.switches()));
    // A step of the caller's own stops the pipeline, and the caller then decides when it goes on.
    if (onceChecked != null) {
      onceChecked.run();
    }
    try {
      var again = new Upgrader(client, store, client.history(name), name, change);
      again.ofOutcome = ofOutcome;
      again.run();
    } finally {
      if (onceChecked == null && !client.history(name).ended()) {
        client.resume(name);
      }
    }
    return client.status(name);
  }

  private void checkTables(
      TableRewind tables, Submission submission, Plan plan, StartingPoint start, OutputPlaces own)
      throws IOException {
    Predicate<String> shared =
        output -> own.mayInclude(requireNonNull(submission.outputs().get(output)));
    boolean waits = RestoreCheck.whyWaiting(client, store, history, _ -> false) != null;
    boolean atRest = waits || (history.ended() && history.published() == history.lastEpoch());
    boolean mayBeAhead =
        waits
            || !carriesOn(start)
            || history.pedigree().restores().stream()
                .anyMatch(it -> it.afterEpoch() == history.lastEpoch() && !it.lost().isEmpty());
    if (!forks && waits) {
      // Its restore takes back only what a lost history wrote, and nothing is published until then.
      if (start.epoch() <= history.lastEpoch()
          && (!tables.check(submission, plan, shared.and(_ -> change.republish())).isEmpty()
              || tables.isNeeded())) {
        throw new IllegalArgumentException(
            "%s has an output with a key, which can't be put back while it waits for a restore. Run `reprise restore %1$s` first, or add --tables keep to go on with rows that may be wrong"
                .formatted(name));
      }
      return;
    } else if (forks
        && !atRest
        && change.republish()
        && tableChoice.mode() == TableChoice.Mode.REWIND
        && submission.outputs().keySet().stream().anyMatch(shared)) {
      throw new IllegalArgumentException(
          "a place can't be put back while %s may write there; cancel that pipeline first"
              .formatted(own.pipeline()));
    }
    List<String> changedByAFork =
        !forks || !atRest
            ? List.of()
            : PlaceSurvey.ofConnectors(client::marks, store, history, submission.outputs()).stream()
                .filter(it ->
                    it.writers().stream()
                        .anyMatch(writer -> !Ancestry.leadsTo(writer, current.submission())))
                .map(it -> it.place().output())
                .toList();
    List<String> objections =
        tables.check(
            submission,
            plan,
            shared
                .and(_ -> change.republish() && mayBeAhead && (!forks || atRest))
                .or(changedByAFork::contains));
    if (!objections.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n  ", objections));
    }
  }

  /** Places are put back once the old version's last epoch is out, and before the new one runs. */
  private PipelineStatus stepBack(Request.Upgrade request, TableRewind tables) throws IOException {
    boolean ran = !history.stopped();
    if (ran) {
      client.ask(new Request.Switch(name, true, history.switches()));
    }
    try {
      client.ask(request);
    } catch (IllegalArgumentException refusal) {
      if (ran && !client.history(name).ended()) {
        client.resume(name);
      }
      throw refusal;
    }
    try {
      long copy = client.stop(name).epoch();
      tables.run(copy - 1, history.pedigree().timeline(), copy);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          "%s has gone back, but stays stopped, as %s. Mend that, repeat the command, and then run `reprise resume %1$s`"
              .formatted(name, e.getMessage()),
          e);
    }
    return ran ? client.resume(name) : client.status(name);
  }

  /** A place that the pipeline already writes holds its own records by now. */
  private Plan withEarlierTenancies(Plan plan, Job job) {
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

  /** The trials take up to a minute, for which the pipeline would be stopped. */
  private boolean wasTriedByRepair() {
    return repair != null
        && repair.state().tried()
        && change.parameters().isEmpty()
        && change.unset().isEmpty();
  }

  /** New places must not let a store that has lost history skip input, or repeat output. */
  private void checkRestored(Job job) throws IOException {
    String waiting = RestoreCheck.whyWaiting(client, store, history, Connectors::isFolder);
    if (waiting != null) {
      var check = new RestoreCheck(client, store, history);
      check.refuseMissingInputs(job.inputs());
      // A fork from an earlier epoch is the way on from a copy that lacks its last state.
      if (forks && change.fromEpoch() == 0) {
        throw new IllegalArgumentException(waiting);
      } else if (forks && !inputsWhole) {
        check.refuseFollowedInputs(job.inputs());
      }
    }
    boolean neverRanHere =
        waiting != null
            || history.pedigree().restores().stream()
                .anyMatch(it -> it.afterEpoch() == history.lastEpoch());
    if (forks && neverRanHere && StoreCopy.isSetApart(store)) {
      Map<String, String> given = new TreeMap<>(change.inputs());
      if (change.script() != null) { // It names every input, whether or not the operator has.
        given
            .entrySet()
            .removeAll(
                ScriptUrls.after(current.submission(), change.script(), true).inputs().entrySet());
      }
      new RestoreCheck(client, store, history).refuseSharedInputs(given.keySet());
    }
    for (Pedigree.Restore restore : history.pedigree().restores()) {
      for (String url : restore.unproven()) {
        if (forks
            && !change.republish()
            && job.outputs().values().stream()
                .map(OutputPlaces::locate)
                .anyMatch(OutputPlaces.locate(url)::mayBe)) {
          throw new IllegalArgumentException(
              "the store was restored from a backup, and a fork that it has lost may have written to %s. Give the output another place with --out NAME=URL, or allow repeats with --republish"
                  .formatted(url));
        }
      }
    }
  }

  private void checkState(@Nullable StartingPoint start, Submission submission, Plan plan) {
    String refusal =
        start == null || start.snapshots().isEmpty()
            ? null
            : UpgradeCheck.refusal(
                start.version(), start.snapshots(), submission, plan, dropped(start));
    if (start != null && refusal != null) {
      var replanning = new Replanning(current.submission(), change.script());
      Version was = start.version();
      // Otherwise the command's own URLs or parameters are to blame.
      boolean replanned =
          replanning.isOnlyCompiledAnew()
              && UpgradeCheck.refusal(
                      was, start.snapshots(), was.submission(), plan, dropped(start))
                  != null;
      throw new IllegalArgumentException(replanned ? replanning.ofOtherOperators() : refusal);
    }
  }

  /** Whether an upgrade that has yet to commit was allowed to start from this same state. */
  private boolean isGranted(StartingPoint start) {
    return repair == null && start.epoch() > history.lastEpoch();
  }

  private List<String> dropped(StartingPoint start) {
    Set<String> names = new TreeSet<>();
    if (isGranted(start)) {
      start.version().plan().operators().forEach(operator -> names.add(operator.name()));
      current.plan().operators().forEach(operator -> names.remove(operator.name()));
    }
    names.addAll(change.dropped());
    return List.copyOf(names);
  }

  private Map<String, String> keptZones(StartingPoint start) throws IOException {
    Submission ran = start.version().submission();
    Map<String, String> zones =
        new ZoneSurvey(ran.code(), ran.parameters()).ask(client, start.version().plan());
    dropped(start).forEach(zones::remove);
    return zones;
  }

  private void checkMeanings(StartingPoint start, Path jar, Submission submission, Plan plan)
      throws IOException {
    if (start.snapshots().isEmpty()
        || UpgradeCheck.isSameCode(start.version().submission(), submission)
        || (isGranted(start) && UpgradeCheck.isSameCode(current.submission(), submission))) {
      return;
    }
    try {
      CapturedMeanings.check(
          store, history, start, jar, submission.parameters(), plan, change.kept(), repair != null);
    } catch (IllegalArgumentException e) {
      var replanning = new Replanning(current.submission(), change.script());
      throw replanning.isOnlyCompiledAnew()
          ? new IllegalArgumentException(replanning.explain(String.valueOf(e.getMessage())), e)
          : e;
    }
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
    return new Job(
        name,
        jar,
        parameters,
        bind(inputs, operators, shapes.inputs(change.inputs())),
        bind(places, List.copyOf(outputs), shapes.outputs(change.outputs())),
        change.parallelism() != 0 ? change.parallelism() : current.width(),
        Objects.requireNonNullElse(change.epoch(), Duration.ofMillis(was.epochMillis())),
        change.capture().apply(captured),
        Objects.requireNonNullElse(change.retention(), was.retention()),
        Objects.requireNonNullElse(change.freshness(), freshnessOf(was)),
        change.script());
  }

  private @Nullable CodeFile fileOf(Job job) throws IOException {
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
  private Map<String, List<Plan.Partition>> knownPartitions(
      Job job, StartingPoint start, StoredObject code) throws IOException {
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
  private Map<String, Long> redirected(Job job) {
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

  private boolean carriesOn(StartingPoint start) {
    return forks ? history.ended() && start.epoch() > history.lastEpoch() : change.fromEpoch() == 0;
  }

  private void checkNotOvertaking(Job job, OutputPlaces own, List<PlaceSurvey> surveys)
      throws IOException {
    List<String> shared =
        job.outputs().entrySet().stream()
            .filter(output -> own.mayInclude(output.getValue(), surveys))
            .map(Map.Entry::getKey)
            .toList();
    String parent = own.pipeline();
    if (!shared.isEmpty()
        && history.published() < history.lastEpoch()
        && client.status(parent).published() < history.lastEpoch()) {
      throw new IllegalArgumentException(
          "%s has yet to publish all that it committed, and the fork's newer records would reach %s first. Wait until it has, as `reprise status %s` shows, or send that output elsewhere with `reprise upgrade %s --out NAME=URL --redirect NAME`"
              .formatted(parent, shared, parent, parent));
    }
  }

  private void checkRedirects(Job job) {
    redirected(job)
        .forEach((output, upTo) -> {
          if (!forks && (change.fromEpoch() > 0 || change.redirected().contains(output))) {
            UndoneRedirects.refuse(history, output, upTo, change.fromEpoch());
          }
        });
    for (PlaceSurvey.Place was : PlaceSurvey.placesAhead(history)) {
      String is = job.outputs().get(was.output());
      if (is != null
          && (change.redirected().contains(was.output())
              || (!forks && getsRedirectedEpochs(was)))) {
        new KafkaRedirect(was.output(), was.url(), is).refuseRepeats();
      }
    }
  }

  /** Epochs that have once been redirected follow their output through every later upgrade. */
  private boolean getsRedirectedEpochs(PlaceSurvey.Place place) {
    long upTo =
        Objects.requireNonNullElse(current.submission().redirected(), Map.<String, Long>of())
            .getOrDefault(place.output(), 0L);
    return history
        .epoch(history.published(place.output()) + 1)
        .filter(it ->
            history.version(it.attempt()).firstAttempt() <= upTo
                && history.placeOf(it, place.output()).equals(place.url()))
        .isPresent();
  }

  private void checkRepublishing(Job job, StartingPoint start, OutputPlaces own)
      throws IOException {
    boolean carriesOn = carriesOn(start);
    if (!forks && carriesOn) {
      if (!change.republish() && !job.outputs().equals(current.submission().outputs())) {
        new MoveCheck(name, job.inputs(), job.outputs(), change.redirected()).make(client, store);
      }
      return;
    }
    List<PlaceSurvey> surveys =
        PlaceSurvey.ofConnectors(client::marks, store, history, job.outputs());
    if (carriesOn) {
      checkNotOvertaking(job, own, surveys);
    }
    if (change.republish()) {
      return;
    }
    new RepeatCheck(
            name, own.pipeline(), start.epoch(), carriesOn, job.inputs(), job.outputs(), surveys)
        .make(client, store);
  }
}
