package dev.reprise.sql.plan.functions;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.util.Optionality;

/** An aggregate function that a script has created from a Java class. */
public final class UserAggregate extends SqlAggFunction {
  public final Class<?> type;
  public final Class<?> accumulator;
  public final boolean canRetract;
  private final List<Overload> overloads;

  UserAggregate(
      String name,
      Class<?> type,
      Class<?> accumulator,
      boolean canRetract,
      List<Overload> overloads) {
    super(
        name,
        null,
        SqlKind.OTHER_FUNCTION,
        FunctionCatalog.resultOf(overloads),
        null,
        OperandTypes.VARIADIC,
        SqlFunctionCategory.SYSTEM,
        false,
        false,
        Optionality.FORBIDDEN);
    this.type = type;
    this.accumulator = accumulator;
    this.canRetract = canRetract;
    this.overloads = overloads;
  }

  /** The method {@code accumulate} for a call that has been validated. */
  public Overload.Fit fit(List<RelDataType> arguments) {
    return FunctionCatalog.best(overloads, arguments).orElseThrow();
  }
}
