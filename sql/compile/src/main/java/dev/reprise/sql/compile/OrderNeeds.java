package dev.reprise.sql.compile;

import static java.util.stream.Collectors.toSet;

import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Repeatable;
import dev.reprise.sql.plan.steps.UniqueKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the steps of whose rows some later step or output needs each key's in order. */
final class OrderNeeds {
  private final StepIdentities identities;
  private final Map<String, Set<Set<Integer>>> needs = new HashMap<>();

  OrderNeeds(StepIdentities identities) {
    this.identities = identities;
  }

  void add(InsertPlan insert) {
    Table table = insert.target();
    List<String> columns = table.written().stream().map(it -> it.name().text()).toList();
    Set<Integer> key =
        Stream.concat(
                table.primaryKey().stream().map(it -> table.stored().get(it).name().text()),
                Stream.of(table.options().get("key.fields", "").split(";", -1)).map(String::strip))
            .filter(columns::contains)
            .map(columns::indexOf)
            .collect(toSet());
    add(insert.query(), key.isEmpty() ? List.of() : List.of(key));
  }

  /** For each such key, those of the step's columns that are known to be part of it. */
  Set<Set<Integer>> of(PlanStep step) {
    return needs.computeIfAbsent(identities.of(step), _ -> new HashSet<>());
  }

  private void add(PlanStep step, List<Set<Integer>> keys) {
    of(step).addAll(keys);
    switch (step) {
      case PlanStep.Calc it ->
          add(it.input(), beneath(keys, column -> UniqueKey.source(it.values().get(column))));
      case PlanStep.Union it -> it.inputs().forEach(input -> add(input, keys));
      case PlanStep.Aggregate it when it.calls().isEmpty() ->
          add(it.input(), beneath(keys, it.keys()::get));
      case PlanStep.Aggregate it -> add(it.input(), ofTotals(it.keys(), it.calls()));
      case PlanStep.WindowAggregate it -> add(it.input(), ofTotals(it.keys(), it.calls()));
      case PlanStep.Rank it -> add(it.input(), List.of(Set.copyOf(it.partition())));
      case PlanStep.Over it ->
          add(
              it.input(),
              PlanStep.concat(within(keys, 0, it.input()), List.of(Set.copyOf(it.partition()))));
      default -> {
        int first = 0;
        for (PlanStep input : step.inputs()) {
          add(input, within(keys, first, input));
          first += input.fields().size();
        }
      }
    }
  }

  private static List<Set<Integer>> ofTotals(List<Integer> key, List<PlanStep.Call> calls) {
    return Repeatable.inAnyOrder(calls) ? List.of() : List.of(Set.copyOf(key));
  }

  /** For a step that has an input's columns, from this one on. */
  private static List<Set<Integer>> within(List<Set<Integer>> keys, int first, PlanStep input) {
    int count = input.fields().size();
    return beneath(keys, column -> column - first < count ? column - first : -1);
  }

  private static List<Set<Integer>> beneath(
      List<Set<Integer>> keys, UnaryOperator<Integer> source) {
    return keys.stream()
        .map(key -> key.stream().map(source).filter(it -> it >= 0).collect(toSet()))
        .toList();
  }
}
