package dev.reprise.sql.plan.types;

import java.math.RoundingMode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** The limits of Flink's types, and the precision and scale of its decimal results. */
final class FlinkTypeRules extends RelDataTypeSystemImpl {
  static final int MAX_DIGITS = 38;
  private static final int LEAST_REDUCED_SCALE = 6;
  private static final int INTERVAL_DIGITS = 9;

  @Override
  public int getMaxPrecision(SqlTypeName type) {
    return switch (type) {
      case DECIMAL -> MAX_DIGITS;
      case CHAR, VARCHAR, BINARY, VARBINARY -> Integer.MAX_VALUE;
      case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> 9;
      default -> super.getMaxPrecision(type);
    };
  }

  @Override
  public int getMaxScale(SqlTypeName type) {
    return type == SqlTypeName.DECIMAL ? MAX_DIGITS : super.getMaxScale(type);
  }

  @Override
  public int getDefaultPrecision(SqlTypeName type) {
    return switch (type) {
      case DECIMAL -> 10;
      case VARCHAR, VARBINARY -> Integer.MAX_VALUE;
      case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> 6;
      default ->
          SqlTypeName.INTERVAL_TYPES.contains(type)
              ? INTERVAL_DIGITS
              : super.getDefaultPrecision(type);
    };
  }

  @Override
  public RoundingMode roundingMode() {
    return RoundingMode.HALF_UP;
  }

  /** The branches of a CASE are not padded to one length. */
  @Override
  public boolean shouldConvertRaggedUnionTypesToVarying() {
    return true;
  }

  @Override
  public RelDataType deriveSumType(RelDataTypeFactory types, RelDataType argument) {
    return SqlTypeUtil.isDecimal(argument)
        ? types.createTypeWithNullability(
            decimal(types, MAX_DIGITS, argument.getScale()), argument.isNullable())
        : argument;
  }

  @Override
  public RelDataType deriveAvgAggType(RelDataTypeFactory types, RelDataType argument) {
    return SqlTypeUtil.isDecimal(argument)
        ? types.createTypeWithNullability(
            decimal(types, MAX_DIGITS, Math.max(LEAST_REDUCED_SCALE, argument.getScale())),
            argument.isNullable())
        : argument;
  }

  @Override
  public @Nullable RelDataType deriveDecimalPlusType(
      RelDataTypeFactory types, RelDataType a, RelDataType b) {
    int scale = Math.max(a.getScale(), b.getScale());
    return areDecimal(a, b)
        ? decimal(types, Math.max(whole(a), whole(b)) + scale + 1, scale)
        : null;
  }

  @Override
  public @Nullable RelDataType deriveDecimalMultiplyType(
      RelDataTypeFactory types, RelDataType a, RelDataType b) {
    return areDecimal(a, b)
        ? decimal(types, a.getPrecision() + b.getPrecision() + 1, a.getScale() + b.getScale())
        : null;
  }

  @Override
  public @Nullable RelDataType deriveDecimalDivideType(
      RelDataTypeFactory types, RelDataType a, RelDataType b) {
    int scale = Math.max(LEAST_REDUCED_SCALE, a.getScale() + b.getPrecision() + 1);
    return areDecimal(a, b) ? decimal(types, whole(a) + b.getScale() + scale, scale) : null;
  }

  @Override
  public @Nullable RelDataType deriveDecimalModType(
      RelDataTypeFactory types, RelDataType a, RelDataType b) {
    if (!areDecimal(a, b)) {
      return null;
    }
    int scale = Math.max(a.getScale(), b.getScale());
    return scale == 0 ? b : decimal(types, Math.min(whole(a), whole(b)) + scale, scale);
  }

  private static boolean areDecimal(RelDataType a, RelDataType b) {
    return SqlTypeUtil.isExactNumeric(a)
        && SqlTypeUtil.isExactNumeric(b)
        && (SqlTypeUtil.isDecimal(a) || SqlTypeUtil.isDecimal(b));
  }

  private static int whole(RelDataType type) {
    return type.getPrecision() - type.getScale();
  }

  /** A result that needs over 38 digits gives up those of its fraction first, but keeps six. */
  private static RelDataType decimal(RelDataTypeFactory types, int precision, int scale) {
    return precision <= MAX_DIGITS
        ? types.createSqlType(SqlTypeName.DECIMAL, precision, scale)
        : types.createSqlType(
            SqlTypeName.DECIMAL,
            MAX_DIGITS,
            Math.max(MAX_DIGITS - (precision - scale), Math.min(scale, LEAST_REDUCED_SCALE)));
  }
}
