package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;

/** Keeps each customer's card, and quotes one that it refuses. */
public final class Cards implements PipelineDefinition {
  public record Change(long customer, String card) {}

  @Override
  public void define(Pipeline pipeline) {
    var _ = pipeline.parameter("account", "");
    pipeline
        .read("in", Change.class)
        .untimed()
        .keyBy(Long.class, Change::customer)
        .process(
            "cards",
            String.class,
            Long.class,
            (it, state, out) -> {
              if (it.customer() < 0) {
                throw new IllegalStateException(
                    "refused " + it.card(), new ArithmeticException("no such customer"));
              }
              state.set(it.card());
              out.emit(it.customer());
            })
        .writeTo("out");
  }
}
