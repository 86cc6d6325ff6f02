package dev.reprise.sql.compile;

import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.functions.TotalOrder;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.functions.UserFunction;
import dev.reprise.sql.plan.steps.FilteredArguments;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepText;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Tells which steps of one script give the same rows, and so can be run once. */
final class StepIdentities {
  private final IdentityHashMap<PlanStep, String> steps = new IdentityHashMap<>();
  private final IdentityHashMap<SqlOperator, Integer> functions = new IdentityHashMap<>();
  private final Map<Table, Integer> tables = new HashMap<>();

  /** Equal for steps that give the same rows, whatever their columns are called. */
  String of(PlanStep step) {
    String known = steps.get(step);
    if (known == null) {
      known =
          Meanings.digest(
              new StepText(it -> "$" + it).of(step)
                  + unsaid(step)
                  + step.fields().stream().map(it -> SqlTypes.text(it.type())).toList()
                  + step.inputs().stream().map(this::of).toList());
      steps.put(step, known);
    }
    return known;
  }

  /**
   * What a step's text leaves out. One name may stand for several tables, by hints, and for several
   * tables or functions that were declared in turn. 2.0 may be a DECIMAL or a DOUBLE.
   */
  private List<?> unsaid(PlanStep step) {
    return switch (step) {
      case PlanStep.Scan it ->
          List.of(tables.computeIfAbsent(it.table(), _ -> tables.size()), it.paths());
      case PlanStep.Values it -> it.rows().stream().map(this::ofValues).toList();
      case PlanStep.Calc it -> ofValues(PlanStep.concat(it.values(), List.of(it.condition())));
      case PlanStep.Unnest it -> ofValues(List.of(it.collection()));
      case PlanStep.Join it -> ofValues(List.of(it.condition()));
      case PlanStep.TemporalJoin it -> ofValues(List.of(it.condition()));
      case PlanStep.Aggregate it -> ofCalls(it.calls());
      case PlanStep.WindowAggregate it -> ofCalls(it.calls());
      case PlanStep.Over it -> ofCalls(it.calls());
      default -> List.of();
    };
  }

  /**
   * The classes of the user's functions that the steps so far have called, by name and then in
   * order.
   */
  List<String> functionClasses(Predicate<String> named) {
    return functions.keySet().stream()
        .filter(it -> named.test(it.getName()))
        .sorted(
            Comparator.comparing(SqlOperator::getName)
                .thenComparing(it -> functions.getOrDefault(it, 0)))
        .map(it ->
            (it instanceof UserFunction scalar ? scalar.type() : ((UserAggregate) it).type)
                .getName())
        .toList();
  }

  private List<String> ofCalls(List<PlanStep.Call> calls) {
    return calls.stream().map(it -> ofFunction(it.operator())).toList();
  }

  private List<String> ofValues(List<RexNode> values) {
    return values.stream()
        .flatMap(Rex::parts)
        .map(part ->
            switch (part) {
              case RexCall it when it.getOperator().equals(FilteredArguments.IF_COUNTED) ->
                  it.getOperands().stream()
                      .map(each -> Rex.text(each, i -> "$" + i))
                      .toList()
                      .toString();
              case RexCall it -> ofFunction(it.getOperator());
              case RexLiteral it -> String.valueOf(SqlTypeUtil.isApproximateNumeric(it.getType()));
              default -> "";
            })
        .filter(it -> !it.isEmpty())
        .toList();
  }

  private String ofFunction(SqlOperator function) {
    return function instanceof UserFunction || function instanceof UserAggregate
        ? "#" + functions.computeIfAbsent(function, _ -> functions.size())
        : function instanceof TotalOrder ? "total" : "";
  }
}
