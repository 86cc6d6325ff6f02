package dev.reprise.sql.plan.steps;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.jspecify.annotations.Nullable;

/**
 * Makes filters and projections, and merges each with what lies beneath it where that is the same.
 */
public final class Calcs {
  /** Beyond this many nodes, two steps are cheaper than one that repeats expressions. */
  private static final int MOST_GROWTH = 20;

  private Calcs() {}

  public static List<String> names(PlanStep step) {
    return step.fields().stream().map(Field::name).toList();
  }

  /** The step itself if it is one, and otherwise one that passes all its rows on. */
  public static PlanStep.Calc asCalc(PlanStep step) {
    return step instanceof PlanStep.Calc it
        ? it
        : new PlanStep.Calc(step.origin(), step, Rex.TRUE, Rex.columns(step.fields()), names(step));
  }

  /** The scan whose rows the step only filters, projects or normalizes, or else null. */
  public static PlanStep.@Nullable Scan scanBeneath(PlanStep step) {
    return switch (step) {
      case PlanStep.Scan it -> it;
      case PlanStep.Calc _, PlanStep.Normalize _ -> scanBeneath(step.inputs().getFirst());
      default -> null;
    };
  }

  public static PlanStep filter(StepOrigin origin, PlanStep input, RexNode condition) {
    return of(origin, input, condition, Rex.columns(input.fields()), names(input));
  }

  public static PlanStep project(
      StepOrigin origin, PlanStep input, List<RexNode> values, List<String> names) {
    return of(origin, input, Rex.TRUE, values, names);
  }

  public static PlanStep rename(PlanStep input, List<String> names) {
    return project(input.origin(), input, Rex.columns(input.fields()), names);
  }

  /** Whether Calcite made the name up. */
  static boolean isGenerated(String name) {
    return name.matches("(\\$f|EXPR\\$)[0-9]+");
  }

  /** Keeps these columns, in this order. */
  public static PlanStep select(PlanStep input, List<Integer> columns) {
    return project(
        input.origin(),
        input,
        columns.stream().map(Rex.columns(input.fields())::get).toList(),
        columns.stream().map(names(input)::get).toList());
  }

  public static PlanStep of(
      StepOrigin origin,
      PlanStep input,
      RexNode condition,
      List<RexNode> values,
      List<String> names) {
    if (input instanceof PlanStep.Calc below
        && mayMerge(below, PlanStep.concat(values, List.of(condition)))) {
      UnaryOperator<RexNode> inlined =
          node -> Rex.replace(node, ref -> below.values().get(ref.getIndex()));
      return of(
          origin,
          below.input(),
          Rex.and(List.of(below.condition(), inlined.apply(condition))),
          values.stream().map(inlined).toList(),
          names);
    }
    RankBounds bounds = input instanceof PlanStep.Over over ? RankBounds.of(over, condition) : null;
    if (bounds != null && input instanceof PlanStep.Over over) {
      var rank =
          new PlanStep.Rank(
              over.origin(),
              over.input(),
              over.partition(),
              over.order(),
              bounds.first(),
              bounds.last(),
              over.calls().getFirst().result().name());
      return of(origin, rank, bounds.rest(), values, names);
    }
    boolean same =
        names.equals(names(input))
            && values.stream()
                .map(it -> it instanceof RexInputRef ref ? ref.getIndex() : -1)
                .toList()
                .equals(Rex.range(0, names.size()));
    return same && condition.isAlwaysTrue()
        ? input
        : new PlanStep.Calc(origin, input, condition, List.copyOf(values), List.copyOf(names));
  }

  /** A random value that is used twice must be drawn once. */
  private static boolean mayMerge(PlanStep.Calc below, List<RexNode> above) {
    Set<Integer> seen = new HashSet<>();
    long growth = 0;
    for (RexNode part : above.stream().flatMap(Rex::parts).toList()) {
      if (part instanceof RexInputRef ref && !seen.add(ref.getIndex())) {
        RexNode repeated = below.values().get(ref.getIndex());
        if (!RexUtil.isDeterministic(repeated)) {
          return false;
        }
        growth += Rex.parts(repeated).filter(RexCall.class::isInstance).count();
      }
    }
    return growth <= MOST_GROWTH;
  }
}
