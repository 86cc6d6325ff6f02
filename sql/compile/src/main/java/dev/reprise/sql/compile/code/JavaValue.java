package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.types.SqlTypes;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * A Java expression, and its SQL type. If that is nullable, the expression has the boxed type and
 * may be null. Otherwise it has the primitive type, if there is one.
 */
public record JavaValue(String code, RelDataType type) {
  public static JavaValue ofBoolean(String code) {
    return new JavaValue(code, SqlTypes.of(SqlTypeName.BOOLEAN));
  }

  public static JavaValue notNull(String code, RelDataType type) {
    return new JavaValue(code, SqlTypes.nullable(type, false));
  }

  public static JavaValue nullable(String code, RelDataType type) {
    return new JavaValue(code, SqlTypes.nullable(type));
  }

  public boolean isNullable() {
    return type.isNullable();
  }

  /** The code, so that a value can stand in a template. */
  @Override
  public String toString() {
    return code;
  }
}
