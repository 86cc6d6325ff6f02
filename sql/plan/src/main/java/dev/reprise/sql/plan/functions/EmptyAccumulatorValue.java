package dev.reprise.sql.plan.functions;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;

/** What a user's aggregate gives for no rows, as a function of no arguments. */
public final class EmptyAccumulatorValue extends SqlFunction {
  public final UserAggregate aggregate;

  public EmptyAccumulatorValue(UserAggregate aggregate, RelDataType type) {
    super(
        aggregate.getName(),
        SqlKind.OTHER_FUNCTION,
        ReturnTypes.explicit(type),
        null,
        OperandTypes.NILADIC,
        SqlFunctionCategory.SYSTEM);
    this.aggregate = aggregate;
  }
}
