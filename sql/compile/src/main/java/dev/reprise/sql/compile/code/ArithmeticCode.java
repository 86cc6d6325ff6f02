package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.ImplicitCasts;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Writes arithmetic on numbers, times and intervals, and comparisons. */
record ArithmeticCode(JavaSource source, CastCode casts) {
  private static final Map<String, String> METHODS =
      Map.of("+", "add", "-", "subtract", "*", "multiply", "/", "divide", "%", "remainder");
  private static final RelDataType BIGINT = SqlTypes.of(SqlTypeName.BIGINT);
  private static final RelDataType TIMESTAMP =
      SqlTypes.of(SqlTypeName.TIMESTAMP, SqlTypes.MAX_TIMESTAMP_PRECISION);
  private static final long DAY_MILLIS = 86_400_000;

  /** {@code sign} is Java's. */
  JavaValue binary(String sign, List<JavaValue> operands, RelDataType type) {
    return source.strict(
        operands,
        values -> {
          JavaValue a = values.get(0);
          JavaValue b = values.get(1);
          if (SqlTypeUtil.isDatetime(a.type()) && SqlTypeUtil.isInterval(b.type())) {
            return shifted(a, sign, b, type);
          } else if (SqlTypeUtil.isInterval(a.type()) && SqlTypeUtil.isDatetime(b.type())) {
            return shifted(b, sign, a, type);
          } else if (!isNumber(a) || !isNumber(b)) {
            throw SqlRefused.unsupported(
                Place.UNKNOWN,
                SqlTypes.text(a.type()) + " " + sign + " " + SqlTypes.text(b.type()));
          } else if (areDecimals(a, b)) {
            RelDataType exact = SqlTypeUtil.isDecimal(type) ? type : SqlTypes.decimal(38, 18);
            String code =
                sign.equals("/")
                    ? "DecimalMath.divide(%s, %s)".formatted(decimal(a), decimal(b))
                    : "%s.%s(%s)".formatted(decimal(a), METHODS.get(sign), decimal(b));
            return casts.cast(CastCode.fitted(source, JavaValue.notNull(code, exact), exact), type);
          } else if (SqlTypeUtil.isApproximateNumeric(type)) {
            return JavaValue.notNull(
                "((%s) ((%1$s) %s %s %s))"
                    .formatted(
                        source.type(SqlTypes.nullable(type, false)),
                        primitive(a),
                        sign,
                        primitive(b)),
                type);
          } else if (values.stream().anyMatch(it -> SqlTypeUtil.isApproximateNumeric(it.type()))) {
            // An interval that is multiplied or divided.
            return CastCode.number(
                source,
                JavaValue.notNull(
                    "(%s%s %s %s)"
                        .formatted(
                            SqlTypeUtil.isApproximateNumeric(a.type())
                                    && source.bits(type) == Long.SIZE
                                ? "(double) "
                                : "",
                            a,
                            sign,
                            b),
                    SqlTypes.of(SqlTypeName.DOUBLE)),
                type);
          }
          return whole(exactly(a, sign, b, type), type);
        });
  }

  JavaValue negated(JavaValue value) {
    return source.strict(
        value,
        it ->
            SqlTypeUtil.isDecimal(it.type())
                ? new JavaValue(it + ".negate()", it.type())
                : SqlTypeUtil.isApproximateNumeric(it.type())
                    ? new JavaValue("(-" + it + ")", it.type())
                    : whole(exactly("0", "-", it, it.type()), it.type()));
  }

  /** The code of a long, from that of two whole numbers. An overflow names the type. */
  private String exactly(Object a, String sign, Object b, RelDataType type) {
    return sign.equals("%")
        ? "((long) %s %% %s)".formatted(a, b)
        : "%s.%s(%s, %s)".formatted(source.overflow(type), METHODS.get(sign), a, b);
  }

  /** Narrows the code of a long to a type. */
  private JavaValue whole(String code, RelDataType type) {
    return CastCode.number(source, JavaValue.notNull(code, BIGINT), type);
  }

  private JavaValue shifted(JavaValue given, String sign, JavaValue interval, RelDataType type) {
    JavaValue time =
        given.type().getSqlTypeName() == type.getSqlTypeName() ? given : casts.cast(given, type);
    boolean months = interval.type().getFamily() == SqlTypeFamily.INTERVAL_YEAR_MONTH;
    JavaValue by = sign.equals("-") ? negated(interval) : interval;
    return JavaValue.notNull(
        switch (type.getSqlTypeName()) {
          case DATE ->
              months
                  ? "TimeFunctions.addMonthsToDate(%s, %s)".formatted(time, by)
                  : whole("(%s + %s / %sL)".formatted(time, by, DAY_MILLIS), type).code();
          case TIME ->
              months
                  ? time.code()
                  : "Math.floorMod(%s + %s %% %s, %3$s)".formatted(time, by, DAY_MILLIS);
          default ->
              months
                  ? "TimeFunctions.addMonths(%s, %s)".formatted(time, by)
                  : exactly(time, "+", exactly(by, "*", "1000", type), type);
        },
        type);
  }

  /** TIMESTAMPADD to a timestamp, in a unit that is finer than an interval's. */
  JavaValue finelyShifted(TimeUnit unit, JavaValue amount, JavaValue time, RelDataType type) {
    return source.strict(
        List.of(casts.cast(time, type), amount),
        it ->
            JavaValue.notNull(
                exactly(
                    it.get(0),
                    "+",
                    "Math.floorDiv((long) %s, %dL)"
                        .formatted(it.get(1), unit == TimeUnit.NANOSECOND ? 1000 : 1),
                    type),
                type));
  }

