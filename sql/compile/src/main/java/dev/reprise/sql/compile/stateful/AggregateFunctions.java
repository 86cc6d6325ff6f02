package dev.reprise.sql.compile.stateful;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.compile.stateful.TotalsCode.Slot;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.operators.ExactSums;
import dev.reprise.sql.runtime.operators.Moments;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes what one aggregate function keeps, and how its result follows from that.
 *
 * @param number the call's position, which names its state
 * @param counts the Java condition under which a row counts
 * @param range if a result is made after each row, and so amid an update too, the type that must
 *     hold it
 */
record AggregateFunctions(
    Translation t,
    TotalsCode totals,
    PlanStep.Call call,
    int number,
    List<JavaValue> arguments,
    String counts,
    boolean retracts,
    @Nullable RelDataType range) {
  /** Adds the call to the totals. Returns what makes its result, once their record is known. */
  Supplier<JavaValue> add() {
    if (call.operator() instanceof UserAggregate own) {
      return new UserAggregateCode(t, own, arguments)
          .addTo(totals, "own_" + number, counts, retracts);
    }
    return switch (call.function()) {
      case "COUNT", "ROW_NUMBER" -> {
        Slot count = count();
        yield () -> stored(count);
      }
      case "SUM", "$SUM0", "AVG" -> sum();
      case "MIN", "MAX" -> extreme();
      case "VAR_POP", "VAR_SAMP", "VARIANCE", "STDDEV_POP", "STDDEV_SAMP", "STDDEV" -> variance();
      case "FIRST_VALUE" -> retracts ? listed("%s.getFirst()", type()) : kept(true);
      case "LAST_VALUE" -> retracts ? listed("%s.getLast()", type()) : kept(false);
      case "SINGLE_VALUE" -> listed("Accumulators.single(%s)", type());
      case "ARRAY_AGG" -> listed("%s", listType());
      case "LISTAGG" ->
          listed(
              "String.join("
                  + (arguments.size() == 1 ? "\",\"" : JavaSource.quote(constant(1, String.class)))
                      .replace("%", "%%")
                  + ", %s)",
              SqlTypes.of(SqlTypeName.VARCHAR));
      case "LAG" -> lag();
      // Calcite marks the rows of a subquery with it, and always with TRUE.
      case "LITERAL_AGG" -> () -> JavaValue.ofBoolean("true");
      default -> throw SqlRefused.unsupported(call.place(), "the aggregate " + call.function());
    };
  }

  /**
   * What is kept must not depend on whether a column is NOT NULL, since an upgrade may change that.
   */
  private Slot count() {
    return arguments.isEmpty() && call.filter() < 0
        ? totals.rows()
        : totals.counter("count_" + number, counts);
  }

  private Supplier<JavaValue> sum() {
    needs(SqlTypeUtil.isNumeric(type()));
    boolean average = call.function().equals("AVG");
    Slot count = count();
    Supplier<JavaValue> value;
    if (SqlTypeUtil.isApproximateNumeric(type())) {
      value = roundedSum(count, average);
    } else {
      var sum =
          new SumCode(t.source(), t.casts(), totals, number, value(), counts, call.result().type());
      value = average ? sum.average(count) : sum.sum(retracts ? range : null);
    }
    return () -> {
      JavaValue result = t.casts().cast(value.get(), call.result().type());
      return call.function().equals("$SUM0") ? result : nullIf(stored(count) + " == 0", result);
    };
  }

  private Supplier<JavaValue> roundedSum(Slot count, boolean average) {
    RelDataType sumType = average ? SqlTypes.of(SqlTypeName.DOUBLE) : type();
    Slot sum = totals.slot("sum_" + number, sumType, "0", "%s + %s");
    totals.when(
        counts,
        retracts
            ? "%s = (%s) %s.rounded()".formatted(sum, t.source().type(sumType), exactly(sum, "add"))
            : "%s += w > 0 ? %s : -1L * %2$s".formatted(sum, value()));
    return () ->
        average
            ? JavaValue.notNull("(%s / %s)".formatted(stored(sum), stored(count)), sumType)
            : stored(sum);
  }

  private Supplier<JavaValue> extreme() {
    needs(SqlTypes.parts(type()).isEmpty() && !SqlTypeUtil.isBinary(type()));
    boolean greatest = call.function().equals("MAX");
    if (!retracts && SqlTypeUtil.isIntType(type()) && t.source().type(type()).matches("long|int")) {
      return wholeExtreme(greatest ? "max" : "min", greatest ? ".MIN_VALUE" : ".MAX_VALUE");
    }
    Slot best =
        totals.slot(
            (greatest ? "max_" : "min_") + number,
            SqlTypes.nullable(type()),
            "null",
            "Accumulators.extreme(%s, %s, " + greatest + ")");
    if (retracts) {
      String values =
          totals.map(
              "sortedMap",
              "values_" + number,
              SqlTypeUtil.isCharacter(type()) ? "byte[]" : t.source().boxedType(type()),
              "Long");
      if (SqlTypeUtil.isCharacter(type())) {
        values += ", " + totals.map("map", "long_values_" + number, "byte[]", "String");
      }
      totals.when(
          counts,
          "%s = Accumulators.extreme(%s, %1$s, %s, w, %s)"
              .formatted(best, values, value(), greatest));
    } else {
      totals.when(
          counts, "%s = Accumulators.extreme(%1$s, %s, %s)".formatted(best, value(), greatest));
    }
    return () -> stored(best);
  }

  /** It needs no box, so a window can add to it in place. */
  private Supplier<JavaValue> wholeExtreme(String method, String empty) {
    Slot count = count();
    Slot best =
        totals.slot(
            method + "_" + number,
            type(),
            t.source().boxedType(type()) + empty,
            "Math." + method + "(%s, %s)");
    totals.when(counts, "%s = Math.%s(%1$s, %s)".formatted(best, method, value()));
    return () -> nullIf(stored(count) + " == 0", stored(best));
  }

  private Supplier<JavaValue> variance() {
    needs(SqlTypeUtil.isNumeric(type()));
    RelDataType real = SqlTypes.of(SqlTypeName.DOUBLE);
    Slot moments =
        totals.slot(
            "moments_" + number,
            SqlTypes.FACTORY.createJavaType(Moments.class),
            "Moments.NONE",
            null);
    totals.when(
        counts,
        retracts
            ? "%s = %s.moments(%1$s.count() + w)"
                .formatted(moments, exactly(moments, "addWithSquare"))
            : "%s = %1$s.add(%s, w)".formatted(moments, t.casts().cast(value(), real)));
    String method =
        (SqlTypeUtil.isIntType(type()) ? ".ofWholeNumbers()" : "")
            + (call.function().startsWith("VAR") ? ".variance(" : ".deviation(")
            + !call.function().endsWith("_POP")
            + ")";
    return () ->
        t.casts().cast(JavaValue.nullable(stored(moments) + method, real), call.result().type());
  }

  /**
   * Keeps exact sums beside a rounded total. They start from that total if the state lacks them.
   */
  private Slot exactly(Slot rounded, String method) {
    Slot exact =
        totals.slot(
            Scripted.OPTIONAL_FIELD + "exact_" + number,
            SqlTypes.nullable(SqlTypes.FACTORY.createJavaType(ExactSums.class)),
            "null",
            null);
    totals.when(
        counts,
        "%s = (%1$s == null ? ExactSums.of(%s) : %1$s).%s(%s, w)"
            .formatted(
                exact, rounded, method, t.casts().cast(value(), SqlTypes.of(SqlTypeName.DOUBLE))));
    return exact;
  }

  private Supplier<JavaValue> kept(boolean first) {
    Slot kept =
        totals.slot((first ? "first_" : "last_") + number, SqlTypes.nullable(type()), "null", null);
    totals.when(first ? counts + " && " + kept + " == null" : counts, kept + " = " + value());
    return () -> stored(kept);
  }

  /**
   * Keeps all values in order of arrival. The result is NULL if there are none, and else the
   * format's.
   */
  private Supplier<JavaValue> listed(String format, RelDataType result) {
    needs(!retracts || !SqlTypeUtil.isBinary(type()));
    Slot values = totals.slot("values_" + number, listType(), "List.of()", null);
    totals.when(counts, "%s = Accumulators.listed(%1$s, %s, w)".formatted(values, value()));
    return () ->
        nullIf(
            stored(values) + ".isEmpty()",
            JavaValue.nullable(format.formatted(stored(values)), result));
  }

  private Supplier<JavaValue> lag() {
    int offset = arguments.size() == 1 ? 1 : constant(1, Integer.class);
    if (retracts || call.ignoreNulls() || offset < 0) {
      throw SqlRefused.unsupported(
          call.place(), "LAG with a frame, a negative offset or IGNORE NULLS");
    }
    Slot values = totals.slot("values_" + number, listType(), "List.of()", null);
    totals.statement(
        "%s = Accumulators.recent(%1$s, %s, %d)".formatted(values, value(), offset + 1));
    JavaValue otherwise =
        arguments.size() < 3 ? t.source().nullOf(type()) : defaultOfLag(arguments.get(2));
    return () ->
        t.casts()
            .cast(
                JavaValue.nullable(
                    "(%s.size() > %d ? %1$s.getFirst() : %s)"
                        .formatted(stored(values), offset, otherwise),
                    type()),
                call.result().type());
  }

  private JavaValue defaultOfLag(JavaValue given) {
    JavaValue cut = t.source().boxed(t.casts().cast(given, type()));
    if (t.settings().follows(PlanRule.LAG_KEEPS_ITS_DEFAULT)
        || t.casts().fitsAsItIs(given.type(), type())
        || !SqlTypeUtil.inSameFamily(given.type(), type())
        || SqlTypeUtil.isApproximateNumeric(type())) {
      return cut;
    }
    JavaValue restored = t.source().boxed(t.casts().cast(cut, given.type()));
    return JavaValue.nullable(
        "CutValues.ofLag(%s, NestedValues.equal(%s, %s))"
            .formatted(cut, restored, t.source().boxed(given)),
        type());
  }

  private <T> T constant(int index, Class<T> type) {
    if (call.arguments().get(index) instanceof RexLiteral literal && !literal.isNull()) {
      return Objects.requireNonNull(literal.getValueAs(type));
    }
    throw new SqlRefused(
        call.place(), "the second argument of " + call.function() + " must be a constant");
  }

  private JavaValue nullIf(String condition, JavaValue otherwise) {
    return JavaValue.nullable(
        "(%s ? null : %s)".formatted(condition, t.source().boxed(otherwise)), otherwise.type());
  }

  private void needs(boolean supported) {
    if (!supported) {
      throw SqlRefused.unsupported(call.place(), call.function() + " of " + SqlTypes.text(type()));
    }
  }

  private JavaValue value() {
    return arguments.getFirst();
  }

  private RelDataType type() {
    return SqlTypes.nullable(value().type(), false);
  }

  private RelDataType listType() {
    return SqlTypes.FACTORY.createArrayType(SqlTypes.nullable(type()), -1);
  }

  private JavaValue stored(Slot slot) {
    return totals.get("a", slot);
  }
}
