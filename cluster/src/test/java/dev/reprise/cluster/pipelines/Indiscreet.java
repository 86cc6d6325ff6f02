package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** Earlier releases accepted this, and new code may not have it: an ignored field in an output. */
public final class Indiscreet implements PipelineDefinition {
  @Retention(RetentionPolicy.RUNTIME)
  public @interface JsonIgnore {}

  public record Said(String word) {}

  public record Told(@JsonIgnore String word) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("words", Said.class)
        .untimed()
        .map(Told.class, it -> new Told(it.word()))
        .writeTo("counts");
  }
}
