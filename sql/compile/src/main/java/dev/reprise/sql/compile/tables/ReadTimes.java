package dev.reprise.sql.compile.tables;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.plan.types.SqlTypes;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/** Cuts times to their columns' digits as they are read, so that two that print alike are equal. */
public final class ReadTimes {
  private ReadTimes() {}

  /** Whether the type is a time of which an input may have digits that the script drops. */
  public static boolean areCut(JavaSource source, RelDataType type) {
    return source.follows(PlanRule.TIMES_ARE_CUT)
        && (type.getSqlTypeName() == SqlTypeName.TIME || SqlTypes.isTimestamp(type))
        && type.getPrecision() < SqlTypes.MAX_TIMESTAMP_PRECISION;
  }

  static JavaValue cut(JavaSource source, JavaValue time, RelDataType type) {
    return source.strict(time, it -> CastCode.limit(source, it, type));
  }

  /** A time in a primary key, which must lose nothing. {@code column} is for the complaint. */
  static JavaValue ofKey(JavaSource source, JavaValue time, RelDataType type, String column) {
    return source.boxed(
        source.strict(
            time,
            it ->
                JavaValue.notNull(
                    "((%s) TableChecks.keepsDigits(%s, %s, %s))"
                        .formatted(
                            source.type(SqlTypes.nullable(type, false)),
                            it,
                            CastCode.limit(source, it, type),
                            JavaSource.quote(column)),
                    type)));
  }
}
