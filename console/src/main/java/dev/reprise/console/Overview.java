package dev.reprise.console;

import dev.reprise.cluster.protocol.PipelineStatus;
import dev.reprise.replay.bundle.Counts;
import dev.reprise.runtime.Gauge;
import java.util.Comparator;
import java.util.List;

/** The page of all pipelines, those in trouble first. */
record Overview(String counts, List<Row> rows) {
  record Row(
      String name,
      String state,
      String rate,
      String lag,
      long epoch,
      long listed,
      long gaps,
      String stored,
      List<String> troubles) {}

  static Overview of(List<PipelineStatus> pipelines, int nodes, long nowMillis) {
    return new Overview(
        Counts.of(pipelines.size(), "pipeline") + " on " + Counts.of(nodes, "node"),
        pipelines.stream()
            .map(status -> row(status, nowMillis))
            .sorted(Comparator.comparing(row -> row.troubles.isEmpty()))
            .toList());
  }

  private static Row row(PipelineStatus status, long nowMillis) {
    List<Gauge> gauges = status.operators();
    long watermark = gauges.stream().mapToLong(Gauge::watermark).min().orElse(Long.MIN_VALUE);
    return new Row(
        status.name(),
        Words.lowerCase(status.state()),
        gauges.isEmpty()
            ? ""
            : Words.rate(gauges.stream().mapToDouble(Gauge::eventsPerSecond).sum()),
        Words.lag(watermark, nowMillis),
        status.epoch(),
        status.listed(),
        status.gaps(),
        Counts.ofBytes(status.captureBytes()),
        Troubles.of(status));
  }
}
