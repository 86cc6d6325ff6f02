package dev.reprise.cluster.statics;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.File;
import java.util.function.Consumer;

/** Counts words. If it is given a folder, each record also makes that. */
public final class Noting implements PipelineDefinition, Consumer<String> {
  record Word(String word) {}

  @Override
  public void define(Pipeline pipeline) {
    String folder = pipeline.parameter("folder", "");
    pipeline
        .read("words", Word.class)
        .untimed()
        .keyBy(Word::word)
        .process(
            "count",
            Long.class,
            Long.class,
            (_, state, out) -> {
              if (!folder.isEmpty()) {
                accept(folder);
              }
              out.emit(state.set(state.orElse(0L) + 1));
            })
        .writeTo("counts");
  }

  @Override
  public void accept(String folder) {
    var _ = new File(folder).mkdir();
  }
}
