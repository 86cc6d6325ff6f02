package dev.reprise.sql.plan.steps;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.rex.RexNode;

/**
 * Joins a GROUP BY with the window function beneath it, so that no row is copied for each window.
 */
public final class WindowGrouping {
  private WindowGrouping() {}

  /**
   * Returns a step with the same rows, which is the aggregate itself unless the two can be joined.
   */
  public static PlanStep of(PlanStep.Aggregate aggregate) {
    PlanStep.Calc calc =
        aggregate.input() instanceof PlanStep.Calc given
            ? given
            : new PlanStep.Calc(
                aggregate.origin(),
                aggregate.input(),
                Rex.TRUE,
                Rex.columns(aggregate.input().fields()),
                Calcs.names(aggregate.input()));
    if (!(calc.input() instanceof PlanStep.Window window)) {
      return aggregate;
    }
    List<RexNode> columns = Rex.columns(window.input().fields());
    int start = columns.size();
    Predicate<RexNode> usesWindow = node -> !Rex.used(List.of(node)).tailSet(start).isEmpty();
    List<Integer> keyColumns =
        aggregate.keys().stream().map(it -> Rex.column(calc.values().get(it))).toList();
    List<Integer> keys =
        aggregate.keys().stream().filter(it -> Rex.column(calc.values().get(it)) < start).toList();
    Set<Integer> others = new HashSet<>(keys);
    aggregate.calls().forEach(call -> others.addAll(Pruner.usedBy(call)));
    boolean keysArePartition =
        Set.copyOf(window.partition())
            .equals(Set.copyOf(keyColumns.stream().filter(it -> it < start).toList()));
    if (!keyColumns.containsAll(List.of(start, start + 1))
        || usesWindow.test(calc.condition())
        || others.stream().map(calc.values()::get).anyMatch(usesWindow)
        || (window.window().kind() == WindowSpec.Kind.SESSION && !keysArePartition)) {
      return aggregate;
    }
    PlanStep input =
        Calcs.of(
            calc.origin(),
            window.input(),
            calc.condition(),
            PlanStep.concat(
                calc.values().stream().map(it -> usesWindow.test(it) ? Rex.TRUE : it).toList(),
                List.of(columns.get(window.time()))),
            PlanStep.concat(calc.names(), List.of(Calcs.names(window).get(window.time()))));
    var joined =
        new PlanStep.WindowAggregate(
            new StepOrigin(window.origin().place(), aggregate.origin().owner()),
            input,
            window.window(),
            calc.values().size(),
            keys,
            aggregate.calls());
    List<Integer> order = new ArrayList<>();
    for (int i = 0; i < keyColumns.size(); i++) {
      order.add(
          keyColumns.get(i) < start
              ? keys.indexOf(aggregate.keys().get(i))
              : keys.size() + keyColumns.get(i) - start);
    }
    order.addAll(Rex.range(keys.size() + 3, joined.fields().size()));
    return Calcs.project(
        aggregate.origin(),
        joined,
        order.stream().map(Rex.columns(joined.fields())::get).toList(),
        Calcs.names(aggregate));
  }
}
