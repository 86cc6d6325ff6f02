package dev.reprise.console;

import dev.reprise.protocol.PipelineStatus;
import java.util.ArrayList;
import java.util.List;

/** What needs somebody's attention. */
final class Troubles {
  private Troubles() {}

  /** The state, unless the pipeline is running but not well. */
  static String state(PipelineStatus status) {
    if (status.state() != PipelineStatus.State.RUNNING) {
      return QuantityText.lowerCase(status.state());
    } else if (status.problem() != null) {
      return CrashAdvice.recurs(status) ? "crashing" : "troubled";
    }
    return status.behind() != null ? "behind" : "running";
  }

  static List<String> of(PipelineStatus status) {
    List<String> troubles = new ArrayList<>();
    if (status.problem() != null) {
      troubles.add(status.problem());
    }
    if (status.behind() != null) {
      troubles.add("behind " + QuantityText.behind(status.behind()));
    }
    troubles.addAll(Bottleneck.ratesOf(status));
    Bottleneck bottleneck = Bottleneck.of(status);
    if (bottleneck != null) {
      troubles.add(bottleneck.inWords());
    }
    if (!status.shed().isEmpty()) {
      troubles.add("not recording " + String.join(", ", status.shed()));
    }
    status.samples().stream()
        .filter(sample -> sample.divergence() != null)
        .forEach(it -> troubles.add(it.operator() + " does not replay: " + it.divergence()));
    return troubles;
  }
}
