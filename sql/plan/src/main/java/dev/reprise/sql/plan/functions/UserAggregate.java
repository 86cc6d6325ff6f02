package dev.reprise.sql.plan.functions;

import java.lang.reflect.Method;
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
  private final Method getValue;
  private final List<Overload> overloads;

  UserAggregate(
      String name,
      Class<?> type,
      Class<?> accumulator,
      boolean canRetract,
      Method getValue,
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
    this.getValue = getValue;
    this.overloads = overloads;
  }

  /** Whether an empty accumulator has a value. An average that divides by zero there has none. */
  public boolean hasValueForNoRows() {
    try {
      Object function = type.getConstructor().newInstance();
      return getValue.invoke(function, type.getMethod("createAccumulator").invoke(function))
          != null;
    } catch (ReflectiveOperationException _) {
      return false;
    }
  }

  public boolean mayGiveNull() {
    return !getValue.getReturnType().isPrimitive();
  }

  /** The method {@code accumulate} for a call that has been validated. */
  public Overload.Fit fit(List<RelDataType> arguments) {
    return FunctionCatalog.best(overloads, arguments).orElseThrow();
  }
}
