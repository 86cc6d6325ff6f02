package dev.reprise.sql.plan.steps;

import java.util.List;
import org.apache.calcite.rex.RexNode;

/** Says whether two copies of a step end with the same rows. */
public final class Repeatable {
  private Repeatable() {}

  /** False if the rows may depend on the clock, on chance, or on the order in which they arrive. */
  public static boolean is(PlanStep step) {
    boolean itself =
        switch (step) {
          case PlanStep.Scan _, PlanStep.Normalize _, PlanStep.Union _ -> true;
          case PlanStep.Window _, PlanStep.Shared _ -> true;
          case PlanStep.Values it -> it.rows().stream().allMatch(Repeatable::fixed);
          case PlanStep.Calc it -> fixed(it.values()) && fixed(List.of(it.condition()));
          case PlanStep.Unnest it -> fixed(List.of(it.collection()));
          case PlanStep.Join it -> fixed(List.of(it.condition()));
          case PlanStep.Aggregate it -> inAnyOrder(it.calls());
          case PlanStep.WindowAggregate it -> inAnyOrder(it.calls());
          case PlanStep.Rank _, PlanStep.Over _, PlanStep.TemporalJoin _ -> false;
        };
    return itself && step.inputs().stream().allMatch(Repeatable::is);
  }

  private static boolean fixed(List<RexNode> values) {
    return values.stream().allMatch(it -> Rex.varying(it).isEmpty());
  }

  /** Whether the totals are the same whichever row comes first. */
  public static boolean inAnyOrder(List<PlanStep.Call> calls) {
    return calls.stream()
        .allMatch(it -> it.function().matches("COUNT|SUM|\\$SUM0|AVG|MIN|MAX|SINGLE_VALUE"));
  }
}
