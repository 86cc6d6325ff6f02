package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** A leaf of Calcite's plan, which stands for a table's rows. */
final class StepRel extends AbstractRelNode {
  final Supplier<PlanStep> rows;

  StepRel(RelOptCluster cluster, Supplier<PlanStep> rows) {
    super(cluster, cluster.traitSet());
    this.rows = rows;
  }

  @Override
  protected RelDataType deriveRowType() {
    var row = SqlTypes.FACTORY.builder();
    rows.get().fields().forEach(it -> row.add(it.name(), it.type()));
    return row.build();
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new StepRel(getCluster(), rows);
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("rows", rows);
  }
}
