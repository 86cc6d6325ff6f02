package dev.reprise.cli.tolls;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;

/** Adds up each car's tolls. What a lorry pays is a parameter, which is easy to get wrong. */
public final class Tolls implements PipelineDefinition {
  public record Crossing(long id, String plate, boolean lorry) {}

  public record Bill(long id, long total) {}

  @Override
  public void define(Pipeline pipeline) {
    String region = pipeline.parameter("region", "");
    long lorry = Long.parseLong(pipeline.parameter("lorry"));
    String step = pipeline.parameter("step", "");
    var crossings = pipeline.read("crossings", Crossing.class).untimed();
    (step.isEmpty() ? crossings : crossings.operator(step))
        .keyBy(it -> region + it.plate())
        .process(
            "bill",
            Long.class,
            Bill.class,
            (it, state, out) ->
                out.emit(new Bill(it.id(), state.set(state.orElse(0L) + (it.lorry() ? lorry : 1)))))
        .writeTo("bills");
  }
}
