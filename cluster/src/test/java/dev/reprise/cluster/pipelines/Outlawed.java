package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.cluster.pipelines.Counting.Word;
import java.time.Duration;

/** Earlier releases accepted this, and new code may not have it: expiry with no event time. */
public final class Outlawed implements PipelineDefinition {
  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("words", Word.class)
        .untimed()
        .keyBy(Word::word)
        .expireAfter(Duration.ofDays(1))
        .process("copy", Word.class, Word.class, (in, state, out) -> out.emit(state.set(in)))
        .writeTo("counts");
  }
}
