package dev.reprise.sql.compile.stateful;

import static java.util.stream.Collectors.joining;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.runtime.operators.Accumulators;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Translates GROUP BY. One whose keys include a window's bounds gives each result only once. */
final class GroupTranslator {
  private GroupTranslator() {}

  static RowFlow translate(PlanStep.Aggregate step, boolean upserts, Translation t) {
    RowFlow input = t.translate(step.input());
    WindowColumns window = WindowColumns.among(input, step.keys());
    if (window != null) {
      return inWindows(t, window, step.keys(), step.calls(), step.fields());
    }
    AggregateCode totals =
        AggregateCode.ofEachChange(
            t, input, step.calls(), i -> range(step, step.keys().size() + i, t));
    boolean updates = input.updates() || !step.calls().isEmpty();
    List<JavaValue> keys =
        step.keys().stream()
            .map(it -> RowKey.canonical(t.source(), input.row().get("r", it)))
            .toList();
    boolean single =
        input.updates()
            && step.calls().size() == 1
            && step.calls().getFirst().function().equals("SINGLE_VALUE")
            && step.calls().getFirst().filter() < 0
            && !step.calls().getFirst().distinct();
    List<JavaValue> values =
        single
            ? List.of(
                JavaValue.nullable(
                    totals.type().get("a", 1) + ".getFirst()", totals.results().getFirst().type()))
            : totals.results();
    ResultRow result =
        ResultRow.of(t.source(), step.fields(), PlanStep.concat(keys, values), updates);
    String name = t.operator("group", state(totals, "group") + t.lifetime());
    List<TotalsCode.Settling> settlings =
        single
            ? List.of(
                new TotalsCode.Settling(
                    () -> totals.type().get("a", 0) + " == 1", Accumulators.SEVERAL_ROWS))
            : totals.settlings();
    String results = result.ofKind(upserts);
    var next = new PassingTotals(t.arithmeticAfter(step));
    // Earlier versions store an expiry otherwise in an operator that settles.
    if (input.updates()
        && !next.steps().isEmpty()
        && (!settlings.isEmpty()
            || t.settings().stateTtl().isZero()
            || t.settings().follows(PlanRule.TOTALS_MAY_PASS))) {
      String tried = next.unlessFailing(results, result.type(), t);
      // The table may still have an earlier row, and the next step deletes that by its key.
      results = upserts ? "kind == RowKind.DELETE ? %s : %s".formatted(results, tried) : tried;
      String fits = next.unlessFailing(result.inserted(), result.type(), t) + " != null";
      settlings =
          PlanStep.concat(settlings, List.of(new TotalsCode.Settling(() -> fits, next.failure())));
    }
    boolean dated = t.givesDates() && !upserts;
    RowFlow fed =
        new Reordering(t)
            .inTurn(
                input,
                step.keys(),
                Rex.range(0, keys.size()),
                DatedCode.type(result.type(), dated),
                updates);
    return t.flow(
            result.type(),
            "GroupAggregate.%s(%s, %s, %s, %s, %s, (r, a, kind) -> %s%s)"
                .formatted(
                    !settlings.isEmpty() ? "settling" : updates ? "of" : "distinct",
                    DatedCode.incoming(input, RowKey.keyBy(fed, step.keys()), step.input()),
                    name,
                    t.ttl(),
                    totals,
                    DatedCode.outgoing(result.type(), dated),
                    results,
                    settlings.isEmpty() ? "" : settle(t, name, settlings)))
        .asDated(dated)
        .asUpserts(upserts && updates);
  }

  /**
   * The type that must hold a result: the one to which the next step casts it in every row, as for
   * an output's column, or else its own.
   */
  private static RelDataType range(PlanStep.Aggregate step, int column, Translation t) {
    RelDataType own = step.fields().get(column).type();
    if (t.consumer() instanceof PlanStep.Calc calc && calc.condition().isAlwaysTrue()) {
      for (RexNode value : calc.values()) {
        if (value instanceof RexCall cast
            && cast.isA(SqlKind.CAST)
            && Rex.column(cast.getOperands().getFirst()) == column
            && SqlTypeUtil.isExactNumeric(cast.getType())
            && wholeDigits(cast.getType()) < wholeDigits(own)) {
          return cast.getType();
        }
      }
    }
    return own;
  }

  private static int wholeDigits(RelDataType number) {
    return number.getPrecision() - number.getScale();
  }

  /** Has barriers check the operator. Returns the last arguments of {@code settling}. */
  private static String settle(Translation t, String operator, List<TotalsCode.Settling> all) {
    String failure =
        JavaSource.quote(all.stream().map(TotalsCode.Settling::failure).collect(joining(". Or ")));
    t.settleAtBarriers(operator, failure);
    return ", (r, a) -> %s, %s"
        .formatted(all.stream().map(it -> it.holds().get()).collect(joining(" && ")), failure);
  }

  static RowFlow inWindows(
      Translation t,
      WindowColumns window,
      List<Integer> keys,
      List<PlanStep.Call> calls,
      List<Field> fields) {
    RowFlow input = t.undated(window.flow());
    AggregateCode totals = AggregateCode.of(t, input, calls, input.updates());
    ResultRow result =
        ResultRow.of(
            t.source(),
            fields,
            PlanStep.concat(RowKey.type(input, keys).values("k"), totals.results()),
            false);
    RowFlow results =
        t.flow(
                result.type(),
                "WindowAggregates.assigned(%s, %s, %s, %s, %s, (k, a) -> %s)"
                    .formatted(
                        RowKey.keyByWhole(input, keys),
                        t.operator("window", state(totals, "open window")),
                        window.closesAt(t),
                        totals,
                        result.token(),
                        result.inserted()))
            .withRoles(
                window.rolesAtClose(keys::indexOf, window.role().delayMillis()), input.window());
    return new Reordering(t).ofWindows(results, Rex.range(0, keys.size()));
  }

  /** What an aggregate keeps, in words for EXPLAIN. */
  static String state(AggregateCode totals, String each) {
    return (totals.hasMaps() ? "the totals and distinct values of each " : "the totals of each ")
        + each;
  }
}
