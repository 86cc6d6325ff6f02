package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.Step;
import dev.reprise.sql.plan.steps.StepText;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the translation of a step that keeps state. */
public final class StatefulSteps {
  private StatefulSteps() {}

  /**
   * {@code upsertKey} is as for {@link Translation#upserts}, or null if every retraction is needed.
   */
  public static RowFlow translate(
      Step step, @Nullable Set<Integer> upsertKey, Translation translation) {
    throw SqlRefused.unsupported(step.origin().place(), StepText.named(step));
  }
}
