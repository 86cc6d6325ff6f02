package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.Rex;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Finds subqueries whose values are cast as they are compared with the outer row's. Calcite's rules
 * group those values, or take the greatest, before the cast, which may merge or reorder them.
 */
final class UnlikeTypes {
  private UnlikeTypes() {}

  static boolean meetIn(RelNode plan) {
    return Rels.all(plan)
        .anyMatch(node ->
            Rels.subqueries(node).stream().anyMatch(it -> meetIn(it) || meetIn(it.rel))
                || (node instanceof LogicalFilter it
                    && RelOptUtil.conjunctions(it.getCondition()).stream()
                        .anyMatch(UnlikeTypes::meetInACorrelation)));
  }

  private static boolean meetIn(RexSubQuery subquery) {
    List<RexNode> columns = Rels.columns(subquery.rel);
    return Rex.range(0, subquery.operandCount()).stream()
        .anyMatch(i -> differ(subquery.getOperands().get(i).getType(), columns.get(i).getType()));
  }

  private static boolean meetInACorrelation(RexNode term) {
    return term instanceof RexCall call
        && call.isA(SqlKind.BINARY_COMPARISON)
        && RexUtil.containsCorrelation(call)
        && differ(call.getOperands().getFirst().getType(), call.getOperands().getLast().getType());
  }

  private static boolean differ(RelDataType a, RelDataType b) {
    return a.getSqlTypeName() != b.getSqlTypeName()
        && !(SqlTypeUtil.isExactNumeric(a) && SqlTypeUtil.isExactNumeric(b))
        && !(SqlTypeUtil.isApproximateNumeric(a) && SqlTypeUtil.isApproximateNumeric(b))
        && !(SqlTypeUtil.isString(a) && SqlTypeUtil.inSameFamily(a, b));
  }
}
