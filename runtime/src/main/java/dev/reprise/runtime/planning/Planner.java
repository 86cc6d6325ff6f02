package dev.reprise.runtime.planning;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.InputOrder;
import dev.reprise.connect.rolling.RollingOptions;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineChoice;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Checks a pipeline against what it is submitted with, and fixes its partitions. */
public final class Planner {
  private Planner() {}

  /** Finds an input's partitions. */
  @FunctionalInterface
  public interface Surveyor {
    List<Plan.Partition> partitions(String input, String url) throws IOException;
  }

  /** Plans a pipeline whose inputs can be opened here. */
  public static Plan plan(
      Supplier<PipelineDefinition> code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism)
      throws IOException {
    Dataflow.of(code.get(), parameters).checkAsNew();
    var connectors = new Connectors("", PipelineChoice.loaderOf(code.get()));
    return plan(
        code,
        parameters,
        inputs,
        outputs,
        parallelism,
        (name, url) ->
            partitions(connectors, name, url, InputOrder.awaitedAmong(inputs).contains(name)));
  }

  /**
   * Plans a pipeline. New code must have passed {@link Dataflow#checkAsNew} too.
   *
   * @throws IllegalArgumentException with what the user must change
   */
  public static Plan plan(
      Supplier<PipelineDefinition> code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism,
      Surveyor surveyor)
      throws IOException {
    Dataflow dataflow = Dataflow.of(code.get(), parameters);
    Set<String> reads = new TreeSet<>();
    Set<String> writes = new TreeSet<>();
    for (Plan.Operator operator : dataflow.plan(parallelism, Map.of()).operators()) {
      if (operator.kind() == Plan.Kind.SOURCE) {
        reads.add(operator.name());
      }
      operator.ports().stream().filter(Plan.Port::sink).forEach(port -> writes.add(port.target()));
    }
    checkBound("--in", reads, inputs.keySet());
    checkBound("--out", writes, outputs.keySet());
    InputOrder.check(inputs);
    outputs.forEach((output, url) -> checkPartitions(dataflow, output, url));
    Map<String, List<Plan.Partition>> partitions = new HashMap<>();
    for (var input : inputs.entrySet()) {
      partitions.put(input.getKey(), surveyor.partitions(input.getKey(), input.getValue()));
    }
    return dataflow.plan(parallelism, partitions);
  }

  private static void checkPartitions(Dataflow dataflow, String output, String url) {
    String columns = RollingOptions.partitionsIn(url);
    if (columns != null && dataflow.writesBareValues(output)) {
      throw new IllegalArgumentException(
          "output '%s' can't be partitioned by %s, since its format has no rows; give the values as headers with Format.envelope"
              .formatted(output, columns));
    }
  }

  private static void checkBound(String option, Set<String> needed, Set<String> given) {
    if (!needed.equals(given)) {
      throw new IllegalArgumentException(
          "the pipeline needs %s NAME=URL for each of %s, but was given %s"
              .formatted(option, needed, new TreeSet<>(given)));
    }
  }

  /** Plans an input. {@code awaited} says that another waits for its end. */
  public static List<Plan.Partition> partitions(
      Connectors connectors, String name, String url, boolean awaited) throws IOException {
    try (Source source = connectors.source(name, url)) {
      if (awaited) {
        InputOrder.checkAwaited(name, source);
      }
      return source.plan().stream()
          .map(partition ->
              new Plan.Partition(
                  partition.name(),
                  partition.end(),
                  partition.start().offset(),
                  SourceIntake.stored(partition.start().note())))
          .toList();
    }
  }
}
