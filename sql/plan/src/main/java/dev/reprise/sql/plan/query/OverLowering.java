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
import java.util.function.Function;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBound;
import org.apache.calcite.rex.RexWindowExclusion;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.jspecify.annotations.Nullable;

/** Takes the OVER calls out of a projection, and makes a step of each window that they use. */
final class OverLowering {
  private final StepOrigin origin;
  private final PlanStep input;

  /**
   * The input's columns, and then the expressions that the window and its calls need as columns.
   */
  private final List<RexNode> columns;

  private OverLowering(StepOrigin origin, PlanStep input) {
    this.origin = origin;
    this.input = input;
    this.columns = new ArrayList<>(Rex.columns(input.fields()));
  }

  static PlanStep project(
      StepOrigin origin, PlanStep input, List<RexNode> values, List<String> names) {
    List<RexOver> all =
        values.stream()
            .flatMap(Rex::parts)
            .filter(RexOver.class::isInstance)
            .map(RexOver.class::cast)
            .distinct()
            .toList();
    if (all.isEmpty()) {
      return Calcs.project(origin, input, values, names);
    }
    List<RexOver> calls =
        all.stream().filter(it -> it.getWindow().equals(all.getFirst().getWindow())).toList();
    PlanStep over =
        new OverLowering(origin, input)
            .over(
                calls,
                call ->
                    values.contains(call)
                        ? names.get(values.indexOf(call))
                        : call.getOperator().getName());
    int first = over.fields().size() - calls.size();
    var toColumns =
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver call) {
            return calls.contains(call)
                ? new RexInputRef(first + calls.indexOf(call), call.getType())
                : call;
          }
        };
    return project(origin, over, toColumns.visitList(values), names);
  }

  private PlanStep over(List<RexOver> overs, Function<RexOver, String> name) {
    RexWindow window = overs.getFirst().getWindow();
    Place place = Place.of(overs.getFirst()).orElse(origin.place());
    if (!window.getUpperBound().isCurrentRow()
        || window.getExclude() != RexWindowExclusion.EXCLUDE_NO_OTHER) {
      throw SqlRefused.unsupported(
          place, "an OVER window that does not end at the CURRENT ROW, or that has EXCLUDE,");
    }
    List<Integer> partition = window.partitionKeys.stream().map(this::column).toList();
    List<PlanStep.Order> order =
        window.orderKeys.stream()
            .map(it ->
                new PlanStep.Order(
                    column(it.left),
                    it.getDirection().isDescending(),
                    it.getNullDirection() == RelFieldCollation.NullDirection.LAST))
            .toList();
    List<PlanStep.Call> calls = new ArrayList<>();
    for (RexOver over : overs) {
      List<RexNode> arguments = new ArrayList<>();
      for (RexNode operand : over.getOperands()) {
        arguments.add(
            !arguments.isEmpty() && operand instanceof RexLiteral
                ? operand
                : new RexInputRef(column(operand), operand.getType()));
      }
      calls.add(
          new PlanStep.Call(
              Place.of(over).orElse(place),
              over.getOperator(),
              arguments,
              over.isDistinct(),
              over.ignoreNulls(),
              -1,
              new Field(name.apply(over), over.getType())));
    }
    List<String> names =
        PlanStep.concat(
            Calcs.names(input),
            Rex.range(input.fields().size(), columns.size()).stream().map(i -> "$f" + i).toList());
    return new PlanStep.Over(
        new StepOrigin(place, origin.owner()),
        Calcs.project(origin, input, columns, names),
        partition,
        order,
        window.isRows(),
        preceding(window.getLowerBound(), place),
        calls);
  }

  private static @Nullable Long preceding(RexWindowBound bound, Place place) {
    if (bound.isUnbounded()) {
      return null;
    } else if (bound.isCurrentRow()) {
      return 0L;
    } else if (bound.getOffset() instanceof RexLiteral literal) {
      if (literal.getType().getFamily() == SqlTypeFamily.INTERVAL_YEAR_MONTH) {
        throw new SqlRefused(
            place, "a RANGE can't be in months or years, whose lengths vary; give it in days");
      }
      return literal.getValueAs(Long.class);
    }
    throw SqlRefused.unsupported(place, "an OVER window whose bound is not a constant");
  }

  private int column(RexNode value) {
    if (Rex.column(value) >= 0) {
      return Rex.column(value);
    } else if (!columns.contains(value)) {
      columns.add(value);
    }
    return columns.indexOf(value);
  }
}
