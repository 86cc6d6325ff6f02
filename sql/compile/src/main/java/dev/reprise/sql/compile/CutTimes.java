package dev.reprise.sql.compile;

import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Follows the times that tables cut to their columns' digits. Wherever one must equal a time that
 * came earlier, an upgrade can't turn that cutting on or off.
 */
enum CutTimes {
  ALL,
  /** Those that a change stream's own retractions repeat. */
  RETRACTED;

  /** Whether a step finds its state by such a time. */
  static boolean areKeysOf(PlanStep step) {
    List<Integer> keys =
        switch (step) {
          case PlanStep.Aggregate it -> withDistinct(it.keys(), it.calls());
          case PlanStep.WindowAggregate it -> withDistinct(it.keys(), it.calls());
          case PlanStep.Over it -> withDistinct(it.partition(), it.calls());
          case PlanStep.Window it -> it.partition();
          case PlanStep.Rank it -> it.partition();
          case PlanStep.Normalize it -> it.key();
          case PlanStep.Join it -> equated(it.condition());
          case PlanStep.TemporalJoin it -> equated(it.condition());
          default -> List.of();
        };
    return keys.stream().anyMatch(it -> ALL.areInInput(step, it));
  }

  private static List<Integer> withDistinct(List<Integer> keys, List<PlanStep.Call> calls) {
    return Stream.concat(
            keys.stream(),
            calls.stream()
                .filter(PlanStep.Call::distinct)
                .flatMap(it -> Rex.used(it.arguments()).stream()))
        .toList();
  }

  private static List<Integer> equated(RexNode condition) {
    return List.copyOf(
        Rex.used(
            Rex.parts(condition)
                .filter(it -> it.isA(Set.of(SqlKind.EQUALS, SqlKind.IS_NOT_DISTINCT_FROM)))
                .toList()));
  }

  boolean areIn(PlanStep step) {
    return areIn(step, Rex.range(0, step.fields().size()));
  }

  boolean areIn(PlanStep step, Collection<Integer> columns) {
    return columns.stream().anyMatch(it -> areInColumn(step, it));
  }

  private boolean areInColumn(PlanStep step, int column) {
    if (!hasTimes(step.fields().get(column).type(), false)) {
      return false;
    }
    return switch (step) {
      case PlanStep.Scan it ->
          hasTimes(it.fields().get(column).type(), true)
              && (this == ALL || it.table().changes() != Table.Changes.INSERTS);
      case PlanStep.Normalize it -> this == ALL && areInInput(it, column);
      case PlanStep.Calc it -> areInValue(it, it.values().get(column));
      case PlanStep.Union it -> it.inputs().stream().anyMatch(in -> areInColumn(in, column));
      case PlanStep.Unnest it when column >= it.input().fields().size() ->
          areInValue(it, it.collection());
      case PlanStep.Aggregate it -> areInResult(it, it.keys(), it.calls(), column);
      case PlanStep.WindowAggregate it -> areInResult(it, it.keys(), it.calls(), column);
      case PlanStep.Over it ->
          areInResult(it, Rex.range(0, it.input().fields().size()), it.calls(), column);
      default -> areInInput(step, column);
    };
  }

  /** The step's columns begin with those that it keeps, and end with the calls. */
  private boolean areInResult(
      PlanStep step, List<Integer> kept, List<PlanStep.Call> calls, int column) {
    int call = column - step.fields().size() + calls.size();
    return column < kept.size()
        ? areInInput(step, kept.get(column))
        : call >= 0 && calls.get(call).arguments().stream().anyMatch(it -> areInValue(step, it));
  }

  private boolean areInInput(PlanStep step, int column) {
    int rest = column;
    for (PlanStep input : step.inputs()) {
      if (rest < input.fields().size()) {
        return areInColumn(input, rest);
      }
      rest -= input.fields().size();
    }
    return false;
  }

  private boolean areInValue(PlanStep step, RexNode value) {
    return hasTimes(value.getType(), false)
        && switch (value) {
          case RexInputRef it -> areInInput(step, it.getIndex());
          case RexFieldAccess it -> areInValue(step, it.getReferenceExpr());
          case RexCall it ->
              !it.isA(Set.of(SqlKind.FLOOR, SqlKind.CEIL))
                  && it.getOperands().stream().anyMatch(part -> areInValue(step, part));
          default -> false;
        };
  }

  private static boolean hasTimes(RelDataType type, boolean coarse) {
    return (coarse
            ? SqlTypes.isCoarseTime(type)
            : SqlTypes.isTimestamp(type) || type.getSqlTypeName() == SqlTypeName.TIME)
        || SqlTypes.parts(type).stream().anyMatch(it -> hasTimes(it, coarse));
  }
}
