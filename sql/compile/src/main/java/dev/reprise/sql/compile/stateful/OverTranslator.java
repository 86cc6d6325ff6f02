package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.List;

/**
 * Translates aggregates with OVER, and ORDER BY, which is planned as an OVER with no aggregates.
 */
final class OverTranslator {
  private OverTranslator() {}

  static RowFlow translate(PlanStep.Over step, Translation t) {
    RowFlow input = t.translate(step.input());
    if (step.calls().isEmpty()) {
      return sort(step, input, t);
    } else if (input.updates()) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN,
          "OVER on rows that may be updated or deleted, other than ROW_NUMBER with an upper"
              + " limit,");
    } else if (step.order().size() != 1 || step.order().getFirst().descending()) {
      throw new SqlRefused(
          Place.UNKNOWN,
          "OVER must be ordered by one time column, ascending, unless it is a ROW_NUMBER with an"
              + " upper limit");
    }
    int time = step.order().getFirst().column();
    boolean bounded = step.preceding() != null;
    boolean byRows = step.rows() || step.calls().stream().allMatch(OverTranslator::hasNoFrame);
    AggregateCode totals = AggregateCode.of(t, input, step.calls(), bounded);
    List<JavaValue> results = new ArrayList<>();
    for (JavaValue value : totals.results()) {
      results.add(
          hasNoFrame(step.calls().get(results.size()))
              ? upToRow(value, totals, input.row())
              : value);
    }
    ResultRow result =
        ResultRow.of(
            t.source(), step.fields(), PlanStep.concat(input.row().values("r"), results), false);
    String frame =
        "new OverAggregate<>(%s, %s, %s, %s)"
            .formatted(
                totals,
                byRows,
                bounded ? step.preceding() + "L" : "OverAggregate.UNBOUNDED",
                t.ttl());
    String name =
        t.operator(
            "over",
            GroupTranslator.state(totals, "partition")
                + (bounded ? ", and the rows of its frame" : t.lifetime()));
    if (input.has(time, TimeRole.EVENT_TIME)) {
      String keyed = RowKey.keyBy(input, step.partition());
      RowFlow rows =
          t.flow(
                  result.type(),
                  "%s.byTime(%s, %s, %s, %s, (r, a, upToRow) -> %s)"
                      .formatted(
                          frame, keyed, name, input.dueAt(time), result.token(), result.inserted()))
              .withRoles(input.rolesWhenDue(time), null);
      return new Reordering(t).ofTimers(rows, step.partition());
    } else if (!input.has(time, TimeRole.PROCESSING_TIME)) {
      throw input.noTime("the ORDER BY of OVER", time);
    } else if (bounded && !byRows) {
      throw SqlRefused.unsupported(Place.UNKNOWN, "a RANGE of processing time");
    }
    RowFlow fed =
        new Reordering(t)
            .inTurn(input, step.partition(), step.partition(), result.type().name(), false);
    return t.flow(
            result.type(),
            "%s.byArrival(%s, %s, %s, (r, a, upToRow) -> %s)"
                .formatted(
                    frame,
                    RowKey.keyBy(fed, step.partition()),
                    name,
                    result.token(),
                    result.inserted()))
        .withRoles(fed.roles(), input.window());
  }

  private static boolean hasNoFrame(PlanStep.Call call) {
    return call.function().matches("LAG|ROW_NUMBER");
  }

  /** The result as it was before the later rows of the same time were added. */
  private static JavaValue upToRow(JavaValue result, AggregateCode totals, RowClass row) {
    JavaSource source = row.source();
    String method =
        "private %s #(%s r, %s a) { return %s; }"
            .formatted(source.type(result.type()), row.name(), totals.type().name(), result);
    return new JavaValue(source.member("f", method) + "(r, upToRow)", result.type());
  }

  private static RowFlow sort(PlanStep.Over step, RowFlow input, Translation t) {
    PlanStep.Order first = step.order().getFirst();
    if (input.updates() || first.descending() || !input.has(first.column(), TimeRole.EVENT_TIME)) {
      throw new SqlRefused(
          Place.UNKNOWN,
          "ORDER BY needs a LIMIT, unless it begins with the event time of rows that only append");
    }
    return t.flow(
            input.row(),
            "TimeSort.of(%s, %s, %s, %s, %s)"
                .formatted(
                    RowKey.keyBy(input, List.of()),
                    t.operator("sort", "the rows that are ahead of the watermark"),
                    input.row().token(),
                    input.dueAt(first.column()),
                    OrderCode.sorting(input.row(), step.order(), false)))
        .withRoles(input.rolesWhenDue(first.column()), null);
  }
}
