package dev.reprise.sql.compile;

import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT whose columns such as CURRENT_TIMESTAMP are computed last, once its rows are upserts.
 * No retraction then needs the value that its row had.
 *
 * @param steady the INSERT with a constant for each such column, and then the columns that it uses
 * @param last what makes the table's rows of those, or null if nothing was put off
 */
record VaryingColumns(InsertPlan whole, InsertPlan steady, PlanStep.@Nullable Calc last) {
  /** {@code upserts} is whether the table keeps only the latest row of each primary key. */
  static VaryingColumns of(InsertPlan insert, boolean upserts) {
    if (!upserts
        || !(insert.query() instanceof PlanStep.Calc calc)
        || !CurrentWatermark.callsIn(calc).isEmpty()
        || (calc.input() instanceof PlanStep.Scan scan
            && scan.table().changes() == Table.Changes.INSERTS)) {
      return new VaryingColumns(insert, insert, null);
    }
    List<Integer> varying =
        Rex.range(0, calc.values().size()).stream()
            .filter(it -> !insert.key().contains(it))
            .filter(it -> Rex.varying(calc.values().get(it)).isPresent())
            .toList();
    if (varying.isEmpty()) {
      return new VaryingColumns(insert, insert, null);
    }
    List<Integer> used = List.copyOf(Rex.used(varying.stream().map(calc.values()::get).toList()));
    List<RexNode> early = new ArrayList<>(calc.values());
    List<String> names = new ArrayList<>(calc.names());
    varying.forEach(it -> early.set(it, Rex.TRUE));
    for (int column : used) {
      early.add(Rex.columns(calc.input().fields()).get(column));
      names.add(calc.input().fields().get(column).name());
    }
    var first = new PlanStep.Calc(calc.origin(), calc.input(), calc.condition(), early, names);
    int width = calc.values().size();
    List<RexNode> late = new ArrayList<>(Rex.columns(first.fields()).subList(0, width));
    for (int column : varying) {
      late.set(column, Rex.renumber(calc.values().get(column), it -> width + used.indexOf(it)));
    }
    return new VaryingColumns(
        insert,
        new InsertPlan(insert.place(), insert.target(), first, insert.settings()),
        new PlanStep.Calc(calc.origin(), first, Rex.TRUE, late, calc.names()));
  }
}
