package dev.reprise.sql.plan.steps;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** The range of ROW_NUMBER that a filter keeps, and the rest of that filter. */
record RankBounds(long first, long last, RexNode rest) {
  /** Null unless the step only numbers its rows, and the condition puts an upper bound on that. */
  static @Nullable RankBounds of(PlanStep.Over over, RexNode condition) {
    if (over.calls().size() != 1 || !over.calls().getFirst().function().equals("ROW_NUMBER")) {
      return null;
    }
    int rank = over.input().fields().size();
    long first = 1;
    long last = Long.MAX_VALUE;
    List<RexNode> rest = new ArrayList<>();
    for (RexNode term : RelOptUtil.conjunctions(condition)) {
      SqlKind kind = SqlKind.OTHER;
      long bound = 0;
      for (int side = 0;
          side < 2 && term instanceof RexCall call && call.isA(SqlKind.BINARY_COMPARISON);
          side++) {
        if (Rex.column(call.getOperands().get(side)) == rank
            && RexUtil.removeCast(call.getOperands().get(1 - side)) instanceof RexLiteral literal
            && SqlTypeUtil.isIntType(literal.getType())
            && !literal.isNull()) {
          kind = side == 0 ? call.getKind() : call.getKind().reverse();
          bound = requireNonNull(literal.getValueAs(Long.class));
        }
      }
      switch (kind) {
        case LESS_THAN -> last = Math.min(last, bound - 1);
        case LESS_THAN_OR_EQUAL -> last = Math.min(last, bound);
        case GREATER_THAN -> first = Math.max(first, bound + 1);
        case GREATER_THAN_OR_EQUAL -> first = Math.max(first, bound);
        case EQUALS -> {
          first = Math.max(first, bound);
          last = Math.min(last, bound);
        }
        default -> rest.add(term);
      }
    }
    if (last < first) {
      throw new SqlRefused(over.origin().place(), "the filter on this ROW_NUMBER keeps no row");
    }
    return last == Long.MAX_VALUE ? null : new RankBounds(first, last, Rex.and(rest));
  }
}
