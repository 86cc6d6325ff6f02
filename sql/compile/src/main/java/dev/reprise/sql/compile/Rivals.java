package dev.reprise.sql.compile;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.tables.WrittenTables;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.List;
import java.util.Set;

/**
 * Knows who else writes an INSERT's table. That goes by where the table is, and never by what the
 * script calls it or by the steps that INSERTs have in common.
 */
record Rivals(List<InsertPlan> inserts) {
  /**
   * The INSERTs, in which those that divide a table have one declaration of it. Only the rows of
   * one output compete for a key.
   */
  List<InsertPlan> united() {
    return inserts.stream().map(this::united).toList();
  }

  private InsertPlan united(InsertPlan insert) {
    List<InsertPlan> group = fromItsStream(insert);
    if (insert.key().isEmpty() || group.stream().noneMatch(it -> filtersChanges(it.query()))) {
      return insert;
    }
    Table first = group.getFirst().target();
    if (!WrittenTables.areDeclaredAlike(first, insert.target())) {
      throw new SqlRefused(
          insert.place(),
          "%s and %s are one table, so a row that an update takes from one INSERT's filter to another's could be lost; declare the table once"
              .formatted(first.name(), insert.target().name()));
    }
    return new InsertPlan(insert.place(), first, insert.query(), insert.settings());
  }

  /** Whether an update may take a row from it to another INSERT into the same table. */
  boolean sharesItsRows(InsertPlan insert) {
    return fromItsStream(insert).size() > 1;
  }

  /** Whether some INSERTs divide a table's rows between them. */
  boolean divide(Table changes) {
    return inserts.stream().anyMatch(it -> reads(it.query(), changes) && sharesItsRows(it));
  }

  /**
   * The code of an INSERT's upserts, with none of the weight {@code Weighted.IN_DOUBT}. Such a
   * key's row must go if it is an earlier one of this INSERT's, and stay if it is another writer's.
   * Only the user knows of the writers outside the script.
   */
  String withoutDoubts(InsertPlan insert, RowFlow upserts) {
    Boolean shared = WrittenTables.isShared(insert.target());
    if (Boolean.TRUE.equals(shared)
        || intoItsTable(insert).size() > 1
        || (shared == null && !insert.settings().follows(PlanRule.OLD_ROWS_ARE_PASSED_ON))) {
      return "UpsertFilter.sparingInDoubt(%s)".formatted(upserts);
    } else if (shared != null) {
      return "UpsertFilter.deletingInDoubt(%s, %s)".formatted(upserts, upserts.row().token());
    }
    Table input = requireNonNull(Calcs.scanBeneath(insert.query())).table();
    String question =
        "so nothing says whether a row that fails the filter had passed it before; give %s the option '%s' = 'false' to delete such a row's key, or 'true' to leave it, if another pipeline writes that table too"
            .formatted(insert.target().name(), WrittenTables.SHARED);
    if (input.changes() == Table.Changes.UPSERTS && !insert.settings().stateTtl().isZero()) {
      throw new SqlRefused(
          insert.place(), "the rows of %s expire, %s".formatted(input.name(), question));
    }
    return "UpsertFilter.stoppingInDoubt(%s, %s)"
        .formatted(
            upserts,
            JavaSource.quote(
                "an update of %s lacks its old row, which the script has not read or has not kept, %s"
                    .formatted(input.name(), question)));
  }

  /** Whether the step copies a change stream through a filter on other columns than its key. */
  static boolean filtersChanges(PlanStep step) {
    PlanStep.Scan scan = Calcs.scanBeneath(step);
    if (!(step instanceof PlanStep.Calc calc)
        || scan == null
        || scan.table().changes() == Table.Changes.INSERTS) {
      return false;
    }
    Set<Integer> key = requireNonNullElse(UniqueKey.of(calc.input()), Set.of());
    return !key.containsAll(Rex.used(List.of(calc.condition()))) || filtersChanges(calc.input());
  }

  /** The INSERTs into its table that read the table which it copies, among them itself. */
  private List<InsertPlan> fromItsStream(InsertPlan insert) {
    PlanStep.Scan scan = Calcs.scanBeneath(insert.query());
    return scan == null || !insert.settings().follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS)
        ? List.of(insert)
        : intoItsTable(insert).stream().filter(it -> reads(it.query(), scan.table())).toList();
  }

  private List<InsertPlan> intoItsTable(InsertPlan insert) {
    return inserts.stream()
        .filter(it -> WrittenTables.areOne(it.target(), insert.target()))
        .toList();
  }

  private static boolean reads(PlanStep step, Table table) {
    return step instanceof PlanStep.Scan it
        ? it.table().equals(table)
        : step.inputs().stream().anyMatch(input -> reads(input, table));
  }
}
