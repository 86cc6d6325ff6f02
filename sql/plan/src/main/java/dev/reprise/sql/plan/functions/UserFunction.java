package dev.reprise.sql.plan.functions;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;

/** A function that a script has created from a Java class. */
public final class UserFunction extends SqlFunction {
  private final Class<?> type;
  private final List<Overload> overloads;

  UserFunction(String name, Class<?> type, List<Overload> overloads) {
    super(
        name,
        SqlKind.OTHER_FUNCTION,
        FunctionCatalog.resultOf(overloads),
        null,
        OperandTypes.VARIADIC,
        SqlFunctionCategory.SYSTEM);
    this.type = type;
    this.overloads = overloads;
  }

  public Class<?> type() {
    return type;
  }

  /** The method for a call that has been validated. */
  public Overload.Fit fit(List<RelDataType> arguments) {
    return FunctionCatalog.best(overloads, arguments).orElseThrow();
  }

  /** As in Flink, the class says so with a method of this name if it is not. */
  @Override
  public boolean isDeterministic() {
    try {
      return !Boolean.FALSE.equals(
          type.getMethod("isDeterministic").invoke(type.getConstructor().newInstance()));
    } catch (NoSuchMethodException _) {
      return true;
    } catch (ReflectiveOperationException e) {
      throw new SqlRefused(
          Place.UNKNOWN, "the class " + type.getName() + " threw " + e.getCause(), e);
    }
  }
}
