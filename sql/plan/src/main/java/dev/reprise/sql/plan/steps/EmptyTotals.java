package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.functions.EmptyAccumulatorValue;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.types.SqlTypes;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlOperator;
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
    PlanStep marked =
        totals.calls().stream().anyMatch(it -> needsMark(it.operator()))
            ? new PlanStep.Calc(
                join.origin(),
                totals,
                Rex.TRUE,
                PlanStep.concat(Rex.columns(totals.fields()), List.of(Rex.TRUE)),
                PlanStep.concat(Calcs.names(totals), List.of("$found")))
            : totals;
    PlanStep padded =
        new PlanStep.Join(join.origin(), join.left(), marked, JoinRelType.LEFT, Rex.TRUE);
    List<RexNode> columns = Rex.columns(padded.fields());
    int split = join.left().fields().size();
    UnaryOperator<RexNode> ofTotals =
        node ->
            Rex.replace(
                node,
                ref ->
                    orEmpty(
                        columns.get(split + ref.getIndex()),
                        columns.getLast(),
                        totals.calls().get(ref.getIndex()).operator()));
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

  /** Whether it takes a column that is never NULL to tell if the function had any rows. */
  public static boolean needsMark(SqlOperator function) {
    return function instanceof UserAggregate own && own.mayGiveNull() && own.hasValueForNoRows();
  }

  /**
   * A total that is NULL if there were no rows, as that function has it for none.
   *
   * @param mark is read only if the function {@linkplain #needsMark needs one}
   */
  public static RexNode orEmpty(RexNode total, RexNode mark, SqlOperator function) {
    RexBuilder rex = SqlTypes.REX;
    RexNode empty;
    if (function instanceof UserAggregate own && own.hasValueForNoRows()) {
      empty = rex.makeCall(new EmptyAccumulatorValue(own, total.getType()));
    } else if (function.getName().equals("COUNT")) {
      empty = rex.makeBigintLiteral(BigDecimal.ZERO);
    } else {
      return total;
    }
    return rex.makeCall(
        SqlStdOperatorTable.CASE,
        rex.makeCall(SqlStdOperatorTable.IS_NULL, needsMark(function) ? mark : total),
        empty,
        total);
  }
}
