package dev.reprise.sql.compile;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.tables.WrittenTables;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    if (insert.key().isEmpty() || group.stream().allMatch(it -> filtered(it.query()).isEmpty())) {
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

  /**
   * The INSERTs whose rows one operator must merge with this one's, among them itself, since an
   * update may take a row from one to another.
   */
  List<InsertPlan> mergedWith(InsertPlan insert) {
    if (!insert.settings().follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS) || insert.key().isEmpty()) {
      return List.of(insert);
    }
    List<InsertPlan> group =
        new MeetingInserts(inserts.stream().flatMap(it -> tablesOf(it.query())).toList())
            .around(
                insert,
                inserts.stream().filter(it -> it.target().equals(insert.target())).toList());
    return group.stream().anyMatch(LeavingRows::mayLeave) ? group : List.of(insert);
  }

  /** The code of the {@code HistoryStarts} of a folder of changes. */
  String historyStarts(Table folder) {
    if (inserts.stream()
        .noneMatch(it ->
            !it.key().isEmpty()
                && WrittenTables.isShared(it.target()) == null
                && filtered(it.query()).contains(folder))) {
      return "HistoryStarts.AT_ONCE";
    }
    return folder.options().duration("source.monitor-interval").isZero()
        ? "HistoryStarts.AT_THE_END"
        : "HistoryStarts.AFTER_A_WHILE";
  }

  /**
   * What to stop with if a key of these INSERTs' table is {@code Weighted.IN_DOUBT}, or null if
   * that is settled. The key's row must go if it is an earlier one of theirs, and stay if it is
   * another writer's. Only the user knows of the writers outside the script.
   */
  static @Nullable String question(List<InsertPlan> inserts) {
    String asked = null;
    for (InsertPlan insert : inserts) {
      if (WrittenTables.isShared(insert.target()) != null
          || !insert.settings().follows(PlanRule.OLD_ROWS_ARE_PASSED_ON)) {
        continue;
      }
      String question =
          "so nothing says whether a row that fails the filter had passed it before; give %s the option '%s' = 'false' to delete such a row's key, or 'true' to leave it, if something else writes these keys too, and no row moves between the writers"
              .formatted(insert.target().name(), WrittenTables.SHARED);
      for (Table input : filtered(insert.query())) {
        if (input.changes() != Table.Changes.UPSERTS) {
          asked =
              "an update of %s lacks its old row, which the script has not read or has not kept, %s"
                  .formatted(input.name(), question);
        } else if (!insert.settings().stateTtl().isZero()) {
          throw new SqlRefused(
              insert.place(), "the rows of %s expire, %s".formatted(input.name(), question));
        }
      }
    }
    return asked;
  }

  /** The code of the rows of INSERTs into one table, with no key left in doubt. */
  static String withoutDoubts(List<InsertPlan> inserts, String rows) {
    String question = question(inserts);
    if (question != null) {
      return "Doubts.asking(%s, %s)".formatted(rows, JavaSource.quote(question));
    }
    boolean own = Boolean.FALSE.equals(WrittenTables.isShared(inserts.getFirst().target()));
    return (own ? "Doubts.deleting(%s)" : "Doubts.sparing(%s)").formatted(rows);
  }

  /** Whether the script has another INSERT into its table. */
  boolean hasCompany(InsertPlan insert) {
    return intoItsTable(insert).size() > 1;
  }

  /** The change streams that the step copies through a filter on other columns than their key. */
  static List<Table> filtered(PlanStep step) {
    if (!UnseenNeeds.passesOn(step)) {
      return List.of();
    }
    boolean filters =
        step instanceof PlanStep.Calc it
            && !requireNonNullElse(UniqueKey.of(it.input()), Set.<Integer>of())
                .containsAll(Rex.used(List.of(it.condition())));
    return filters
        ? UnseenNeeds.streamsBeneath(step).flatMap(Rivals::tablesOf).toList()
        : step.inputs().stream().flatMap(it -> filtered(it).stream()).toList();
  }

  /** The INSERTs into its table that read a change stream which it copies, or just itself. */
  private List<InsertPlan> fromItsStream(InsertPlan insert) {
    List<Table> streams =
        UnseenNeeds.streamsBeneath(insert.query()).flatMap(Rivals::tablesOf).toList();
    return streams.isEmpty() || !insert.settings().follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS)
        ? List.of(insert)
        : intoItsTable(insert).stream()
            .filter(it -> tablesOf(it.query()).anyMatch(streams::contains))
            .toList();
  }

  private List<InsertPlan> intoItsTable(InsertPlan insert) {
    return inserts.stream()
        .filter(it -> WrittenTables.areOne(it.target(), insert.target()))
        .toList();
  }

  static Stream<Table> tablesOf(PlanStep step) {
    return step instanceof PlanStep.Scan it
        ? Stream.of(it.table())
        : step.inputs().stream().flatMap(Rivals::tablesOf);
  }
}
