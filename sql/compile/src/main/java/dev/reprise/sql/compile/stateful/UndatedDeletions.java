package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexCall;
import org.jspecify.annotations.Nullable;

/**
 * A versioned table whose event time is in its rows, so that a deletion has its old row's time, or
 * none.
 */
record UndatedDeletions(Table table, PlanStep versions) {
  /** Null if the step has no such deletions. */
  static @Nullable UndatedDeletions in(PlanStep versions) {
    PlanStep.Scan scan = Calcs.scanBeneath(versions);
    if (scan == null || scan.table().changes() == Table.Changes.INSERTS) {
      return null;
    }
    Table table = scan.table();
    Table.Watermark watermark = table.watermark();
    return watermark == null
            || Rex.used(List.of(table.columns().get(watermark.column()))).stream()
                .anyMatch(table::isOfTheChange)
        ? null
        : new UndatedDeletions(table, versions);
  }

  /**
   * The versions with their filter as a last column, if they have one. The rows that it drops move
   * the watermark too, so they must count towards a deletion's time.
   */
  PlanStep unfiltered() {
    return versions instanceof PlanStep.Calc it && !it.condition().isAlwaysTrue()
        ? new PlanStep.Calc(
            it.origin(),
            it.input(),
            Rex.TRUE,
            PlanStep.concat(it.values(), List.of(it.condition())),
            PlanStep.concat(it.names(), List.of("kept")))
        : versions;
  }

  /** The rows without the column that {@link #unfiltered} adds. */
  RowClass row(RowFlow all, Translation t) {
    return t.source().record(all.row().fields().subList(0, versions.fields().size()), true);
  }

  /** Gives each deletion its partition's highest time. The join must have been named. */
  String dated(RowFlow all, int time, Translation t) {
    RowClass row = row(all, t);
    List<JavaValue> given = all.row().values("r");
    List<Object> values = new ArrayList<>(given.subList(0, row.fields().size()));
    values.set(time, "time");
    return "TemporalJoins.datingDeletions(%s.keyBy(Long.class, r -> %s), %s, r -> %s, %s, (r, time) -> %s ? %s : null)"
        .formatted(
            all,
            knowsPartitions() ? "CurrentPartition.id()" : "0L",
            t.orderingOperator(
                "deletions", "give each deletion a time", "each partition's highest time"),
            given.get(time),
            row.token(),
            given.size() > values.size() ? "Boolean.TRUE.equals(" + given.getLast() + ")" : "true",
            row.create(values, "r.weight()"));
  }

  /** A folder's files are read as one, and CURRENT_WATERMARK takes rows out of the input's task. */
  private boolean knowsPartitions() {
    for (PlanStep step = versions; step instanceof PlanStep.Calc it; step = it.input()) {
      if (PlanStep.concat(it.values(), List.of(it.condition())).stream()
          .flatMap(Rex::parts)
          .anyMatch(part ->
              part instanceof RexCall call
                  && call.getOperator().getName().equals("CURRENT_WATERMARK"))) {
        return false;
      }
    }
    return !table.options().get("connector", "").equalsIgnoreCase("filesystem");
  }
}
