package dev.reprise.faults.load;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;

/** Gives each item its number among those of its key. */
public final class Numbering implements PipelineDefinition {
  public record Item(long id, String key) {}

  public record Numbered(long id, long number) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("in", Item.class)
        .untimed()
        .keyBy(Item::key)
        .process(
            "number",
            Long.class,
            Numbered.class,
            (item, state, out) ->
                out.emit(new Numbered(item.id(), state.set(state.orElse(0L) + 1))))
        .writeTo("out");
  }
}
