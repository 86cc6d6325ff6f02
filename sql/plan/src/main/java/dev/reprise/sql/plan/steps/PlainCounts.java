package dev.reprise.sql.plan.steps;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Has a COUNT of what is never NULL count rows, which needs no column and no number of its own. */
public final class PlainCounts {
  /** Functions that are known to give NULL only for NULL. */
  private static final Set<String> NEVER_NULL =
      Set.of("ABS", "CHAR_LENGTH", "COALESCE", "CONCAT", "LOWER", "MD5", "TRIM", "UPPER");

  private PlainCounts() {}

  /** The same results, from an aggregate that {@link WindowGrouping} has seen. */
  public static PlanStep of(PlanStep.Aggregate step) {
    List<PlanStep.Call> calls = new ArrayList<>();
    List<Integer> columns = new ArrayList<>(Rex.range(0, step.keys().size()));
    for (PlanStep.Call call : step.calls()) {
      int at = calls.size();
      if (call.function().equals("COUNT")
          && !call.distinct()
          && call.arguments().stream()
              .noneMatch(it -> it.getType().isNullable() || hidesNull(it, step.input()))) {
        at =
            Rex.range(0, at).stream()
                .filter(i -> countsRows(calls.get(i), call.filter()))
                .findFirst()
                .orElse(at);
        if (at == calls.size()) {
          calls.add(
              new PlanStep.Call(
                  call.place(),
                  call.operator(),
                  List.of(),
                  false,
                  call.ignoreNulls(),
                  call.filter(),
                  call.result()));
        }
      } else {
        calls.add(call);
      }
      columns.add(step.keys().size() + at);
    }
    PlanStep grouped =
        WindowGrouping.of(new PlanStep.Aggregate(step.origin(), step.input(), step.keys(), calls));
    return calls.size() == step.calls().size()
        ? grouped
        : Calcs.project(
            step.origin(),
            grouped,
            columns.stream().map(Rex.columns(grouped.fields())::get).toList(),
            Calcs.names(step));
  }

  private static boolean countsRows(PlanStep.Call call, int filter) {
    return call.function().equals("COUNT") && call.arguments().isEmpty() && call.filter() == filter;
  }

  /** Whether a value over a step's columns may come of a call that gives NULL against its type. */
  private static boolean hidesNull(RexNode value, PlanStep step) {
    return Rex.parts(value)
        .anyMatch(part ->
            switch (part) {
              case RexCall call ->
                  SqlTypeUtil.isDecimal(call.getType())
                      || (call.getOperator() instanceof SqlFunction
                          && !NEVER_NULL.contains(call.getOperator().getName()));
              case RexInputRef ref ->
                  step instanceof PlanStep.Calc calc
                      ? hidesNull(calc.values().get(ref.getIndex()), calc.input())
                      : anyHidesNull(step, ref);
              default -> false;
            });
  }

  /** Other steps pass their inputs' columns on, so any of the same type may be this one. */
  private static boolean anyHidesNull(PlanStep step, RexNode column) {
    return step.inputs().stream()
        .anyMatch(input ->
            Rex.columns(input.fields()).stream()
                .anyMatch(it -> it.getType().equals(column.getType()) && hidesNull(it, input)));
  }
}
