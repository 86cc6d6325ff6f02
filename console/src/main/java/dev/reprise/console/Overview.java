package dev.reprise.console;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.replay.bundle.Plurals;
import java.util.Comparator;
import java.util.List;

/** The page of all pipelines, those in trouble first. */
record Overview(String counts, List<Row> rows) {
  record Row(
      String name,
      String state,
      String rate,
      String behind,
      long epoch,
      long listed,
      long gaps,
      String stored,
      List<String> troubles) {}

  static Overview of(List<PipelineStatus> pipelines, int nodes) {
    return new Overview(
        Plurals.of(pipelines.size(), "pipeline") + " on " + Plurals.of(nodes, "node"),
        pipelines.stream()
            .sorted(Comparator.comparing(it -> it.problem() == null))
            .map(Overview::row)
            .sorted(Comparator.comparing(row -> row.troubles.isEmpty()))
            .toList());
  }

  private static Row row(PipelineStatus status) {
    Long behind = status.behind() == null ? null : status.behind().byMillis();
    return new Row(
        status.name(),
        Troubles.state(status),
        status.operators().isEmpty() ? "" : QuantityText.rate(status.inputPerSecond()),
        behind == null ? "" : QuantityText.length(behind),
        status.epoch(),
        status.listed(),
        status.gaps(),
        Plurals.ofBytes(status.captureBytes()),
        Troubles.of(status).stream().map(QuantityText::shortened).toList());
  }
}
