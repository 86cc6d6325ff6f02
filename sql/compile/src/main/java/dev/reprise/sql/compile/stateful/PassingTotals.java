package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.ExpressionCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.functions.UserFunction;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * The arithmetic that follows a GROUP BY of updating rows. It may fail for totals that a group has
 * only between a retraction and its insertion, so the operator tries it before it gives a result.
 *
 * @param steps those that take the operator's results, and have such arithmetic
 */
public record PassingTotals(List<PlanStep.Calc> steps) {
  private static final Set<SqlKind> MAY_FAIL =
      Set.of(SqlKind.PLUS, SqlKind.MINUS, SqlKind.TIMES, SqlKind.DIVIDE, SqlKind.MOD, SqlKind.CAST);

  /** Whether the step is such a one, and can be computed twice. */
  public static boolean follow(PlanStep.Calc step) {
    List<RexNode> all = PlanStep.concat(step.values(), List.of(step.condition()));
    return step.input() instanceof PlanStep.Aggregate totals
        && parts(all).anyMatch(it -> mayFail(it, totals.keys().size(), step))
        && all.stream().allMatch(it -> Rex.varying(it).isEmpty())
        && parts(all).noneMatch(it -> it.getOperator() instanceof UserFunction);
  }

  private static Stream<RexCall> parts(List<RexNode> expressions) {
    return expressions.stream()
        .flatMap(Rex::parts)
        .filter(RexCall.class::isInstance)
        .map(RexCall.class::cast);
  }

  /** A sum that is only cast, in every row, keeps to that type's range by itself. */
  private static boolean mayFail(RexCall call, int keys, PlanStep.Calc step) {
    return call.isA(MAY_FAIL)
        && SqlTypeUtil.isExactNumeric(call.getType())
        && !Rex.used(List.of(call)).tailSet(keys).isEmpty()
        && !(call.isA(SqlKind.CAST)
            && (RexUtil.isLosslessCast(call)
                || (step.condition().isAlwaysTrue()
                    && Rex.column(call.getOperands().getFirst()) >= 0)));
  }

  /** The code of a result that is null if the arithmetic fails for it. */
  String unlessFailing(String result, RowClass row, Translation t) {
    ExpressionCode code = t.expressions(row.values("r"));
    String tries =
        steps.stream()
            .map(it ->
                "%s ? new Object[] {%s} : null"
                    .formatted(
                        code.isTrue(it.condition()),
                        JavaSource.list(it.values().stream().map(code::value).toList())))
            .collect(Collectors.joining(", "));
    String method =
        t.source()
            .member(
                "next",
                "private Object #(%s r) { return new Object[] {%s}; }"
                    .formatted(row.name(), tries));
    return "GroupAggregate.<%s>unlessFailing(%s, this::%s)".formatted(row.name(), result, method);
  }

  String failure() {
    return "an expression over a group's totals overflows or divides by zero, in the query at %s; use a wider type, or NULLIF"
        .formatted(
            steps.stream()
                .map(it -> it.origin().place().toString())
                .distinct()
                .collect(Collectors.joining(" or ")));
  }
}
