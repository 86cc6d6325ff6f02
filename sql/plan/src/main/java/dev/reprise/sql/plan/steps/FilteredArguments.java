package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;

/**
 * Has an aggregate's argument computed only for the rows that its FILTER lets in, so that an error
 * in any other stops nothing.
 */
public final class FilteredArguments {
  /**
   * Its first operand if any of the others is TRUE, and otherwise any value of the same type. To an
   * upgrade it means just that operand.
   */
  public static final SqlOperator IF_COUNTED = new SqlSpecialOperator("IF_COUNTED", SqlKind.OTHER);

  private FilteredArguments() {}

  /** The input of these calls. {@code others} are the columns that are needed of every row. */
  static PlanStep guarded(PlanStep input, List<PlanStep.Call> calls, List<Integer> others) {
    if (!(input instanceof PlanStep.Calc calc)) {
      return input;
    }
    List<RexNode> values = new ArrayList<>(calc.values());
    for (int column : Rex.range(0, values.size())) {
      List<Integer> filters =
          calls.stream()
              .filter(it -> Rex.used(it.arguments()).contains(column))
              .map(PlanStep.Call::filter)
              .distinct()
              .toList();
      RexNode value = values.get(column);
      if (!others.contains(column)
          && !filters.isEmpty()
          && !filters.contains(-1)
          && calls.stream().noneMatch(it -> it.filter() == column)
          && mayFail(value)) {
        List<RexNode> tests = filters.stream().map(calc.values()::get).toList();
        if (tests.stream().allMatch(it -> Rex.varying(it).isEmpty())) {
          values.set(
              column,
              SqlTypes.REX.makeCall(
                  value.getType(), IF_COUNTED, PlanStep.concat(List.of(value), tests)));
        }
      }
    }
    return new PlanStep.Calc(
        calc.origin(), calc.input(), calc.condition(), List.copyOf(values), calc.names());
  }

  private static boolean mayFail(RexNode value) {
    return value instanceof RexCall call
        && !call.getOperator().equals(IF_COUNTED)
        && Rex.column(call) < 0;
  }
}
