package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Casts the operands that Calcite would cut to another's type to one that holds them. */
record WideOperands(Function<SqlNode, RelDataType> types) {
  /** The digits before as many places hold any BIGINT. */
  private static final int PLACES = 18;

  private static final int DIGITS = 38;

  /** A value that is compared, and how to replace it unless it is a column of a subquery. */
  private record Compared(SqlNode node, RelDataType type, @Nullable Consumer<SqlNode> replace) {
    /** A constant that spells a whole number takes the other side's type, as it always has. */
    boolean mayHaveAFraction() {
      return SqlTypeUtil.isCharacter(type)
          && !(node instanceof SqlCharStringLiteral text
              && text.getValueAs(String.class).matches("-?[0-9]+"));
    }
  }

  /** If the call compares text with an exact number, makes both decimals. */
  void ofComparison(SqlCall call) {
    if (!call.isA(SqlKind.BINARY_COMPARISON)
        && !List.of(SqlKind.IN, SqlKind.NOT_IN, SqlKind.BETWEEN, SqlKind.SOME, SqlKind.ALL)
            .contains(call.getKind())) {
      return;
    }
    List<List<Compared>> rows = new ArrayList<>();
    for (int at : Rex.range(0, call.operandCount())) {
      if (call.operand(at) instanceof SqlNodeList list) {
        Rex.range(0, list.size()).forEach(i -> rows.add(row(list.get(i), it -> list.set(i, it))));
      } else {
        rows.add(row(call.operand(at), it -> call.setOperand(at, it)));
      }
    }
    for (int column : Rex.range(0, rows.stream().mapToInt(List::size).min().orElse(0))) {
      widen(rows.stream().map(it -> it.get(column)).toList());
    }
  }

  private List<Compared> row(SqlNode node, Consumer<SqlNode> replace) {
    if (node.getKind() == SqlKind.ROW && node instanceof SqlCall row) {
      return Rex.range(0, row.operandCount()).stream()
          .flatMap(i -> row(row.operand(i), it -> row.setOperand(i, it)).stream())
          .toList();
    }
    RelDataType type = types.apply(node);
    if (type.isStruct()) {
      return SqlTypes.parts(type).stream().map(it -> new Compared(node, it, null)).toList();
    }
    return List.of(new Compared(node, type, replace));
  }

  private static void widen(List<Compared> values) {
    List<RelDataType> numbers =
        values.stream().map(Compared::type).filter(SqlTypeUtil::isExactNumeric).toList();
    if (numbers.isEmpty() || values.stream().noneMatch(Compared::mayHaveAFraction)) {
      return;
    }
    int whole = numbers.stream().mapToInt(it -> it.getPrecision() - it.getScale()).max().orElse(0);
    int scale = numbers.stream().mapToInt(RelDataType::getScale).max().orElse(0);
    RelDataType wide = SqlTypes.decimal(DIGITS, Math.min(DIGITS - whole, Math.max(PLACES, scale)));
    // Text that can't be replaced takes the numbers' type, so those are widened in its place.
    boolean all = values.stream().anyMatch(it -> it.replace == null && it.mayHaveAFraction());
    for (Compared value : values) {
      if (value.replace != null && (all || SqlTypeUtil.isCharacter(value.type))) {
        value.replace.accept(cast(value.node, wide));
      }
    }
  }

  /** If the call is a LAG whose column can't hold its default, widens the column. */
  void ofLag(SqlCall call) {
    if (!call.getOperator().getName().equalsIgnoreCase("LAG") || call.operandCount() != 3) {
      return;
    }
    RelDataType column = types.apply(call.operand(0));
    RelDataType other = types.apply(call.operand(2));
    RelDataType wide = null;
    if (SqlTypeUtil.isString(column) && SqlTypeUtil.inSameFamily(column, other)) {
      boolean padded =
          SqlTypeName.CHAR == column.getSqlTypeName()
              || SqlTypeName.BINARY == column.getSqlTypeName();
      boolean longer = SqlTypes.isUnlimited(other) || other.getPrecision() > column.getPrecision();
      if (!SqlTypes.isUnlimited(column)
          && (longer || (padded && !SqlTypeUtil.equalSansNullability(column, other)))) {
        wide =
            SqlTypes.of(SqlTypeUtil.isBinary(column) ? SqlTypeName.VARBINARY : SqlTypeName.VARCHAR);
      }
    } else if (SqlTypeUtil.isExactNumeric(column)
        ? SqlTypeUtil.isApproximateNumeric(other)
            || (SqlTypeUtil.isDecimal(other) && other.getScale() > column.getScale())
        : SqlTypeUtil.isDatetime(column)
            && SqlTypeUtil.isDatetime(other)
            && other.getPrecision() > column.getPrecision()) {
      wide = SqlTypes.FACTORY.leastRestrictive(List.of(column, other));
    }
    if (wide != null && !SqlTypeUtil.equalSansNullability(wide, column)) {
      call.setOperand(0, cast(call.operand(0), wide));
    }
  }

  static SqlNode cast(SqlNode node, RelDataType type) {
    return SqlStdOperatorTable.CAST.createCall(
        node.getParserPosition(), node, SqlTypeUtil.convertTypeToSpec(type));
  }
}
