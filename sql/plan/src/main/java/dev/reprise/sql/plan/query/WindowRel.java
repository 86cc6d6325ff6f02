package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;

/** A window function in Calcite's plan. No rule knows it, so nothing is moved past it. */
final class WindowRel extends SingleRel {
  final StepOrigin origin;
  final WindowSpec spec;
  final int time;
  final List<Integer> partition;

  WindowRel(RelNode input, StepOrigin origin, WindowSpec spec, int time, List<Integer> partition) {
    super(input.getCluster(), input.getCluster().traitSet(), input);
    this.origin = origin;
    this.spec = spec;
    this.time = time;
    this.partition = partition;
  }

  @Override
  protected RelDataType deriveRowType() {
    List<RelDataTypeField> own = input.getRowType().getFieldList();
    var row = SqlTypes.FACTORY.builder().addAll(own);
    WindowSpec.fields(own.get(time).getType()).forEach(it -> row.add(it.name(), it.type()));
    return row.uniquify().build();
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new WindowRel(inputs.getFirst(), origin, spec, time, partition);
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return super.explainTerms(writer)
        .item("window", spec)
        .item("time", time)
        .item("partition", partition);
  }
}
