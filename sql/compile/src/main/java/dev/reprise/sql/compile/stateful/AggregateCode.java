package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.jspecify.annotations.Nullable;

/**
 * A generated {@code Aggregator}.
 *
 * @param code makes an instance
 * @param results each call's result, from the totals in the variable {@code a}
 * @param settlings what must hold whenever no update is in flight
 */
record AggregateCode(
    String code,
    RowClass type,
    List<JavaValue> results,
    boolean merges,
    boolean hasMaps,
    List<TotalsCode.Settling> settlings) {
  /** {@code retracts} says whether rows may be taken out of the totals again. */
  static AggregateCode of(
      Translation t, RowFlow input, List<PlanStep.Call> calls, boolean retracts) {
    return of(t, input, calls, retracts, _ -> null);
  }

  /**
   * For GROUP BY, which makes a result after each row. {@code ranges} gives the type that must hold
   * each call's.
   */
  static AggregateCode ofEachChange(
      Translation t,
      RowFlow input,
      List<PlanStep.Call> calls,
      IntFunction<@Nullable RelDataType> ranges) {
    return of(t, input, calls, input.updates(), ranges);
  }

  private static AggregateCode of(
      Translation t,
      RowFlow input,
      List<PlanStep.Call> calls,
      boolean retracts,
      IntFunction<@Nullable RelDataType> ranges) {
    TotalsCode totals = new TotalsCode(t.source());
    List<String> conditions = CountedRows.conditions(t, totals, input.row(), calls, retracts);
    List<Supplier<JavaValue>> results = new ArrayList<>();
    for (int i = 0; i < calls.size(); i++) {
      PlanStep.Call call = calls.get(i);
      List<JavaValue> arguments =
          call.arguments().stream().map(t.expressions(input.row().values("r"))::value).toList();
      var function =
          new AggregateFunctions(
              t, totals, call, i + 1, arguments, conditions.get(i), retracts, ranges.apply(i));
      Supplier<JavaValue> result = t.source().at(call.place(), function::add);
      results.add(() -> t.source().at(call.place(), result));
    }
    return new AggregateCode(
        totals.declare(input.row()),
        totals.type(),
        results.stream().map(Supplier::get).toList(),
        totals.merges(),
        totals.hasMaps(),
        totals.settlings());
  }

  @Override
  public String toString() {
    return code;
  }
}
