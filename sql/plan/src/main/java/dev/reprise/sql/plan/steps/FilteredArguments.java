package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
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
    List<Integer> drawn = new ArrayList<>();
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
        List<RexNode> tests = new ArrayList<>();
        for (int filter : filters) {
          RexNode test = values.get(filter);
          if (Rex.varying(test).isPresent()) {
            test = new RexInputRef(calc.input().fields().size() + drawn.size(), test.getType());
            values.set(filter, test);
            drawn.add(filter);
          }
          tests.add(test);
        }
        values.set(
            column,
            SqlTypes.REX.makeCall(
                value.getType(), IF_COUNTED, PlanStep.concat(List.of(value), tests)));
      }
    }
    if (drawn.isEmpty()) {
      return new PlanStep.Calc(
          calc.origin(), calc.input(), calc.condition(), List.copyOf(values), calc.names());
    }
    // A filter that varies must be drawn once, and so in a step of its own.
    PlanStep first =
        new PlanStep.Calc(
            calc.origin(),
            calc.input(),
            calc.condition(),
            PlanStep.concat(
                Rex.columns(calc.input().fields()),
                drawn.stream().map(calc.values()::get).toList()),
            PlanStep.concat(
                Calcs.names(calc.input()), drawn.stream().map(calc.names()::get).toList()));
    return new PlanStep.Calc(calc.origin(), first, Rex.TRUE, List.copyOf(values), calc.names());
  }

  private static boolean mayFail(RexNode value) {
    return value instanceof RexCall call
        && !call.getOperator().equals(IF_COUNTED)
        && Rex.column(call) < 0;
  }
}
