package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** A leaf of Calcite's plan, which stands for a table's rows. */
final class StepRel extends AbstractRelNode {
  private final Function<Map<String, String>, PlanStep> rows;
  private final Map<String, String> options;

  /** {@code rows} is given {@code options}, which take the place of the table's own. */
  StepRel(
      RelOptCluster cluster,
      Function<Map<String, String>, PlanStep> rows,
      Map<String, String> options) {
    super(cluster, cluster.traitSet());
    this.rows = rows;
    this.options = options;
  }

  PlanStep rows() {
    return rows.apply(options);
  }

  StepRel withOptions(Map<String, String> hinted) {
    return new StepRel(getCluster(), rows, hinted);
  }

  @Override
  protected RelDataType deriveRowType() {
    var row = SqlTypes.FACTORY.builder();
    rows().fields().forEach(it -> row.add(it.name(), it.type()));
    return row.build();
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return withOptions(options);
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("rows", rows).item("options", options);
  }
}
