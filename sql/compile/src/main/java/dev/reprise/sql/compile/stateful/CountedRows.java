package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.functions.UserAggregate;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Decides which rows count for each aggregate, given its FILTER, its DISTINCT and its NULLs. */
final class CountedRows {
  private static final Set<String> TAKING_NULLS = Set.of("ARRAY_AGG", "LAG", "SINGLE_VALUE");

  private CountedRows() {}

  /** Returns a Java condition for each call. DISTINCT calls of the same columns share one map. */
  static List<String> conditions(
      Translation t, TotalsCode totals, RowClass row, List<PlanStep.Call> calls, boolean retracts) {
    List<String> conditions = new ArrayList<>();
    Map<List<Integer>, List<Integer>> sharing = new LinkedHashMap<>();
    for (PlanStep.Call call : calls) {
      List<Integer> columns = List.copyOf(Rex.used(call.arguments()));
      List<String> terms = new ArrayList<>();
      if (call.filter() >= 0) {
        terms.add("Boolean.TRUE.equals(" + row.get("r", call.filter()) + ")");
      }
      columns.stream()
          .map(it -> row.get("r", it))
          .filter(it -> it.isNullable() && !takesNulls(call))
          .forEach(it -> terms.add(it + " != null"));
      if (call.distinct() && !call.function().matches("MIN|MAX")) {
        List<Integer> others = sharing.computeIfAbsent(columns, _ -> new ArrayList<>());
        if (others.size() == Long.SIZE) {
          throw SqlRefused.unsupported(
              call.place(), "having more than 64 DISTINCT aggregates of one value");
        }
        others.add(conditions.size());
      }
      conditions.add(terms.isEmpty() ? "true" : String.join(" && ", terms));
    }
    sharing.forEach((columns, indexes) -> {
      String name = "distinct_" + (indexes.getFirst() + 1);
      List<String> bits = new ArrayList<>();
      for (int index : indexes) {
        long bit = 1L << bits.size();
        bits.add("(%s ? %dL : 0)".formatted(conditions.get(index), bit));
        conditions.set(index, "(%s & %dL) != 0".formatted(name, bit));
      }
      totals.statement("long %s = %s".formatted(name, String.join(" | ", bits)));
      List<JavaValue> values =
          columns.stream().map(it -> RowKey.shortened(t.source(), row.get("r", it))).toList();
      if (!retracts
          && values.size() == 1
          && SqlTypeUtil.isIntType(values.getFirst().type())
          && indexes.stream().noneMatch(it -> takesNulls(calls.get(it)))) {
        totals.when(
            name + " != 0",
            "%s = Accumulators.firstSeen(%s, %s, %1$s, %d)"
                .formatted(
                    name, totals.map("map", name, "Long", "Long"), values.getFirst(), bits.size()));
        return;
      }
      // The names are positions, so that renaming a column keeps the state.
      RowClass key =
          t.source()
              .record(
                  IntStream.range(0, columns.size())
                      .mapToObj(i -> new Field("value_" + (i + 1), values.get(i).type()))
                      .toList(),
                  false);
      String seen = totals.map("map", name, key.name(), retracts ? "long[]" : "Long");
      String value = key.create(values);
      totals.when(
          name + " != 0",
          retracts
              ? "%s = Accumulators.recount(%s, %s, %1$s, %d, w)"
                  .formatted(name, seen, value, bits.size())
              : "%s = Accumulators.firstSeen(%s, %s, %1$s)".formatted(name, seen, value));
    });
    return conditions;
  }

  private static boolean takesNulls(PlanStep.Call call) {
    return (TAKING_NULLS.contains(call.function()) || call.operator() instanceof UserAggregate)
        && !call.ignoreNulls();
  }
}
