package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.Rex;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSnapshot;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;

/** Small tools for Calcite's plans. */
final class Rels {
  private Rels() {}

  static int width(RelNode node) {
    return node.getRowType().getFieldCount();
  }

  static List<RexNode> columns(RelNode node) {
    return Rex.columns(Field.of(node.getRowType()));
  }

  static RelBuilder builder(RelNode node) {
    return RelBuilder.proto(QueryConverter.AS_WRITTEN).create(node.getCluster(), null);
  }

  static RelNode project(RelNode input, List<RexNode> values) {
    return project(input, values, List.of());
  }

  static RelNode project(RelNode input, List<RexNode> values, List<String> names) {
    return builder(input).push(input).project(values, names, true).build();
  }

  static RelNode join(RelNode left, JoinRelType type, RelNode right, RexNode condition) {
    return LogicalJoin.create(left, right, List.of(), condition, Set.of(), type);
  }

  /** Groups by the first {@code keys} columns. */
  static RelNode group(RelNode input, int keys, List<AggregateCall> calls) {
    return LogicalAggregate.create(input, List.of(), ImmutableBitSet.range(keys), null, calls);
  }

  static RelNode withInputs(RelNode node, UnaryOperator<RelNode> change) {
    List<RelNode> inputs = node.getInputs().stream().map(change).toList();
    return inputs.equals(node.getInputs()) ? node : node.copy(node.getTraitSet(), inputs);
  }

  /** Whether it is an aggregate with no GROUP BY, which has a row even if its input has none. */
  static boolean isTotals(RelNode node) {
    return node instanceof LogicalAggregate it && it.getGroupCount() == 0;
  }

  /** The node and all beneath it, also in subqueries. */
  static Stream<RelNode> all(RelNode node) {
    return Stream.concat(
        Stream.of(node),
        Stream.concat(node.getInputs().stream(), subqueries(node).stream().map(it -> it.rel))
            .flatMap(Rels::all));
  }

  /** Those in the node's own expressions. */
  static List<RexSubQuery> subqueries(RelNode node) {
    List<RexSubQuery> found = new ArrayList<>();
    node.accept(
        new RexShuttle() {
          @Override
          public RexNode visitSubQuery(RexSubQuery subquery) {
            found.add(subquery);
            return super.visitSubQuery(subquery);
          }
        });
    return found;
  }

  /** Where a plan uses a column of the outer row that has these names. */
  static List<RexFieldAccess> references(RelNode plan, Set<CorrelationId> row) {
    List<RexFieldAccess> found = new ArrayList<>();
    var finder =
        new RexShuttle() {
          @Override
          public RexNode visitFieldAccess(RexFieldAccess access) {
            if (isColumnOf(access, row)) {
              found.add(access);
            }
            return super.visitFieldAccess(access);
          }
        };
    all(plan).forEach(it -> it.accept(finder));
    return found;
  }

  static boolean isColumnOf(RexNode value, Set<CorrelationId> row) {
    return value instanceof RexFieldAccess access
        && access.getReferenceExpr() instanceof RexCorrelVariable it
        && row.contains(it.id);
  }

  static boolean hasSubquery(RelNode node) {
    return isLateralSubquery(node) || !subqueries(node).isEmpty();
  }

  /** UNNEST and FOR SYSTEM_TIME are correlations too, but have steps of their own. */
  static boolean isLateralSubquery(RelNode node) {
    if (!(node instanceof LogicalCorrelate join)) {
      return false;
    }
    RelNode right = beneathCalcs(join.getRight());
    return !(right instanceof LogicalSnapshot || right instanceof Uncollect);
  }

  static RelNode beneathCalcs(RelNode node) {
    return node instanceof LogicalFilter || node instanceof LogicalProject
        ? beneathCalcs(node.getInput(0))
        : node;
  }
}