  /** TIMESTAMPDIFF: how many whole units the second time is after the first. */
  JavaValue difference(TimeUnit unit, List<JavaValue> times, RelDataType type) {
    boolean instants =
        times.stream()
            .allMatch(
                it -> it.type().getSqlTypeName() == SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE);
    if (unit.multiplier == null || unit.multiplier.longValue() == 0) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "TIMESTAMPDIFF in " + unit);
    }
    return source.strict(
        times.stream().map(it -> instants ? it : casts.cast(it, TIMESTAMP)).toList(),
        it -> {
          String amount =
              unit.yearMonth
                  ? "TimeFunctions.monthsBetween(%s, %s)".formatted(it.get(0), it.get(1))
                  : exactly(it.get(1), "-", it.get(0), type) + " / 1000";
          return whole("(%s / %sL)".formatted(amount, unit.multiplier.longValue()), type);
        });
  }

  /** {@code sign} is Java's. */
  JavaValue compare(String sign, List<JavaValue> operands) {
    int text = SqlTypeUtil.isCharacter(operands.getFirst().type()) ? 0 : 1;
    RelDataType number = operands.get(1 - text).type();
    if (!SqlTypeUtil.isCharacter(operands.get(text).type())
        || !SqlTypeUtil.isExactNumeric(number)) {
      return compareCast(sign, operands);
    }
    int harmless =
        switch (sign) {
          case ">=", "<" -> 1;
          case "<=", ">" -> -1;
          default -> 0;
        };
    return source.strict(
        operands,
        given -> {
          List<JavaValue> checked = new ArrayList<>(given);
          checked.set(
              text,
              JavaValue.notNull(
                  "CutValues.comparedWith(%s, %s, %d, %s, %d)"
                      .formatted(
                          given.get(text),
                          decimal(given.get(1 - text)),
                          number.getScale(),
                          SqlTypeUtil.isDecimal(number),
                          text == 0 ? harmless : -harmless),
                  given.get(text).type()));
          return compareCast(sign, checked);
        });
  }

  private JavaValue compareCast(String sign, List<JavaValue> operands) {
    return source.strict(
        alike(
            casts.comparedWith(operands.get(0), operands.get(1).type()),
            casts.comparedWith(operands.get(1), operands.get(0).type())),
        values -> {
          JavaValue a = values.get(0);
          JavaValue b = values.get(1);
          String not = sign.equals("!=") ? "!" : "";
          boolean equality = sign.equals("==") || sign.equals("!=");
          if (areDecimals(a, b)) {
            return JavaValue.ofBoolean(
                "(%s.compareTo(%s) %s 0)".formatted(decimal(a), decimal(b), sign));
          } else if (source.isPrimitive(a.type()) || isNumber(a)) {
            return JavaValue.ofBoolean(
                SqlTypeUtil.isBoolean(a.type())
                    ? "(Boolean.compare(%s, %s) %s 0)".formatted(a, b, sign)
                    : "(%s %s %s)".formatted(primitive(a), sign, primitive(b)));
          } else if (SqlTypeUtil.isCharacter(a.type())) {
            return JavaValue.ofBoolean(
                equality
                    ? "%s%s.equals(%s)".formatted(not, a, b)
                    : "(StringFunctions.compare(%s, %s) %s 0)".formatted(a, b, sign));
          } else if (SqlTypeUtil.isBinary(a.type())) {
            return JavaValue.ofBoolean(
                "(Arrays.compareUnsigned(%s, %s) %s 0)".formatted(a, b, sign));
          } else if (equality) {
            return JavaValue.ofBoolean("%sNestedValues.equal(%s, %s)".formatted(not, a, b));
          }
          throw SqlRefused.unsupported(Place.UNKNOWN, sign + " on " + SqlTypes.text(a.type()));
        });
  }

  /** Numbers of different types are left as they are, since each can be compared with any other. */
  private List<JavaValue> alike(JavaValue a, JavaValue b) {
    if ((isNumber(a) && isNumber(b)) || ImplicitCasts.changeNothing(a.type(), b.type())) {
      return List.of(a, b);
    }
    RelDataType common =
        SqlTypeUtil.isCharacter(a.type())
            ? b.type()
            : SqlTypeUtil.isCharacter(b.type())
                ? a.type()
                : SqlTypes.FACTORY.leastRestrictive(List.of(a.type(), b.type()));
    if (common == null) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN,
          "comparing " + SqlTypes.text(a.type()) + " with " + SqlTypes.text(b.type()));
    }
    return List.of(casts.cast(a, common), casts.cast(b, common));
  }

  private static boolean isNumber(JavaValue value) {
    return SqlTypeUtil.isNumeric(value.type()) || SqlTypeUtil.isInterval(value.type());
  }

  private static boolean areDecimals(JavaValue a, JavaValue b) {
    return Stream.of(a.type(), b.type()).anyMatch(SqlTypeUtil::isDecimal)
        && Stream.of(a.type(), b.type()).noneMatch(SqlTypeUtil::isApproximateNumeric);
  }

  private static String decimal(JavaValue exact) {
    return SqlTypeUtil.isDecimal(exact.type()) ? exact.code() : "BigDecimal.valueOf(" + exact + ")";
  }

  private static String primitive(JavaValue number) {
    return SqlTypeUtil.isDecimal(number.type()) ? number + ".doubleValue()" : number.code();
  }
}
