package dev.reprise.junit;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Stage;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.engine.task.KeyedTask;
import dev.reprise.engine.task.TableWaits;
import dev.reprise.runtime.planning.StateMeaningCheck;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.UploadQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stands in for a cluster: holds every task of a pipeline, and draws which one moves next. */
final class Stepper implements AutoCloseable {
  final Map<String, String> parameters;
  final Random random;
  final TestOutside outside;

  /** That of the code which the tasks run. */
  ClassLoader loader = getClass().getClassLoader();

  final Store store = new MemoryStore();
  Plan plan;

  /** How many records and timers all tasks have handled. */
  long events;

  long lateRecords;

  private final Map<String, Integer> partitions;
  private final int parallelism;
  private Supplier<PipelineDefinition> code;
  private Dataflow dataflow;
  private final long seed;
  private final Map<String, TestInput> inputs = new TreeMap<>();
  private final Map<String, TestOutput> outputs = new TreeMap<>();
  private final List<SteppedTask> tasks = new ArrayList<>();
  private final StateEngine engine = new StateEngine(store, null, 1L << 30, 0);
  private final UploadQueue queue = new UploadQueue(store);
  private final UploadQueue.Session uploads = queue.open();
  private final AtomicLong names = new AtomicLong();
  private @Nullable AssertionError failure;

  Stepper(
      Supplier<PipelineDefinition> code,
      Map<String, String> parameters,
      Map<String, Integer> partitions,
      int parallelism,
      long seed,
      TestOutside outside) {
    this.outside = outside;
    this.code = code;
    this.parameters = parameters;
    this.seed = seed;
    this.random = new Random(seed * 0x9E3779B97F4A7C15L); // Close seeds start with close draws.
    this.partitions = partitions;
    this.parallelism = parallelism;
    this.plan = plan(define());
    deploy(plan, List.of());
    partitions.keySet().forEach(this::input);
  }

  private Plan plan(Dataflow dataflow) {
    dataflow.checkAsNew();
    Map<String, List<Plan.Partition>> files = new TreeMap<>();
    for (Stage stage : dataflow.stages()) {
      String name = stage.name();
      if (stage.logic() instanceof Logic.Source<?>) {
        files.put(
            name,
            IntStream.range(0, partitions.getOrDefault(name, 1))
                .mapToObj(p -> new Plan.Partition(name + "-" + p, 0))
                .toList());
      }
    }
    return dataflow.plan(parallelism, files);
  }

  /** Starts the plan's tasks from the snapshots that {@code written} took. */
  private void deploy(Plan written, List<TaskSnapshot> snapshots) {
    dataflow = define();
    for (Plan.Operator operator : plan.operators()) {
      String name = operator.name();
      if (dataflow.stage(name).logic() instanceof Logic.Source<?> source) {
        inputs
            .computeIfAbsent(name, _ -> new TestInput(name, source, operator.partitions().size()))
            .readBy(source);
      }
      operator.ports().stream()
          .filter(Plan.Port::sink)
          .forEach(port -> outputs.putIfAbsent(port.target(), new TestOutput()));
    }
    for (Plan.Task task : plan.tasks()) {
      tasks.add(
          task.operator().kind() == Plan.Kind.SOURCE
              ? new SteppedSource(this, task, snapshots)
              : new SteppedKeyed(this, task, written, snapshots));
    }
  }

  /** Replaces the code, once nothing is in flight. */
  void upgrade(Supplier<PipelineDefinition> next, List<String> dropped, List<String> kept) {
    Plan written = plan;
    Plan upgraded = plan(Dataflow.of(next.get(), parameters));
    List<TaskSnapshot> snapshots = tasks.stream().map(SteppedTask::snapshot).toList();
    String refusal =
        UpgradeCheck.refusal(written, snapshots, Map.of(), upgraded, Map.of(), dropped);
    if (refusal == null) {
      var was = new StateMeaningCheck.Code(code, parameters, written);
      var is = new StateMeaningCheck.Code(next, parameters, upgraded);
      try {
        refusal =
            new StateMeaningCheck(was, is, snapshots, this::samples, kept)
                .followingCopies()
                .refusalUnlessTried();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
    tasks.forEach(SteppedTask::close);
    tasks.clear();
    inputs.keySet().retainAll(upgraded.operators().stream().map(Plan.Operator::name).toList());
    code = next;
    plan = upgraded;
    deploy(written, snapshots);
  }

  private void samples(String operator, StateMeaningCheck.Trial trial) throws IOException {
    trial.take(
        tasks.stream()
            .filter(task -> task.self.operator().name().equals(operator))
            .map(SteppedTask::sample)
            .toList());
  }

  /** Steps tasks until none has anything to do. */
  void run() {
    if (failure != null) {
      throw new AssertionError("the pipeline has already failed", failure);
    }
    var waits = new TableWaits(dataflow, plan, it -> input(it).hasEnded(), _ -> List.of());
    Set<String> waiting = new TreeSet<>(inputs.keySet());
    // An input starts only once nothing is in flight, as it does after a barrier.
    while (waiting.removeIf(input -> waits.of(input).stream().allMatch(this::isDrained))) {
      runAllBut(waiting);
    }
    tasks.forEach(this::checkSettled);
  }

  private boolean isDrained(String operator) {
    return plan.tasks(operator).stream()
        .map(it -> tasks.get(it.id()))
        .allMatch(SteppedTask::isDrained);
  }

  private void runAllBut(Set<String> waiting) {
    for (var ready = ready(waiting); !ready.isEmpty(); ready = ready(waiting)) {
      SteppedTask task = ready.get(random.nextInt(ready.size()));
      try {
        task.step();
      } catch (EventFailed e) {
        failure =
            new AssertionError(
                "%s threw %s on %s (seed %d)".formatted(task.self, e.thrown(), e.event(), seed),
                e.thrown());
        throw failure;
      }
    }
  }

  private void checkSettled(SteppedTask stepped) {
    try {
      if (stepped.task() instanceof KeyedTask task) {
        task.checkSettled();
      }
    } catch (IllegalArgumentException e) {
      failure = new AssertionError("%s threw %s (seed %d)".formatted(stepped.self, e, seed), e);
      throw failure;
    }
  }

  private List<SteppedTask> ready(Set<String> waiting) {
    return tasks.stream()
        .filter(it -> it.ready() && !waiting.contains(it.self.operator().name()))
        .toList();
  }

  void endInputs() {
    inputs.values().forEach(TestInput::end);
  }

  Dataflow define() {
    Dataflow dataflow = Dataflow.of(code.get(), parameters);
    loader = dataflow.definedBy().getClassLoader();
    return dataflow;
  }

  KeyedState state(int keyGroups, int firstGroup, int lastGroup, List<Run> runs) {
    return engine.open(
        new StateSpec(
            keyGroups,
            firstGroup,
            lastGroup,
            runs,
            uploads,
            _ -> "state-" + names.getAndIncrement()));
  }

  SteppedKeyed consumer(Plan.Task task) {
    return (SteppedKeyed) tasks.get(task.id());
  }

  TestInput input(String name) {
    return named("input", inputs, name);
  }

  TestOutput output(String name) {
    return named("output", outputs, name);
  }

  private static <T> T named(String kind, Map<String, T> all, String name) {
    T found = all.get(name);
    if (found == null) {
      throw new IllegalArgumentException(
          "the pipeline has no %s called '%s', only %s".formatted(kind, name, all.keySet()));
    }
    return found;
  }

  @Override
  public void close() {
    tasks.forEach(SteppedTask::close);
    uploads.close();
    engine.close();
    queue.close();
  }
}
