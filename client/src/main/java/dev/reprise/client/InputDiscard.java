package dev.reprise.client;

import dev.reprise.connect.Connectors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Frees what a job's inputs hold on their servers, once nothing can carry on from it. */
public final class InputDiscard {
  private InputDiscard() {}

  /** Returns a line for each thing that is left. The job has ended, and its name is unique. */
  public static List<String> of(Job job) {
    var connectors = new Connectors(job.name());
    List<String> lines = new ArrayList<>();
    for (var input : job.inputs().entrySet()) {
      Optional<String> left = connectors.leftBehind(input.getKey(), input.getValue());
      try {
        if (left.isPresent() && !connectors.discard(input.getKey(), input.getValue())) {
          lines.add("input '%s': %s".formatted(input.getKey(), left.get()));
        }
      } catch (IOException e) {
        lines.add(
            "input '%s': %s, so %s".formatted(input.getKey(), e.getMessage(), left.orElseThrow()));
      }
    }
    return lines;
  }
}
