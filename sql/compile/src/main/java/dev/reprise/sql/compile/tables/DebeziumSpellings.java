package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.types.SqlTypes;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * How Debezium's settings have it write decimals and times.
 *
 * @param timeMode {@code text} if times are spelt as in Flink's own JSON
 */
record DebeziumSpellings(boolean preciseDecimals, String timeMode) {
  static final DebeziumSpellings NONE = new DebeziumSpellings(false, "text");

  static DebeziumSpellings of(TableOptions options, String prefix) {
    return new DebeziumSpellings(
        options
            .oneOf(prefix + "decimal.handling.mode", "string", "double", "precise")
            .equals("precise"),
        options.oneOf(
            prefix + "time.precision.mode",
            "text",
            "adaptive",
            "adaptive_time_microseconds",
            "connect",
            "microseconds",
            "nanoseconds"));
  }

  boolean cover(RelDataType scalar) {
    return switch (scalar.getSqlTypeName()) {
      case DECIMAL -> preciseDecimals;
      case DATE, TIME, TIMESTAMP -> !timeMode.equals("text");
      default -> false;
    };
  }

  static RelDataType wireType(RelDataType scalar) {
    return SqlTypeUtil.isDecimal(scalar) ? TextValues.STRING : SqlTypes.of(SqlTypeName.BIGINT);
  }

  JavaValue decode(JavaValue wire, RelDataType scalar) {
    if (SqlTypeUtil.isDecimal(scalar)) {
      return CastCode.fitted(
          JavaValue.notNull(
              "DebeziumValues.decimal(%s, %s)".formatted(wire, scalar.getScale()), scalar),
          scalar);
    }
    String template =
        switch (scalar.getSqlTypeName()) {
          case DATE -> "Math.toIntExact(%s)";
          case TIME -> "DebeziumValues.time(%s, %s)";
          default -> "DebeziumValues.timestamp(%s, %s)";
        };
    return JavaValue.notNull(template.formatted(wire, fractionDigits(scalar)), scalar);
  }

  private int fractionDigits(RelDataType time) {
    int byPrecision = Math.max(3, Math.ceilDiv(time.getPrecision(), 3) * 3);
    return switch (timeMode) {
      case "connect" -> 3;
      case "microseconds" -> 6;
      case "nanoseconds" -> 9;
      case "adaptive" -> byPrecision;
      default -> time.getSqlTypeName() == SqlTypeName.TIME ? 6 : byPrecision;
    };
  }
}
