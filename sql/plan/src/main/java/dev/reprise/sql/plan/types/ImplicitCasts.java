package dev.reprise.sql.plan.types;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Flink's rules for the values that a column, or a function's parameter, takes without a CAST. */
public final class ImplicitCasts {
  private static final List<SqlTypeName> WIDENING =
      List.of(
          SqlTypeName.TINYINT,
          SqlTypeName.SMALLINT,
          SqlTypeName.INTEGER,
          SqlTypeName.BIGINT,
          SqlTypeName.DECIMAL,
          SqlTypeName.REAL,
          SqlTypeName.DOUBLE);

  private ImplicitCasts() {}

  /**
   * How many steps wider one kind of number is than another. It is negative if it is narrower, or
   * either is none.
   */
  public static int widening(SqlTypeName from, SqlTypeName to) {
    return WIDENING.contains(from) ? WIDENING.indexOf(to) - WIDENING.indexOf(from) : -1;
  }

  public static boolean allow(RelDataType from, RelDataType to) {
    if (from.getSqlTypeName() == to.getSqlTypeName()) {
      List<RelDataType> a = SqlTypes.parts(from);
      List<RelDataType> b = SqlTypes.parts(to);
      return a.size() == b.size()
          && IntStream.range(0, a.size()).allMatch(i -> allow(a.get(i), b.get(i)));
    }
    return from.getSqlTypeName() == SqlTypeName.NULL
        || changeNothing(from, to)
        || widening(from.getSqlTypeName(), to.getSqlTypeName()) >= 0
        || (SqlTypeUtil.isNumeric(from) && SqlTypeUtil.isDecimal(to))
        || (SqlTypes.isTimestamp(from) && SqlTypes.isTimestamp(to));
  }

  /** Whether both are text, or both bytes. Only a CAST or a table's writer changes their length. */
  public static boolean changeNothing(RelDataType from, RelDataType to) {
    return SqlTypeUtil.isString(from) && from.getFamily().equals(to.getFamily());
  }
}
