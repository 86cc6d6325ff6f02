package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.jspecify.annotations.Nullable;

/**
 * How many milliseconds a join's right time may be after its left one, with both bounds included.
 */
record TimeBounds(int leftTime, int rightTime, long lower, long upper) {
  /** A time column of either side, plus a constant. */
  private record Shifted(int column, long millis) {}

  /**
   * Null unless the condition bounds one event time of each side against the other, in both
   * directions.
   */
  static @Nullable TimeBounds of(JoinSides sides) {
    Map<List<Integer>, TimeBounds> found = new LinkedHashMap<>();
    for (RexNode term : RelOptUtil.conjunctions(sides.condition())) {
      if (term instanceof RexCall call && call.isA(SqlKind.BINARY_COMPARISON)) {
        Shifted a = shifted(call.getOperands().getFirst());
        Shifted b = shifted(call.getOperands().getLast());
        if (a == null || b == null) {
          continue;
        }
        Shifted left = a.column < b.column ? a : b;
        Shifted right = a.column < b.column ? b : a;
        int rightTime = right.column - sides.split();
        if (sides.left().has(left.column, TimeRole.EVENT_TIME)
            && sides.right().has(rightTime, TimeRole.EVENT_TIME)) {
          SqlKind kind = a.column < b.column ? call.getKind().reverse() : call.getKind();
          found.merge(
              List.of(left.column, rightTime),
              of(left.column, rightTime, kind, left.millis - right.millis),
              TimeBounds::and);
        }
      }
    }
    return found.values().stream()
        .filter(it -> it.lower != Long.MIN_VALUE && it.upper != Long.MAX_VALUE)
        .findFirst()
        .orElse(null);
  }

  private static TimeBounds of(int leftTime, int rightTime, SqlKind kind, long millis) {
    long lower =
        switch (kind) {
          case EQUALS, GREATER_THAN_OR_EQUAL -> millis;
          case GREATER_THAN -> millis + 1;
          default -> Long.MIN_VALUE;
        };
    long upper =
        switch (kind) {
          case EQUALS, LESS_THAN_OR_EQUAL -> millis;
          case LESS_THAN -> millis - 1;
          default -> Long.MAX_VALUE;
        };
    return new TimeBounds(leftTime, rightTime, lower, upper);
  }

  private TimeBounds and(TimeBounds other) {
    return new TimeBounds(
        leftTime, rightTime, Math.max(lower, other.lower), Math.min(upper, other.upper));
  }

  private static @Nullable Shifted shifted(RexNode node) {
    if (Rex.column(node) >= 0) {
      return new Shifted(Rex.column(node), 0);
    } else if (RexUtil.removeNullabilityCast(SqlTypes.FACTORY, node) instanceof RexCall call
        && (call.isA(SqlKind.PLUS) || call.isA(SqlKind.MINUS))
        && call.getOperands().getLast() instanceof RexLiteral interval
        && interval.getType().getFamily() == SqlTypeFamily.INTERVAL_DAY_TIME) {
      Shifted base = shifted(call.getOperands().getFirst());
      Long millis = interval.getValueAs(Long.class);
      return base == null || millis == null
          ? null
          : new Shifted(
              base.column, call.isA(SqlKind.PLUS) ? base.millis + millis : base.millis - millis);
    }
    return null;
  }
}
