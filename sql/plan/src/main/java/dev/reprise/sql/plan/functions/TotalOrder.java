package dev.reprise.sql.plan.functions;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBinaryOperator;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * A comparison of floating-point numbers in which NaN is the greatest. It has the name of the plain
 * one, by which upgrades know GREATEST and LEAST.
 */
public final class TotalOrder extends SqlBinaryOperator {
  private TotalOrder(String sign) {
    super(sign, SqlKind.OTHER, 30, true, ReturnTypes.BOOLEAN_NULLABLE, null, null);
  }

  /** Has the CASE that Calcite makes of GREATEST or LEAST compare in this way. */
  static RexNode within(RexNode extreme) {
    if (!(extreme instanceof RexCall call) || !SqlTypeUtil.isApproximateNumeric(call.getType())) {
      return extreme;
    }
    List<RexNode> parts = new ArrayList<>(call.getOperands());
    parts.replaceAll(TotalOrder::condition);
    return call.clone(call.getType(), parts);
  }

  private static RexNode condition(RexNode part) {
    if (!(part instanceof RexCall call)) {
      return part;
    }
    return switch (call.getKind()) {
      case AND ->
          call.clone(
              call.getType(), call.getOperands().stream().map(TotalOrder::condition).toList());
      case GREATER_THAN, LESS_THAN ->
          SqlTypes.REX.makeCall(
              call.getType(), new TotalOrder(call.getKind().sql), call.getOperands());
      default -> call;
    };
  }
}
