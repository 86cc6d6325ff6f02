package dev.reprise.cluster.ordered;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.time.Duration;

/** Says of each visit how many of the table's rows came before it, and counts visits by second. */
public final class Enriching implements PipelineDefinition {
  public record Visit(long key, long time, boolean table) {}

  public record Second(long start, long visits) {}

  @Override
  public void define(Pipeline pipeline) {
    var visits =
        pipeline
            .read("history", Visit.class)
            .eventTime(Visit::time, Duration.ZERO)
            .union(pipeline.read("live", Visit.class).eventTime(Visit::time, Duration.ZERO));
    visits
        .union(pipeline.read("table", Visit.class).untimed())
        .keyBy(Long.class, Visit::key)
        .process(
            "join",
            Long.class,
            Long.class,
            (visit, rows, out) -> {
              if (visit.table()) {
                rows.set(rows.orElse(0L) + 1);
              } else {
                out.emit(rows.orElse(0L));
              }
            })
        .writeTo("joined");
    visits
        .filter(it -> !it.table())
        .keyBy(Long.class, _ -> 0L)
        .window(Windows.tumbling(Duration.ofSeconds(1)))
        .aggregate(
            "count",
            Second.class,
            Aggregate.count(),
            (_, window, n) -> new Second(window.start(), n))
        .writeTo("seconds");
  }
}
