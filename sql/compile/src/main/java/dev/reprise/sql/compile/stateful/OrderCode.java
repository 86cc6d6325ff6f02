package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Writes an ORDER BY. */
final class OrderCode {
  private OrderCode() {}

  /** A {@code Sorting}. It may break ties by a hash of the row. */
  static String sorting(RowClass row, List<PlanStep.Order> order, boolean breakTies) {
    StringBuilder code = new StringBuilder("(r, key) -> {");
    for (PlanStep.Order term : order) {
      JavaValue value = value(row, "r", term);
      if (value.isNullable()) {
        code.append(
            " key.ascending(%s %s null); if (%1$s != null)"
                .formatted(value, term.nullsLast() ? "==" : "!="));
      }
      code.append(" key.%s(%s);".formatted(term.descending() ? "descending" : "ascending", value));
    }
    if (breakTies) {
      code.append(" key.ascending(%s);".formatted(hash(row.values("r"))));
    }
    return code + " }";
  }

  /**
   * A {@code BiPredicate} for whether its first row comes before its second, or with {@code orTied}
   * ties.
   */
  static String precedes(RowClass row, List<PlanStep.Order> order, boolean orTied) {
    StringBuilder code = new StringBuilder("(a, b) -> { int c;");
    for (PlanStep.Order term : order) {
      JavaValue a = value(row, term.descending() ? "b" : "a", term);
      JavaValue b = value(row, term.descending() ? "a" : "b", term);
      String comparison =
          (SqlTypeUtil.isCharacter(a.type())
                  ? "StringFunctions.compare(%s, %s)"
                  : SqlTypeUtil.isBinary(a.type())
                      ? "Arrays.compareUnsigned(%s, %s)"
                      : SqlTypeUtil.isDecimal(a.type())
                          ? "%s.compareTo(%s)"
                          : row.source().boxedType(a.type()) + ".compare(%s, %s)")
              .formatted(a, b);
      if (a.isNullable()) {
        comparison =
            "%s == null || %s == null ? Boolean.compare(%1$s %s null, %2$s %3$s null) : %s"
                .formatted(a, b, term.nullsLast() == term.descending() ? "!=" : "==", comparison);
      }
      code.append(" c = %s; if (c != 0) return c < 0;".formatted(comparison));
    }
    return code + " return " + orTied + "; }";
  }

  /** A hash of those values whose hash codes every JDK must agree on. */
  static String hash(List<JavaValue> values) {
    List<String> hashed =
        values.stream()
            .filter(it -> isOrdered(it.type()) && !SqlTypeUtil.isBinary(it.type()))
            .map(it -> SqlTypeUtil.isDecimal(it.type()) ? "String.valueOf(" + it + ")" : it.code())
            .toList();
    return "Objects.hash(%s)".formatted(JavaSource.list(hashed));
  }

  /** A {@code Sorting} in which all rows tie, at a later time than any that is stored. */
  static String afterAllTimes(RowClass row, PlanStep.Order time) {
    return "(r, key) -> { %s key.%s(Long.MAX_VALUE); }"
        .formatted(
            value(row, "r", time).isNullable() ? "key.ascending(" + !time.nullsLast() + ");" : "",
            time.descending() ? "descending" : "ascending");
  }

  static boolean isOrdered(RelDataType type) {
    return SqlTypes.parts(type).isEmpty();
  }

  private static JavaValue value(RowClass row, String variable, PlanStep.Order term) {
    JavaValue value = row.get(variable, term.column());
    if (!isOrdered(value.type())) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN, "ORDER BY a value of the type " + SqlTypes.text(value.type()));
    }
    return RowKey.canonical(row.source(), value);
  }
}
