package dev.reprise.sql.compile;

import static java.util.stream.Collectors.toSet;

import dev.reprise.sql.compile.tables.WrittenTables;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;

/**
 * Finds the INSERTs of one table between which a row can move, since they read the same input.
 * Others take turns, as a history and its live changes do, and there the later deletion must win.
 *
 * @param inputs all that the script reads
 */
record MeetingInserts(List<Table> inputs) {
  /** Those of {@code all} that this one meets, if only through others, with itself. */
  List<InsertPlan> around(InsertPlan insert, List<InsertPlan> all) {
    List<InsertPlan> group = new ArrayList<>(List.of(insert));
    for (int i = 0; i < group.size(); i++) {
      for (InsertPlan other : all) {
        if (!group.contains(other) && meet(group.get(i), other)) {
          group.add(other);
        }
      }
    }
    return all.stream().filter(group::contains).toList();
  }

  private boolean meet(InsertPlan a, InsertPlan b) {
    List<Table> keysOfA = sourcesOf(a.key(), a.query(), false).toList();
    List<Table> keysOfB = sourcesOf(b.key(), b.query(), false).toList();
    List<Table> ofA = Rivals.tablesOf(a.query()).toList();
    List<Table> ofB = Rivals.tablesOf(b.query()).toList();
    if (Collections.disjoint(names(keysOfA), names(ofB))
        && Collections.disjoint(names(keysOfB), names(ofA))
        && (follow(keysOfA, keysOfB) || follow(keysOfB, keysOfA))) {
      return false;
    }
    // An appended row never leaves, so a dump is not merged for sharing a dimension.
    return (LeavingRows.mayUpdate(a.query()) && LeavingRows.mayUpdate(b.query()))
        ? overlap(ofA, ofB)
        : overlap(keysOfA, ofB)
            || overlap(ofA, keysOfB)
            || mayTakeRows(a, b, keysOfB)
            || mayTakeRows(b, a, keysOfA);
  }

  /**
   * Whether one record may add a row to the first and take it from the other. A merge would undo
   * the deletions of a change stream that gives the other's keys, so those count for more.
   */
  private boolean mayTakeRows(InsertPlan taker, InsertPlan other, List<Table> othersKeys) {
    return othersKeys.stream().allMatch(it -> it.changes() == Table.Changes.INSERTS)
        && overlap(withItsKey(taker), takingRowsFrom(other.query()).toList());
  }

  /** The tables that give its key, or are joined by it. */
  private static List<Table> withItsKey(InsertPlan insert) {
    return sourcesOf(insert.key(), insert.query(), true).toList();
  }

  /** The tables whose records may take back a row that the step has given. */
  private static Stream<Table> takingRowsFrom(PlanStep step) {
    if (!LeavingRows.mayUpdate(step)) {
      return Stream.empty();
    }
    return switch (step) {
      case PlanStep.Calc _, PlanStep.Union _ ->
          step.inputs().stream().flatMap(MeetingInserts::takingRowsFrom);
      case PlanStep.Join it ->
          Stream.concat(
              it.type().generatesNullsOnLeft()
                  ? Rivals.tablesOf(it.left())
                  : takingRowsFrom(it.left()),
              it.type().generatesNullsOnRight()
                  ? Rivals.tablesOf(it.right())
                  : takingRowsFrom(it.right()));
      default -> Rivals.tablesOf(step);
    };
  }

  /** Whether one of the later tables waits for one of the earlier, if only through others. */
  private boolean follow(List<Table> later, List<Table> earlier) {
    List<String> awaited = new ArrayList<>();
    later.stream().flatMap(MeetingInserts::awaitedBy).forEach(awaited::add);
    for (int i = 0; i < awaited.size(); i++) {
      for (Table input : inputs) {
        if (input.name().equals(awaited.get(i))) {
          awaitedBy(input).filter(it -> !awaited.contains(it)).forEach(awaited::add);
        }
      }
    }
    return !Collections.disjoint(awaited, names(earlier));
  }

  private static Stream<String> awaitedBy(Table table) {
    return Stream.of("scan.after", "scan.continues")
        .flatMap(it -> Stream.of(table.options().get(it, "").split(",", -1)))
        .map(String::strip);
  }

  private static boolean overlap(List<Table> some, List<Table> others) {
    return some.stream().anyMatch(a -> others.stream().anyMatch(b -> WrittenTables.areOne(a, b)));
  }

  private static Set<String> names(List<Table> tables) {
    return tables.stream().map(Table::name).collect(toSet());
  }

  /** The tables that these columns may come from, or if {@code orEqual}, be equal to in a join. */
  private static Stream<Table> sourcesOf(
      Collection<Integer> columns, PlanStep step, boolean orEqual) {
    if (columns.isEmpty()) {
      return Stream.empty();
    }
    return switch (step) {
      case PlanStep.Calc it ->
          sourcesOf(Rex.used(columns.stream().map(it.values()::get).toList()), it.input(), orEqual);
      case PlanStep.Union it ->
          it.inputs().stream().flatMap(input -> sourcesOf(columns, input, orEqual));
      case PlanStep.Aggregate it when Collections.max(columns) < it.keys().size() ->
          sourcesOf(columns.stream().map(it.keys()::get).toList(), it.input(), orEqual);
      case PlanStep.Rank it when Collections.max(columns) < it.input().fields().size() ->
          sourcesOf(columns, it.input(), orEqual);
      case PlanStep.Join _, PlanStep.TemporalJoin _ -> {
        PlanStep left = step.inputs().getFirst();
        int width = left.fields().size();
        Collection<Integer> all =
            orEqual && step instanceof PlanStep.Join join ? withEquals(columns, join) : columns;
        yield Stream.concat(
            sourcesOf(all.stream().filter(it -> it < width).toList(), left, orEqual),
            sourcesOf(
                all.stream().filter(it -> it >= width).map(it -> it - width).toList(),
                step.inputs().getLast(),
                orEqual));
      }
      default -> Rivals.tablesOf(step);
    };
  }

  private static Set<Integer> withEquals(Collection<Integer> columns, PlanStep.Join join) {
    Set<Integer> all = new TreeSet<>(columns);
    for (RexNode part : RelOptUtil.conjunctions(join.condition())) {
      Set<Integer> compared = Rex.used(List.of(part));
      if ((part.isA(SqlKind.EQUALS) || part.isA(SqlKind.IS_NOT_DISTINCT_FROM))
          && !Collections.disjoint(compared, columns)) {
        all.addAll(compared);
      }
    }
    return all;
  }
}
