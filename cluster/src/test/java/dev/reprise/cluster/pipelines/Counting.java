package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;

/** Numbers each word's occurrences, so that a lost or repeated record shows in the output. */
public final class Counting implements PipelineDefinition {
  public record Word(String word) {}

  public record Count(String word, long n) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("words", Word.class)
        .untimed()
        .keyBy(Word::word)
        .process(
            "count",
            Count.class,
            Count.class,
            (in, state, out) -> {
              long before = state.orElse(new Count(in.word(), 0)).n();
              out.emit(state.set(new Count(in.word(), before + 1)));
            })
        .writeTo("counts");
  }
}
