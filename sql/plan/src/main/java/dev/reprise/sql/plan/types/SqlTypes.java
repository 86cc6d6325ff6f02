package dev.reprise.sql.plan.types;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.nio.charset.Charset;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;

/** Makes and names types. */
public final class SqlTypes {
  public static final RelDataTypeFactory FACTORY =
      new SqlTypeFactoryImpl(new FlinkTypeRules()) {
        @Override
        public Charset getDefaultCharset() {
          return UTF_8;
        }
      };

  public static final RexBuilder REX = new PlainRexBuilder(FACTORY);

  /** Timestamps are kept in microseconds. */
  public static final int MAX_TIMESTAMP_PRECISION = 6;

  private SqlTypes() {}

  /** The type with its default precision, NOT NULL. */
  public static RelDataType of(SqlTypeName name) {
    return name == SqlTypeName.VARCHAR || name == SqlTypeName.VARBINARY
        ? of(name, Integer.MAX_VALUE)
        : FACTORY.createSqlType(name);
  }

  public static RelDataType of(SqlTypeName name, int precision) {
    return FACTORY.createSqlType(name, precision);
  }

  public static RelDataType decimal(int precision, int scale) {
    return FACTORY.createSqlType(SqlTypeName.DECIMAL, precision, scale);
  }

  public static RelDataType nullable(RelDataType type) {
    return nullable(type, true);
  }

  public static RelDataType nullable(RelDataType type, boolean nullable) {
    return FACTORY.createTypeWithNullability(type, nullable);
  }

  public static boolean isTimestamp(RelDataType type) {
    return type.getSqlTypeName() == SqlTypeName.TIMESTAMP
        || type.getSqlTypeName() == SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE;
  }

  /** Whether text or bytes of this type may have any length. */
  public static boolean isUnlimited(RelDataType type) {
    return type.getPrecision() < 0 || type.getPrecision() == Integer.MAX_VALUE;
  }

  /** The types directly inside a row, an array or a map. */
  public static List<RelDataType> parts(RelDataType type) {
    return switch (type.getSqlTypeName()) {
      case ROW -> RelOptUtil.getFieldTypeList(type);
      case ARRAY -> List.of(requireNonNull(type.getComponentType()));
      case MAP -> List.of(requireNonNull(type.getKeyType()), requireNonNull(type.getValueType()));
      default -> List.of();
    };
  }

  /** The type as a script would write it, without NOT NULL. */
  public static String text(RelDataType type) {
    int precision = type.getPrecision();
    return switch (type.getSqlTypeName()) {
      case INTEGER -> "INT";
      case REAL -> "FLOAT";
      case VARCHAR -> isUnlimited(type) ? "STRING" : "VARCHAR(" + precision + ")";
      case VARBINARY -> isUnlimited(type) ? "BYTES" : "VARBINARY(" + precision + ")";
      case CHAR, BINARY, TIME, TIMESTAMP -> type.getSqlTypeName() + "(" + precision + ")";
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> "TIMESTAMP_LTZ(" + precision + ")";
      case DECIMAL -> "DECIMAL(" + precision + ", " + type.getScale() + ")";
      case ARRAY, MAP ->
          parts(type).stream()
              .map(SqlTypes::text)
              .collect(joining(", ", type.getSqlTypeName() + "<", ">"));
      case ROW ->
          type.getFieldList().stream()
              .map(it -> it.getName() + " " + text(it.getType()))
              .collect(joining(", ", "ROW<", ">"));
      default -> type.getSqlTypeName().getSpaceName();
    };
  }
}
