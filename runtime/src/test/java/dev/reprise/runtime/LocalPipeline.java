package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.TableWaits;
import dev.reprise.fixtures.Await;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.runtime.planning.Planner;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Plays the leader to one worker, for a pipeline whose first input is called "in". */
final class LocalPipeline implements AutoCloseable {
  interface Interlude {
    void run() throws IOException;
  }

  final Store store;
  final List<Report.Recorded> recordings = new ArrayList<>();
  final Map<String, List<String>> committed = new HashMap<>();
  List<TaskSnapshot> snapshots = List.of();
  long late;
  boolean holds;

  /** It sets the {@link Linger}, since the test itself ends each epoch. */
  long epochMillis = Long.getLong("epochMillis", 1);

  String input;
  String output = "unused";
  Plan plan;
  final Map<String, String> otherInputs = new HashMap<>();
  Interlude oncePlanned = () -> {};
  Interlude onceInjected = () -> {};

  final Worker worker;
  private final Worker.Limits limits;
  private MovingCluster cluster;
  private final PipelineDefinition definition;
  private BlockingQueue<Report> reports;
  private Deployment deployment;
  private Set<String> capture;
  private Map<String, String> inputs;
  private long attempt;
  private long committedAttempt;
  private long epoch = 1;
  private boolean drained;

  LocalPipeline(PipelineDefinition definition, String input) {
    this(definition, input, new MemoryStore(), 64 << 20);
  }

  LocalPipeline(PipelineDefinition definition, String input, Store store, long recorderBytes) {
    this(definition, input, store, new Worker.Limits(256 << 20, recorderBytes, 64 << 20, 0));
  }

  LocalPipeline(PipelineDefinition definition, String input, Store store, Worker.Limits limits) {
    this.definition = definition;
    this.input = input;
    this.store = store;
    this.worker = new Worker(store, null, limits);
    this.limits = limits;
    if (MovingCluster.askedFor() != null) {
      moving(MovingCluster.askedFor());
    }
  }

  /** Has the attempts from now on run on three nodes, and move tasks at every barrier. */
  LocalPipeline moving(long seed) {
    cluster = cluster != null ? cluster : new MovingCluster(worker, store, limits, seed);
    return this;
  }

  /** The attempt, if it is {@link #moving}. */
  MovingTasks moves() {
    return (MovingTasks) deployment;
  }

  /** Starts an attempt from the last commit, ending the one before. */
  LocalPipeline start(int parallelism, String... captured) throws IOException {
    if (deployment != null) {
      deployment.close();
    }
    Map<String, String> outputs = new HashMap<>();
    Dataflow.of(definition, Map.of()).plan(1, Map.of()).operators().stream()
        .flatMap(operator -> operator.ports().stream())
        .filter(Plan.Port::sink)
        .forEach(port -> outputs.put(port.target(), output));
    inputs = new HashMap<>(otherInputs);
    inputs.put("in", input);
    plan = Planner.plan(() -> definition, Map.of(), inputs, outputs, parallelism);
    oncePlanned.run();
    var code = new StoredObject("none", 0, 0);
    var submission =
        new Submission("test", code, Map.of(), inputs, outputs, epochMillis, List.of(captured));
    Set<Integer> tasks = plan.tasks().stream().map(Plan.Task::id).collect(toSet());
    capture = Set.of(captured);
    reports = new LinkedBlockingQueue<>();
    drained = false;
    var assignment =
        new Assignment(
            submission, plan, ++attempt, epoch, snapshots, tasks, capture, null, committedAttempt);
    deployment =
        cluster == null
            ? worker.deploy(assignment, () -> definition, null, reports::add)
            : cluster.deploy(assignment, () -> () -> definition, reports::add);
    deployment.start();
    return this;
  }

  /** How the source is doing. */
  OperatorGauge gauge() {
    return deployment.gauges().getFirst();
  }

  List<OperatorGauge> gauges() {
    return deployment.gauges();
  }

  /** Forgets every commit, so that the next attempt runs epoch 1 again. */
  void rollBackToStart() {
    epoch = 1;
    committedAttempt = 0;
    snapshots = List.of();
    recordings.clear();
  }

  /** The open one. */
  long epoch() {
    return epoch;
  }

  void inject() {
    deployment.inject(
        new Barrier(
            epoch++,
            capture,
            holds,
            Standing.of(snapshots),
            InputProgress.of(plan, inputs, snapshots)));
  }

  /** Ends an epoch, and returns whether it was the last. */
  boolean commit() throws Exception {
    inject();
    onceInjected.run();
    snapshots = await(Report.Checkpointed.class).snapshots();
    committedAttempt = attempt;
    for (TaskSnapshot snapshot : snapshots) {
      late += snapshot.late();
      for (StagedPart part : snapshot.staged()) {
        var lines = new String(Checked.read(store, part.object()), UTF_8).lines().toList();
        if (lines.size() != part.lines()) {
          throw new AssertionError(part + " has " + lines.size() + " lines");
        }
        committed.computeIfAbsent(part.output(), _ -> new ArrayList<>()).addAll(lines);
      }
    }
    return snapshots.stream().allMatch(TaskSnapshot::drained);
  }

  /** Whether the attempt has come to the end of its input. */
  boolean isDrained() {
    return drained || reports.stream().anyMatch(Report.Drained.class::isInstance);
  }

  void announceCommit() {
    deployment.committedBefore(epoch);
  }

  /** Ends the attempt as a worker does when it is told to stop. */
  void stopAtTheCommit() {
    announceCommit();
    deployment.close();
  }

  LocalPipeline finish() throws Exception {
    if (!TableWaits.loaders(plan).isEmpty()) {
      until("the end", this::commit); // Only barriers tell the inputs that a table is loaded.
      return this;
    }
    await(Report.Drained.class);
    if (!commit()) {
      throw new AssertionError("the epoch after Drained was not the last");
    }
    return this;
  }

  /** Announces the commit, for which logs wait if the checkpoint was slow. */
  Report.Recorded recorded() throws InterruptedException {
    announceCommit();
    return recordings.isEmpty() ? await(Report.Recorded.class) : recordings.getLast();
  }

  /** Waits for the condition, and fails as soon as a task does. */
  <E extends Exception> void until(String what, Await.Condition<E> condition)
      throws E, InterruptedException {
    new Await(
            () -> reports.stream().filter(Report.Failed.class::isInstance).findFirst(),
            this::gauges)
        .until(what, condition);
  }

  <R extends Report> R await(Class<R> kind) throws InterruptedException {
    while (true) {
      Report report = reports.poll(5, TimeUnit.MINUTES);
      if (report instanceof Report.Recorded recorded) {
        recordings.add(recorded);
      }
      drained |= report instanceof Report.Drained;
      if (kind.isInstance(report)) {
        return kind.cast(report);
      }
      if (report == null || report instanceof Report.Failed) {
        throw new AssertionError("waited for " + kind.getSimpleName() + ", but got " + report);
      }
    }
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
    }
    worker.close();
  }
}
