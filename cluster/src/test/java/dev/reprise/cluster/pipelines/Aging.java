package dev.reprise.cluster.pipelines;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.internal.Scripted;

/** Writes, for each word, how long it takes itself to have been stopped. */
public final class Aging implements PipelineDefinition {
  public record Word(String word) {}

  private static final StateField<TimerState<Boolean>> EXPIRY =
      StateField.clockTimers("expiry", Boolean.class);

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("words", Word.class)
        .untimed()
        .keyBy(Word::word)
        .keeping(EXPIRY)
        .process(
            "age",
            Boolean.class,
            String.class,
            (_, state, out) -> {
              state.get(EXPIRY).set(true, System.currentTimeMillis() + 86_400_000);
              out.emit(Long.toString(Scripted.stoppedMillis(state)));
            },
            (_, _, _) -> {})
        .writeTo("counts", Format.text());
  }
}
