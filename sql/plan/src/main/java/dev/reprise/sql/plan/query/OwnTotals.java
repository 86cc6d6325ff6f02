package dev.reprise.sql.plan.query;

import static dev.reprise.sql.plan.steps.PlanStep.concat;
import static dev.reprise.sql.plan.types.SqlTypes.REX;

import dev.reprise.sql.plan.functions.EmptyAccumulatorValue;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.math.BigDecimal;
import java.util.List;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Has a user's aggregate of no rows give the value of its empty accumulator, in a subquery or a
 * join. Every later rewrite takes a missing COUNT for 0 and any other missing total for NULL, so a
 * COUNT beside the aggregate tells no rows from a result of NULL.
 */
final class OwnTotals {
  private OwnTotals() {}

  static RelNode counted(RelNode plan) {
    return counted(plan, false);
  }

  private static RelNode counted(RelNode plan, boolean joined) {
    if (Rels.all(plan).noneMatch(OwnTotals::areIn)) {
      return plan;
    }
    RelNode node =
        Rels.withInputs(plan, it -> counted(it, joined || plan instanceof BiRel))
            .accept(
                new RexShuttle() {
                  @Override
                  public RexNode visitSubQuery(RexSubQuery subquery) {
                    var visited = (RexSubQuery) super.visitSubQuery(subquery);
                    RelNode rows = counted(visited.rel, true);
                    // Calcite would join the outer rows in beneath a total that has just one
                    // projection, and the function would then have to retract them.
                    return visited.clone(
                        areIn(Rels.beneathCalcs(rows))
                            ? Rels.project(rows, Rels.columns(rows))
                            : rows);
                  }
                });
    if (joined && areIn(node)) {
      return withCount((LogicalAggregate) node);
    } else if (joined
        && node instanceof LogicalProject above
        && areIn(plan.getInput(0))
        && !Rels.hasSubquery(above)) {
      // EmptyTotals knows a total only beneath what merges into one step.
      var below = (LogicalProject) above.getInput();
      return above.copy(
          above.getTraitSet(),
          below.getInput(),
          above.getProjects().stream()
              .map(value -> Rex.replace(value, it -> below.getProjects().get(it.getIndex())))
              .toList(),
          above.getRowType());
    }
    return node;
  }

  private static boolean areIn(RelNode node) {
    return Rels.isTotals(node)
        && ((LogicalAggregate) node)
            .getAggCallList().stream().anyMatch(it -> it.getAggregation() instanceof UserAggregate);
  }

  /** A projection with the same columns as the totals. */
  private static RelNode withCount(LogicalAggregate totals) {
    List<AggregateCall> calls = totals.getAggCallList();
    AggregateCall count =
        AggregateCall.create(
            SqlParserPos.ZERO,
            SqlStdOperatorTable.COUNT,
            false,
            false,
            false,
            List.of(),
            List.of(),
            -1,
            null,
            RelCollations.EMPTY,
            SqlTypes.of(SqlTypeName.BIGINT),
            null);
    RelNode counted =
        totals.copy(
            totals.getTraitSet(),
            totals.getInput(),
            totals.getGroupSet(),
            totals.getGroupSets(),
            concat(calls, List.of(count)));
    List<RexNode> columns = Rels.columns(counted);
    RexNode none =
        REX.makeCall(
            SqlStdOperatorTable.EQUALS, columns.getLast(), REX.makeBigintLiteral(BigDecimal.ZERO));
    return Rels.project(
        counted,
        Rex.range(0, calls.size()).stream()
            .map(i -> orEmpty(calls.get(i), columns.get(i), none))
            .toList(),
        totals.getRowType().getFieldNames());
  }

  private static RexNode orEmpty(AggregateCall call, RexNode total, RexNode hasNoRows) {
    return call.getAggregation() instanceof UserAggregate own
        ? REX.makeCall(
            total.getType(),
            SqlStdOperatorTable.CASE,
            List.of(
                hasNoRows, REX.makeCall(new EmptyAccumulatorValue(own, total.getType())), total))
        : total;
  }
}
