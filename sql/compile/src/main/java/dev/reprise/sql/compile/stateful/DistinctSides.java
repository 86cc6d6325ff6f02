package dev.reprise.sql.compile.stateful;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.UniqueKey;

/**
 * A DISTINCT gives each row once, and has no retraction with which to renew a join's copy of it. So
 * when state expires, it repeats its rows to the join, which takes a repeat as a renewal. If the
 * side may have equal rows, or another step reads them too, the DISTINCT's input renews them, as a
 * flow of its own.
 */
record DistinctSides(Translation t, PlanStep.Join join) {
  RowFlow translate(boolean isLeft) {
    PlanStep side = isLeft ? join.left() : join.right();
    return comesWithRepeats(isLeft)
        ? t.upserts(side, requireNonNull(UniqueKey.of(side)))
        : t.translate(side);
  }

  /**
   * Whether a row that the join already has only renews it. Even a DISTINCT that drops repeats
   * sends one if its own copy expires just before the join's.
   */
  boolean repeats(boolean isLeft) {
    PlanStep side = isLeft ? join.left() : join.right();
    return !t.settings().stateTtl().isZero()
        && UniqueKey.of(side) != null
        && DistinctRepeats.isDistinct(side);
  }

  private boolean comesWithRepeats(boolean isLeft) {
    return repeats(isLeft) && t.isReadOnce(beneathCalcs(isLeft ? join.left() : join.right()));
  }

  private static PlanStep beneathCalcs(PlanStep step) {
    return step instanceof PlanStep.Calc it ? beneathCalcs(it.input()) : step;
  }

  /** Whether either side has {@link #renewals}. */
  boolean hasRenewals() {
    return isRenewed(true) || isRenewed(false);
  }

  /** Rows of the side's own class, which only renew those that equal them. */
  RowFlow renewals(boolean isLeft, RowFlow side) {
    return isRenewed(isLeft)
        ? DistinctRepeats.of(t, isLeft ? join.left() : join.right(), side)
        : t.flow(side.row(), side + ".filter(r -> false)");
  }

  private boolean isRenewed(boolean isLeft) {
    return !t.settings().stateTtl().isZero()
        && !comesWithRepeats(isLeft)
        && DistinctRepeats.areIn(isLeft ? join.left() : join.right());
  }
}
