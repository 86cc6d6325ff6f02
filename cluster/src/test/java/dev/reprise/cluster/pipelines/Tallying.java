package dev.reprise.cluster.pipelines;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.cluster.pipelines.Counting.Count;
import dev.reprise.cluster.pipelines.Counting.Word;
import java.time.Duration;

/**
 * Counts words in one window. The parameter {@code more} adds a second input to it, and {@code
 * prefix} changes its keys.
 */
public final class Tallying implements PipelineDefinition {
  @Override
  public void define(Pipeline pipeline) {
    Flow<Word> words = read(pipeline, "words");
    String more = pipeline.parameter("more", "");
    String prefix = pipeline.parameter("prefix", "");
    (more.isEmpty() ? words : words.union(read(pipeline, more)))
        .keyBy(it -> prefix + it.word())
        .window(Windows.tumbling(Duration.ofSeconds(1)))
        .aggregate("tally", Count.class, Aggregate.count(), (word, _, n) -> new Count(word, n))
        .writeTo("counts");
  }

  private static Flow<Word> read(Pipeline pipeline, String name) {
    return pipeline.read(name, Word.class).eventTime(_ -> 0, Duration.ZERO);
  }
}
