package dev.reprise.sql.compile;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;

/** Only an operator knows the watermark, so for CURRENT_WATERMARK one adds it as a last column. */
final class CurrentWatermark {
  private CurrentWatermark() {}

  private static boolean isCall(RexNode node) {
    return node instanceof RexCall call
        && call.getOperator().getName().equals(FlinkOperators.CURRENT_WATERMARK);
  }

  static List<RexCall> callsIn(PlanStep.Calc calc) {
    return PlanStep.concat(calc.values(), List.of(calc.condition())).stream()
        .flatMap(Rex::parts)
        .filter(CurrentWatermark::isCall)
        .map(RexCall.class::cast)
        .toList();
  }

  /** The step with that column in place of each call. */
  static PlanStep.Calc asColumn(PlanStep.Calc calc) {
    var replacing =
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            return isCall(call)
                ? new RexInputRef(calc.input().fields().size(), call.getType())
                : super.visitCall(call);
          }
        };
    return new PlanStep.Calc(
        calc.origin(),
        calc.input(),
        replacing.apply(calc.condition()),
        replacing.apply(calc.values()),
        calc.names());
  }

  /** One task takes all rows, so that they stay in order. */
  static RowFlow addTo(RowFlow in, List<JavaValue> columns, RelDataType type, Translation t) {
    List<JavaValue> values =
        PlanStep.concat(
            columns,
            List.of(
                JavaValue.nullable(
                    "state.watermark() == Long.MIN_VALUE ? null : (Long) (state.watermark() *"
                        + " 1000)",
                    type)));
    List<String> names =
        PlanStep.concat(
            in.row().fields().stream().map(Field::name).toList(), List.of("current_watermark"));
    RowClass row =
        t.source()
            .record(
                IntStream.range(0, values.size())
                    .mapToObj(i -> new Field(names.get(i), values.get(i).type()))
                    .toList(),
                in.updates());
    String code =
        "%s.process(%s, Boolean.class, %s, (r, state, out) -> out.emit(%s))"
            .formatted(
                RowKey.keyBy(in, List.of()),
                t.pacedOperator("watermark", "nothing"),
                row.token(),
                row.create(values, in.row().weight("r")));
    return t.flow(row, code).withRoles(in.roles(), in.window()).asUpserts(in.upserts());
  }
}
