package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSnapshot;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;

/** Turns a join whose right side refers to its left into an UNNEST or a temporal join. */
record LateralLowering(LogicalCorrelate join, PlanStep left, StepOrigin origin) {
  PlanStep lower() {
    RelNode right = join.getRight();
    int split = left.fields().size();
    List<RexNode> conditions = new ArrayList<>();
    while (right instanceof LogicalFilter
        || (right instanceof LogicalProject it
            && RexUtil.isIdentity(it.getProjects(), it.getInput().getRowType()))) {
      if (right instanceof LogicalFilter filter) {
        conditions.add(ofLeft(RexUtil.shift(filter.getCondition(), split)));
      }
      right = right.getInput(0);
    }
    RexNode condition = Rex.and(conditions);
    if (right instanceof LogicalSnapshot snapshot) {
      int time = Rex.column(ofLeft(snapshot.getPeriod()));
      if (time < 0 || time >= split) {
        throw new SqlRefused(
            origin.place(), "FOR SYSTEM_TIME AS OF needs the time column of the left table");
      }
      return new PlanStep.TemporalJoin(
          new StepOrigin(Place.of(condition).orElse(origin.place()), origin.owner()),
          left,
          Lowering.of(snapshot.getInput(), origin),
          join.getJoinType(),
          condition,
          time);
    }
    if (right instanceof Uncollect unnest
        && unnest.getInput() instanceof LogicalProject values
        && values.getInput() instanceof LogicalValues) {
      boolean outer = join.getJoinType() == JoinRelType.LEFT;
      if (outer && !condition.isAlwaysTrue()) {
        throw SqlRefused.unsupported(
            Place.of(condition).orElse(origin.place()),
            "LEFT JOIN UNNEST with a condition other than TRUE");
      }
      return Calcs.filter(
          origin,
          unnest(unnest, left, ofLeft(values.getProjects().getFirst()), outer, origin),
          condition);
    }
    throw Lowering.correlated(origin);
  }

  /** An UNNEST that is joined with nothing. {@code collections} has its operand as a column. */
  static PlanStep alone(Uncollect unnest, PlanStep collections, StepOrigin origin) {
    PlanStep both =
        unnest(unnest, collections, Rex.columns(collections.fields()).getFirst(), false, origin);
    return Calcs.select(both, Rex.range(1, both.fields().size()));
  }

  private static PlanStep unnest(
      Uncollect unnest, PlanStep input, RexNode collection, boolean outer, StepOrigin origin) {
    if (unnest.getInput().getRowType().getFieldCount() != 1) {
      throw SqlRefused.unsupported(origin.place(), "UNNEST of several collections at once");
    }
    return new PlanStep.Unnest(
        origin,
        input,
        collection,
        unnest.withOrdinality,
        outer,
        Field.of(unnest.getRowType()).stream().map(it -> it.nullable(true)).toList());
  }

  /** Makes plain columns of the references to the left side. */
  private RexNode ofLeft(RexNode node) {
    var toColumns =
        new RexShuttle() {
          @Override
          public RexNode visitFieldAccess(RexFieldAccess access) {
            return access.getReferenceExpr() instanceof RexCorrelVariable row
                    && row.id.equals(join.getCorrelationId())
                ? new RexInputRef(access.getField().getIndex(), access.getType())
                : super.visitFieldAccess(access);
          }
        };
    return Lowering.plain(node.accept(toColumns), origin);
  }
}
