package dev.reprise.sql.compile.stateful;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;

/**
 * A DISTINCT gives each row once, and has no retraction with which to renew a join's copy of it. So
 * when state expires, it repeats its rows to the join, which takes a repeat as a renewal.
 */
record DistinctSides(Translation t, PlanStep.Join join) {
  RowFlow translate(boolean isLeft) {
    PlanStep side = isLeft ? join.left() : join.right();
    return repeats(isLeft)
        ? t.upserts(side, requireNonNull(UniqueKey.of(side)))
        : t.translate(side);
  }

  boolean repeats(boolean isLeft) {
    PlanStep side = isLeft ? join.left() : join.right();
    return !t.settings().stateTtl().isZero() && UniqueKey.of(side) != null && isDistinct(side);
  }

  private static boolean isDistinct(PlanStep step) {
    return switch (step) {
      case PlanStep.Calc it ->
          it.values().stream().allMatch(value -> Rex.varying(value).isEmpty())
              && Rex.varying(it.condition()).isEmpty()
              && isDistinct(it.input());
      case PlanStep.Aggregate it -> it.calls().isEmpty() && appends(it.input());
      default -> false;
    };
  }

  private static boolean appends(PlanStep step) {
    return switch (step) {
          case PlanStep.Scan it -> it.table().changes() == Table.Changes.INSERTS;
          case PlanStep.Aggregate it -> it.calls().isEmpty();
          case PlanStep.Join it -> !it.type().isOuterJoin();
          case PlanStep.Calc _,
              PlanStep.Union _,
              PlanStep.Unnest _,
              PlanStep.Values _,
              PlanStep.Shared _ ->
              true;
          default -> false;
        }
        && step.inputs().stream().allMatch(DistinctSides::appends);
  }
}
