package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.types.SqlTypes;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * An aggregate with no GROUP BY gives no row until its input has one. A subquery such as NOT IN is
 * joined with such an aggregate, and needs its totals of nothing too.
 */
public final class EmptyTotals {
  private EmptyTotals() {}

  /** If the right side is such an aggregate, pads the join with its totals of nothing. */
  public static PlanStep keptIn(PlanStep.Join join) {
    PlanStep.Calc above =
        join.right() instanceof PlanStep.Calc it
            ? it
            : new PlanStep.Calc(
                join.origin(),
                join.right(),
                Rex.TRUE,
                Rex.columns(join.right().fields()),
                Calcs.names(join.right()));
    boolean alwaysPairs =
        join.type() == JoinRelType.LEFT
            && join.condition().isAlwaysTrue()
            && above.condition().isAlwaysTrue();
    if (!(above.input() instanceof PlanStep.Aggregate totals)
        || !totals.keys().isEmpty()
        || (join.type() != JoinRelType.INNER && !alwaysPairs)) {
      return join;
    }
    PlanStep padded =
        new PlanStep.Join(join.origin(), join.left(), totals, JoinRelType.LEFT, Rex.TRUE);
    List<RexNode> columns = Rex.columns(padded.fields());
    int split = join.left().fields().size();
    UnaryOperator<RexNode> ofTotals =
        node ->
            Rex.replace(
                node,
                ref ->
                    orEmpty(
                        columns.get(split + ref.getIndex()),
                        totals.calls().get(ref.getIndex()).function()));
    List<RexNode> values =
        PlanStep.concat(columns.subList(0, split), above.values().stream().map(ofTotals).toList());
    RexNode condition =
        Rex.and(
            List.of(
                ofTotals.apply(above.condition()),
                Rex.replace(join.condition(), ref -> values.get(ref.getIndex()))));
    boolean emptyNeverPairs =
        Strong.isNotTrue(condition, ImmutableBitSet.range(split, columns.size()));
    return emptyNeverPairs
        ? join
        : Calcs.of(join.origin(), padded, condition, values, Calcs.names(join));
  }

  /** A total that is NULL if there were no rows, as that function has it for none. */
  public static RexNode orEmpty(RexNode total, String function) {
    if (!function.equals("COUNT")) {
      return total;
    }
    RexBuilder rex = SqlTypes.REX;
    return rex.makeCall(
        SqlStdOperatorTable.CASE,
        rex.makeCall(SqlStdOperatorTable.IS_NULL, total),
        rex.makeBigintLiteral(BigDecimal.ZERO),
        total);
  }
}
