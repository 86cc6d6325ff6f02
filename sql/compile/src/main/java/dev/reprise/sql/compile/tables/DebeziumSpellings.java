package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.types.SqlTypes;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * How Debezium's settings have it write decimals and times.
 *
 * @param decimalMode empty if the table does not say
 * @param timeMode {@code text} if times are spelt as in Flink's own JSON, and empty if the table
 *     does not say
 */
record DebeziumSpellings(String decimalMode, String timeMode) {
  /** Those of plain JSON. */
  static final DebeziumSpellings NONE = new DebeziumSpellings("double", "text");

  static DebeziumSpellings of(TableOptions options, String prefix) {
    return new DebeziumSpellings(
        mode(options, prefix + "decimal.handling.mode", "string", "double", "precise"),
        mode(
            options,
            prefix + "time.precision.mode",
            "text",
            "adaptive",
            "adaptive_time_microseconds",
            "connect",
            "microseconds",
            "nanoseconds"));
  }

  private static String mode(TableOptions options, String key, String... choices) {
    return options.get(key) == null ? "" : options.oneOf(key, choices);
  }

  boolean canBeWritten() {
    return !decimalMode.equals("precise") && !countsTimes();
  }

  private boolean countsTimes() {
    return !timeMode.isEmpty() && !timeMode.equals("text");
  }

  boolean cover(RelDataType scalar) {
    return switch (scalar.getSqlTypeName()) {
      case DECIMAL -> !decimalMode.equals("double");
      case DATE, TIME, TIMESTAMP -> countsTimes();
      default -> false;
    };
  }

  static RelDataType wireType(RelDataType scalar) {
    return SqlTypeUtil.isDecimal(scalar) ? TextValues.STRING : SqlTypes.of(SqlTypeName.BIGINT);
  }

  /** The code of the mender for a decimal or a time. */
  String mender(RelDataType scalar) {
    if (SqlTypeUtil.isDecimal(scalar)) {
      return cover(scalar) ? "DebeziumMenders.decimal()" : "DebeziumMenders.number()";
    }
    String type = SqlTypes.text(scalar).replaceFirst("[( ].*", "");
    return "DebeziumMenders.time(\"%s\", %s, %s)"
        .formatted(type, cover(scalar) ? fractionDigits(scalar) : 0, !timeMode.isEmpty());
  }

  JavaValue decode(JavaValue wire, RelDataType scalar, TextValues texts) {
    if (!SqlTypeUtil.isDecimal(scalar)) {
      return texts.read(wire, it -> time(it, scalar));
    }
    return texts.fitted(
        texts
            .translation()
            .source()
            .strict(
                wire,
                it ->
                    JavaValue.nullable(
                        "DebeziumValues.decimal(%s, %s, \"%s\", %s)"
                            .formatted(it, scalar.getScale(), decimalMode, texts.ignoresErrors()),
                        scalar)),
        scalar);
  }

  private JavaValue time(JavaValue wire, RelDataType scalar) {
    String template =
        switch (scalar.getSqlTypeName()) {
          case DATE -> "DebeziumValues.date(%s)";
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
