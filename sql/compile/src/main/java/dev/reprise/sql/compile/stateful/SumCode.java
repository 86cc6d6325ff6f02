package dev.reprise.sql.compile.stateful;

import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.stateful.TotalsCode.Slot;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.functions.OverflowGuard;
import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes SUM or AVG of whole numbers or decimals. What is kept is exact however large it grows, so
 * only a result can overflow.
 *
 * @param counts the Java condition under which a row counts
 */
record SumCode(
    JavaSource source,
    CastCode casts,
    TotalsCode totals,
    int number,
    JavaValue value,
    String counts,
    RelDataType result) {
  private static final RelDataType BIGINT = SqlTypes.of(SqlTypeName.BIGINT);

  Supplier<JavaValue> average(Slot count) {
    Slot sum = sumSlot();
    Slot carries = carries(sum, true);
    add(sum);
    return () ->
        isDecimal()
            ? fitted(
                "DecimalMath.divide(%s, BigDecimal.valueOf(%s))"
                    .formatted(stored(sum), stored(count)))
            : JavaValue.notNull(
                "OverflowGuard.average(%s, %s, %s)"
                    .formatted(stored(sum), stored(carries), stored(count)),
                BIGINT);
  }

  /**
   * {@code range} is null unless results are made between a retraction and its insertion. A sum
   * that this type can't hold there shows its last value that it could, and must be back by the
   * barrier.
   */
  Supplier<JavaValue> sum(@Nullable RelDataType range) {
    Slot sum = sumSlot();
    if (range == null) {
      Slot carries = carries(sum, source.bits(result) == Long.SIZE);
      add(sum);
      return () -> total(stored(sum), stored(carries));
    }
    String before = "before" + number;
    Slot carries = carries(sum, source.bits(result) == Long.SIZE);
    Slot held =
        totals.slot(
            Scripted.OPTIONAL_FIELD + "held_" + number,
            SqlTypes.nullable(sum.field().type()),
            "null",
            null);
    totals.statement("var %s = %s".formatted(before, sum));
    add(sum);
    // A running decimal may have more digits than any type has.
    JavaValue running =
        isDecimal()
            ? CastCode.fitted(
                "OverflowGuard.SILENT", JavaValue.notNull(sum.toString(), result), result)
            : new JavaValue(sum.toString(), BIGINT);
    String fits =
        (carries == null ? "" : carries + " == 0 && ")
            + source.boxed(casts.sought(running, range))
            + " != null";
    totals.statement(
        "if (%s) %s = null; else if (%2$s == null) %2$s = %s".formatted(fits, held, before));
    totals
        .settlings()
        .add(
            new TotalsCode.Settling(
                () -> stored(held) + " == null",
                OverflowGuard.complaint("a sum", source.target(range))));
    return () ->
        total("(%s == null ? %s : %1$s)".formatted(stored(held), stored(sum)), stored(null));
  }

  private Slot sumSlot() {
    return isDecimal()
        ? totals.slot(
            "sum_" + number,
            SqlTypes.nullable(value.type(), false),
            "BigDecimal.ZERO",
            "%s.add(%s)")
        : totals.slot("sum_" + number, BIGINT, "0", "%s + %s");
  }

  /**
   * Counts how often a long has wrapped around, before a row is added to it. A sum of narrower
   * numbers has overflowed its own type long before, so {@code wanted} may be false.
   */
  private @Nullable Slot carries(Slot sum, boolean wanted) {
    if (!wanted || isDecimal()) {
      return null;
    }
    Slot carries =
        totals.slot(
            Scripted.OPTIONAL_FIELD + "carries_" + number,
            BIGINT,
            "0",
            "%s + %s + OverflowGuard.carry(%s, %s, 1)");
    totals.when(counts, "%s += OverflowGuard.carry(%s, %s, w)".formatted(carries, sum, value));
    return carries;
  }

  private void add(Slot sum) {
    totals.when(
        counts,
        (isDecimal()
                ? "%s = w > 0 ? %1$s.add(%s) : %1$s.subtract(%2$s)"
                : "%s += w > 0 ? %s : -1L * %2$s")
            .formatted(sum, value));
  }

  private JavaValue total(String sum, String carries) {
    return isDecimal()
        ? fitted(sum)
        : JavaValue.notNull(
            "%s.total(%s, %s)".formatted(source.overflow(result), sum, carries), BIGINT);
  }

  private JavaValue fitted(String decimal) {
    return CastCode.fitted(source, JavaValue.notNull(decimal, result), result);
  }

  /** A count that is not kept is 0. */
  private String stored(@Nullable Slot slot) {
    return slot == null ? "0" : totals.get("a", slot).code();
  }

  private boolean isDecimal() {
    return SqlTypeUtil.isDecimal(value.type());
  }
}
