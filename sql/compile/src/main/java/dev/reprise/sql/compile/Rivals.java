package dev.reprise.sql.compile;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.List;
import java.util.stream.Stream;

/** Finds the INSERTs that may write each other's keys. */
record Rivals(List<InsertPlan> inserts, StepIdentities identities) {
  /** The options that say where a table is, whatever the script calls it. */
  private static final List<String> PLACE =
      List.of("url", "table-name", "topic", "path", "catalog-database", "catalog-table");

  /** Whether it has its table to itself, as has every INSERT that shares a filter with it. */
  boolean isAlone(InsertPlan insert) {
    List<String> own = calcsOf(insert.query()).toList();
    return inserts.stream()
        .filter(it -> calcsOf(it.query()).anyMatch(own::contains))
        .allMatch(one -> inserts.stream().filter(it -> samePlace(it, one)).count() == 1);
  }

  /** Whether an update may take a row from it to another INSERT into the same table. */
  boolean sharesItsRows(InsertPlan insert) {
    PlanStep.Scan scan = Calcs.scanBeneath(insert.query());
    return scan != null
        && insert.settings().follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS)
        && inserts.stream()
                .filter(it -> it.target().equals(insert.target()))
                .filter(it -> reads(it.query(), scan.table()))
                .count()
            > 1;
  }

  private static boolean reads(PlanStep step, Table table) {
    return step instanceof PlanStep.Scan it
        ? it.table().equals(table)
        : step.inputs().stream().anyMatch(input -> reads(input, table));
  }

  private Stream<String> calcsOf(PlanStep step) {
    return step instanceof PlanStep.Calc it
        ? Stream.concat(Stream.of(identities.of(it)), calcsOf(it.input()))
        : Stream.empty();
  }

  private static boolean samePlace(InsertPlan a, InsertPlan b) {
    return PLACE.stream()
        .allMatch(it -> a.target().options().get(it, "").equals(b.target().options().get(it, "")));
  }
}
