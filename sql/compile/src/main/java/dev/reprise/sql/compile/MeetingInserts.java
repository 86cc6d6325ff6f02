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
import java.util.stream.Stream;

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
    List<Table> keysOfA = sourcesOf(a.key(), a.query()).toList();
    List<Table> keysOfB = sourcesOf(b.key(), b.query()).toList();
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
        : overlap(keysOfA, ofB) || overlap(ofA, keysOfB);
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

  /** The tables that these columns may come from. */
  private static Stream<Table> sourcesOf(Collection<Integer> columns, PlanStep step) {
    if (columns.isEmpty()) {
      return Stream.empty();
    }
    return switch (step) {
      case PlanStep.Calc it ->
          sourcesOf(Rex.used(columns.stream().map(it.values()::get).toList()), it.input());
      case PlanStep.Union it -> it.inputs().stream().flatMap(input -> sourcesOf(columns, input));
      case PlanStep.Aggregate it when Collections.max(columns) < it.keys().size() ->
          sourcesOf(columns.stream().map(it.keys()::get).toList(), it.input());
      case PlanStep.Rank it when Collections.max(columns) < it.input().fields().size() ->
          sourcesOf(columns, it.input());
      case PlanStep.Join _, PlanStep.TemporalJoin _ -> {
        PlanStep left = step.inputs().getFirst();
        int width = left.fields().size();
        yield Stream.concat(
            sourcesOf(columns.stream().filter(it -> it < width).toList(), left),
            sourcesOf(
                columns.stream().filter(it -> it >= width).map(it -> it - width).toList(),
                step.inputs().getLast()));
      }
      default -> Rivals.tablesOf(step);
    };
  }
}
