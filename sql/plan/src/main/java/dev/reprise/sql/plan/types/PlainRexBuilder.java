package dev.reprise.sql.plan.types;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexWindowBound;
import org.apache.calcite.rex.RexWindowExclusion;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Builds expressions as they were written, where Calcite would apply rules that are not Flink's.
 */
final class PlainRexBuilder extends RexBuilder {
  PlainRexBuilder(RelDataTypeFactory types) {
    super(types);
  }

  /** A literal is cast by the same code as any other value. */
  @Override
  public RexNode makeCast(
      SqlParserPos place,
      RelDataType type,
      RexNode value,
      boolean matchNullability,
      boolean safe,
      RexLiteral format) {
    if (RexLiteral.isNullLiteral(value)) {
      return super.makeCast(place, type, value, matchNullability, safe, format);
    }
    return !safe && type.equals(value.getType())
        ? value
        : makeAbstractCast(place, type, value, safe, format);
  }

  /** A SUM stays one call, and is not wrapped in a test of a COUNT. */
  @Override
  public RexNode makeOver(
      SqlParserPos place,
      RelDataType type,
      SqlAggFunction function,
      List<RexNode> arguments,
      List<RexNode> partition,
      ImmutableList<RexFieldCollation> order,
      RexWindowBound lower,
      RexWindowBound upper,
      RexWindowExclusion exclusion,
      boolean rows,
      boolean allowPartial,
      boolean nullWhenCountZero,
      boolean distinct,
      boolean ignoreNulls) {
    return super.makeOver(
        place,
        type,
        function,
        arguments,
        partition,
        order,
        lower,
        upper,
        exclusion,
        rows,
        allowPartial,
        false,
        distinct,
        ignoreNulls);
  }

  /** A COUNT keeps its argument, since a call of a type that is NOT NULL may still give NULL. */
  @Override
  public RexNode addAggCall(
      AggregateCall call,
      int groupCount,
      List<AggregateCall> calls,
      Map<AggregateCall, RexNode> known,
      IntPredicate isNullable) {
    return super.addAggCall(call, groupCount, calls, known, _ -> true);
  }
}
