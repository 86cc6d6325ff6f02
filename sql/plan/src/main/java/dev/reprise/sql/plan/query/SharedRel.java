package dev.reprise.sql.plan.query;

import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.SingleRel;

/**
 * Rows that a rewrite uses in several places. No rule knows it, so nothing is moved past it, and
 * all of those places get the same rows.
 */
final class SharedRel extends SingleRel {
  SharedRel(RelNode input) {
    super(input.getCluster(), input.getCluster().traitSet(), input);
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new SharedRel(inputs.getFirst());
  }
}
