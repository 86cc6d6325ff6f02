package dev.reprise.cluster.pipelines;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import java.util.List;

/** As {@link Aging}, but as a script whose keys have alarms and no clock timers. */
public final class AgingByAlarms implements PipelineDefinition, Scripted {
  public record Word(String word) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("words", Word.class)
        .untimed()
        .keyBy(Word::word)
        .keeping(StateField.clockTimers("expiry", Boolean.class))
        .process(
            "age",
            Boolean.class,
            String.class,
            (_, state, out) -> {
              state.set(true);
              Scripted.setAlarm(state, System.currentTimeMillis() + 86_400_000);
              out.emit(Long.toString(Scripted.stoppedMillis(state)));
            },
            (_, _, _) -> {})
        .writeTo("counts", Format.text());
  }

  @Override
  public List<Part> parts() {
    return List.of();
  }
}
