package dev.reprise.cli.backups;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;

/** Counts each last digit's numbers, and so gives back each of 0, 1, 2... if its state is right. */
public final class Numbering implements PipelineDefinition {
  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("in", Long.class)
        .untimed()
        .keyBy(Long.class, it -> it % 10)
        .process(
            "count",
            Long.class,
            Long.class,
            (number, state, out) -> out.emit(10 * state.set(state.orElse(-1L) + 1) + number % 10))
        .writeTo("out");
  }
}
