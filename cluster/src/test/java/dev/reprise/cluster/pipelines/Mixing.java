package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.cluster.pipelines.Counting.Word;
import java.time.Duration;

/** Passes on the words of an input that has event time, and of one that has none. */
public final class Mixing implements PipelineDefinition {
  @Override
  public void define(Pipeline pipeline) {
    var timed = pipeline.read("words", Word.class).eventTime(_ -> 0, Duration.ZERO);
    timed
        .union(pipeline.read("untimed", Word.class).untimed())
        .keyBy(Word::word)
        .operator("merge")
        .writeTo("counts");
  }
}
