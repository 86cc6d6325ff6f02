package dev.reprise.sql.compile;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the tables whose watermarks stay 1 ms further back, since temporal joins take versions from
 * them.
 *
 * <p>A join sees only the lower of its inputs' watermarks, and an input's own never reaches its
 * newest row. With the versions' held back, a row can be joined 1 ms early: all versions up to its
 * time have then come, though more rows of that time may follow.
 */
final class VersionTables {
  private final Set<Table> heldBack = new HashSet<>();

  void add(InsertPlan insert) {
    if (insert.settings().follows(PlanRule.NEWEST_ROW_IS_JOINED)) {
      add(insert.query());
    }
  }

  /** A window waits for the watermark anyway, and is cheaper on rows that come just on time. */
  private void add(PlanStep step) {
    if (step instanceof PlanStep.TemporalJoin join) {
      tablesOf(join.right()).forEach(heldBack::add);
    }
    if (!(step instanceof PlanStep.WindowAggregate)) {
      step.inputs().forEach(this::add);
    }
  }

  /** Whether that is so of every table beneath the step. */
  boolean holdsBack(PlanStep step) {
    return tablesOf(step).allMatch(heldBack::contains);
  }

  private static Stream<Table> tablesOf(PlanStep step) {
    return step instanceof PlanStep.Scan scan
        ? Stream.of(scan.table())
        : step.inputs().stream().flatMap(VersionTables::tablesOf);
  }
}
