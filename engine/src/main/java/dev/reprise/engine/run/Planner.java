package dev.reprise.engine.run;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.source.InputUrl;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Checks a pipeline against what it is submitted with, and fixes its partitions. */
public final class Planner {
  private static final int MAX_PARTITIONS = 10_000;
  private static final Pattern HIDDEN = Pattern.compile("(^|/)[._]");

  private Planner() {}

  /**
   * Plans a pipeline. Each file under an input's folder is a partition, unless its name or its
   * folder's starts with {@code .} or {@code _}.
   *
   * @throws IllegalArgumentException with what the user must change
   */
  public static Plan plan(
      Supplier<PipelineDefinition> code,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism)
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
    Map<String, List<Plan.Partition>> partitions = new HashMap<>();
    for (var input : inputs.entrySet()) {
      partitions.put(input.getKey(), partitions(InputUrl.parse(input.getValue()).folder()));
    }
    return dataflow.plan(parallelism, partitions);
  }

  private static void checkBound(String option, Set<String> needed, Set<String> given) {
    if (!needed.equals(given)) {
      throw new IllegalArgumentException(
          "the pipeline needs %s NAME=URL for each of %s, but was given %s"
              .formatted(option, needed, new TreeSet<>(given)));
    }
  }

  private static List<Plan.Partition> partitions(String url) throws IOException {
    try (Store folder = Stores.open(url)) {
      List<Plan.Partition> files =
          folder.list("", "").stream()
              .filter(file -> !HIDDEN.matcher(file.name()).find())
              .map(file -> new Plan.Partition(file.name(), file.length()))
              .toList();
      if (files.isEmpty() || files.size() > MAX_PARTITIONS) {
        throw new IllegalArgumentException(
            "an input must be a folder of 1 to %d JSON Lines files, but %s has %d"
                .formatted(MAX_PARTITIONS, url, files.size()));
      }
      return files;
    }
  }
}
