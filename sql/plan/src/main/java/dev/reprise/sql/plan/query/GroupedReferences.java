package dev.reprise.sql.plan.query;

import static dev.reprise.sql.plan.types.SqlTypes.REX;

import dev.reprise.sql.plan.steps.StepOrigin;
import java.util.Map;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;

/**
 * After a GROUP BY, a subquery's outer row is the group. Calcite numbers its columns anew, but not
 * within a further subquery, which would then read whatever the group has in the old column's
 * place.
 */
final class GroupedReferences extends RexShuttle {
  private final RelNode asker;
  private final Map<Integer, Integer> keys;
  private final StepOrigin origin;

  private GroupedReferences(RelNode asker, Map<Integer, Integer> keys, StepOrigin origin) {
    this.asker = asker;
    this.keys = keys;
    this.origin = origin;
  }

  /**
   * Corrects the nodes of one SELECT, which are those that have no origin yet.
   *
   * @param keys the place in the group of each column that is grouped by
   */
  static RelNode corrected(RelNode plan, Map<Integer, Integer> keys, StepOrigin origin) {
    if (OriginHints.read(plan) != null || plan.getInputs().size() != 1) {
      return plan;
    }
    RelNode node = Rels.withInputs(plan, it -> corrected(it, keys, origin));
    return givesGroups(node.getInput(0))
        ? node.accept(new GroupedReferences(node, keys, origin))
        : node;
  }

  private static boolean givesGroups(RelNode node) {
    return OriginHints.read(node) == null
        && (node instanceof LogicalAggregate
            || (node instanceof LogicalFilter && givesGroups(node.getInput(0))));
  }

  @Override
  public RexNode visitSubQuery(RexSubQuery subquery) {
    RelNode rows = throughout(subquery.rel);
    return super.visitSubQuery(rows.equals(subquery.rel) ? subquery : subquery.clone(rows));
  }

  private RelNode throughout(RelNode node) {
    return Rels.withInputs(node, this::throughout).accept(this);
  }

  @Override
  public RexNode visitFieldAccess(RexFieldAccess access) {
    RelDataType group = asker.getInput(0).getRowType();
    if (access.getReferenceExpr() instanceof RexCorrelVariable row
        && asker.getVariablesSet().contains(row.id)
        && !row.getType().equals(group)) {
      Integer key = keys.get(access.getField().getIndex());
      if (key == null) {
        throw Lowering.correlated(origin);
      }
      return REX.makeFieldAccess(REX.makeCorrel(group, row.id), key);
    }
    return super.visitFieldAccess(access);
  }
}
