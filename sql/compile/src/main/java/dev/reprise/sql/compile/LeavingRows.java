package dev.reprise.sql.compile;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.rel.core.JoinRelType;

/** Says whether an INSERT may delete a key for anything but the deletion of its input's row. */
final class LeavingRows {
  private LeavingRows() {}

  static boolean mayLeave(InsertPlan insert) {
    return mayLeave(insert.query()) || mayChange(new TreeSet<>(insert.key()), insert.query());
  }

  private static boolean mayLeave(PlanStep step) {
    boolean updated = step.inputs().stream().anyMatch(LeavingRows::mayUpdate);
    boolean own =
        switch (step) {
          case PlanStep.Calc it ->
              updated
                  && !requireNonNullElse(UniqueKey.of(it.input()), Set.<Integer>of())
                      .containsAll(Rex.used(List.of(it.condition())));
          case PlanStep.Join it -> updated || it.type() == JoinRelType.ANTI;
          case PlanStep.Rank it -> updated || it.last() > 1;
          case PlanStep.Normalize _, PlanStep.Union _, PlanStep.Shared _ -> false;
          default -> updated;
        };
    return own || step.inputs().stream().anyMatch(LeavingRows::mayLeave);
  }

  /** Whether an update may give a row other values in these columns. */
  private static boolean mayChange(Set<Integer> columns, PlanStep step) {
    if (step instanceof PlanStep.Calc it) {
      var values = columns.stream().map(it.values()::get).toList();
      return mayChange(Rex.used(values), it.input());
    } else if (step instanceof PlanStep.Union) {
      return step.inputs().stream().anyMatch(it -> mayChange(columns, it));
    }
    return mayUpdate(step)
        && !requireNonNullElse(UniqueKey.of(step), Set.<Integer>of()).containsAll(columns);
  }

  static boolean mayUpdate(PlanStep step) {
    boolean own =
        switch (step) {
          case PlanStep.Scan it -> it.table().changes() != Table.Changes.INSERTS;
          case PlanStep.Aggregate it -> !it.calls().isEmpty();
          case PlanStep.Join it -> it.type().isOuterJoin() || it.type() == JoinRelType.ANTI;
          case PlanStep.Rank _ -> true;
          default -> false;
        };
    return own || step.inputs().stream().anyMatch(LeavingRows::mayUpdate);
  }
}
