package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.UniqueKey;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates the steps that keep state into calls of the runtime's operators. */
public final class StatefulSteps {
  private StatefulSteps() {}

  /**
   * {@code upsertKey} is as for {@link Translation#upserts}, or null if every retraction is needed.
   */
  public static RowFlow translate(PlanStep step, @Nullable Set<Integer> upsertKey, Translation t) {
    boolean upserts = upsertKey != null && upsertKey.equals(UniqueKey.of(step));
    return switch (step) {
      case PlanStep.Aggregate it -> GroupTranslator.translate(it, upserts, t);
      case PlanStep.Window it ->
          new WindowTranslator(t, t.translate(it.input()), it.window(), it.time()).assign(it);
      case PlanStep.WindowAggregate it ->
          new WindowTranslator(t, t.translate(it.input()), it.window(), it.time()).aggregate(it);
      case PlanStep.Rank it ->
          new RankTranslator(t, it, t.translate(it.input()), upserts).translate();
      case PlanStep.Over it -> OverTranslator.translate(it, t);
      case PlanStep.Join it -> JoinTranslator.translate(it, t);
      case PlanStep.TemporalJoin it -> TemporalJoinTranslator.translate(it, t);
      default -> throw new IllegalArgumentException(step + " keeps no state");
    };
  }
}
