package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.type.SqlTypeName;

/** Translates a filter on ROW_NUMBER into a deduplication, a top-N or a window's top-N. */
record RankTranslator(Translation t, PlanStep.Rank step, RowFlow input, boolean upserts) {
  RowFlow translate() {
    WindowColumns window = WindowColumns.among(input, step.partition());
    if (window != null) {
      ResultRow result = result("rank", false);
      RowFlow results =
          t.flow(
                  result.type(),
                  "%s.atClose(%s, %s, %s, %s, (r, rank, kind) -> %s%s)"
                      .formatted(
                          topN(),
                          undated(),
                          t.operator("top", kept() + " of each open window"),
                          window.closesAt(t),
                          result.token(),
                          skipping(),
                          result.inserted()))
              .withRoles(
                  input.withArrivals(
                      window.rolesAtClose(column -> column, window.role().delayMillis())),
                  input.window());
      return new Reordering(t).ofWindows(results, step.partition());
    } else if (step.last() == 1 && !input.updates()) {
      return deduplicate();
    }
    ResultRow result = result("rank", true);
    String call =
        step.rankName() == null && step.last() > 1 && step.first() == 1
            ? "%s.members(%s, %s, %s, (r, kind) -> %s%s)"
            : "%s.ranked(%s, %s, %s, (r, rank, kind) -> %s%s)";
    String name = t.operator("top", kept() + " of each partition" + t.lifetime());
    return t.flow(
            result.type(),
            call.formatted(
                topN(),
                incoming(inTurn(result.type(), true)),
                name,
                DatedCode.outgoing(result.type(), dated()),
                skipping(),
                result.ofKind(upserts)))
        .asDated(dated())
        .asUpserts(upserts);
  }

  private RowFlow deduplicate() {
    boolean ascending = step.order().stream().noneMatch(PlanStep.Order::descending);
    if (step.order().isEmpty() || (ascending && isBy(TimeRole.PROCESSING_TIME))) {
      String name = t.operator("first", "each key" + t.lifetime());
      RowFlow fed = inTurn(input.row(), false);
      return numbered(
              "Deduplication.first(%s, %s, %s, %s, %s)"
                  .formatted(
                      incoming(fed),
                      name,
                      t.ttl(),
                      input.row().token(),
                      DatedCode.outgoing(input.row(), dated())))
          .withRoles(fed.roles(), input.window());
    } else if (ascending && isBy(TimeRole.EVENT_TIME)) {
      int time = step.order().getFirst().column();
      RowFlow results =
          numbered(
                  "Deduplication.earliest(%s, %s, %s, %s, %s, %s)"
                      .formatted(
                          undated(),
                          t.operator("first", "each key" + t.lifetime()),
                          t.ttl(),
                          input.row().token(),
                          DatedCode.outgoing(input.row(), dated()),
                          input.dueAt(time)))
              .withRoles(input.rolesWhenDue(time), null);
      return new Reordering(t).ofTimers(results, step.partition());
    }
    ResultRow result = result("1L", true);
    String replaces = OrderCode.precedes(input.row(), order(), laterWins());
    String name = t.operator("top", "one row of each partition" + t.lifetime());
    RowFlow fed = inTurn(result.type(), true);
    return t.flow(
            result.type(),
            "Deduplication.best(%s, %s, %s, %s, %s, %s, (r, kind) -> %s)"
                .formatted(
                    incoming(fed),
                    name,
                    t.ttl(),
                    input.row().token(),
                    replaces,
                    DatedCode.outgoing(result.type(), dated()),
                    result.ofKind(upserts)))
        .asDated(dated())
        .withRoles(
            laterWins() && (isBy(TimeRole.PROCESSING_TIME) || isBy(TimeRole.EVENT_TIME))
                ? fed.roles()
                : Map.of(),
            input.window())
        .asUpserts(upserts);
  }

  /** Adds the rank, if it is wanted, to the rows of a flow that only has first ones. */
  private RowFlow numbered(String code) {
    ResultRow result = result("1L", false);
    return t.flow(
            result.type(),
            result.type().name().equals(input.row().name())
                ? code
                : "%s.map(%s, r -> %s)"
                    .formatted(
                        code,
                        DatedCode.token(result.type(), dated()),
                        DatedCode.derived(
                            result.type(), dated(), result.values(), input.asDated(dated()))))
        .asDated(dated());
  }

  private String topN() {
    // A retraction searches the rows that tie with it, so those must be few.
    boolean breakTies =
        input.updates() && !isBy(TimeRole.PROCESSING_TIME) && !isBy(TimeRole.EVENT_TIME);
    return "new TopN<%s>(%s, %s, %dL, %s, %s)"
        .formatted(
            input.row().name(),
            input.row().token(),
            isByHeldTime()
                ? OrderCode.afterAllTimes(input.row(), step.order().getFirst())
                : OrderCode.sorting(input.row(), order(), breakTies),
            step.last(),
            laterWins(),
            t.ttl());
  }

  /** Processing time is the order of arrival, which breaks ties anyway. */
  private List<PlanStep.Order> order() {
    return isBy(TimeRole.PROCESSING_TIME) || isByHeldTime() ? List.of() : step.order();
  }

  /** As in Flink, of two rows with the latest time, the last is the one that arrived later. */
  private boolean laterWins() {
    return (isBy(TimeRole.PROCESSING_TIME)
            || isByHeldTime()
            || isBy(TimeRole.EVENT_TIME)
            || isBy(TimeRole.HELD_EVENT_TIME))
        && step.order().getFirst().descending();
  }

  /** Updating rows go by its value, since a retraction must find its row. */
  private boolean isByHeldTime() {
    return isBy(TimeRole.ARRIVAL) && !isBy(TimeRole.PROCESSING_TIME) && !input.updates();
  }

  private boolean isBy(TimeRole role) {
    return step.order().size() == 1 && input.has(step.order().getFirst().column(), role);
  }

  private ResultRow result(String rank, boolean updates) {
    List<JavaValue> added =
        step.rankName() == null
            ? List.of()
            : List.of(JavaValue.notNull(rank, SqlTypes.of(SqlTypeName.BIGINT)));
    return ResultRow.of(
        t.source(), step.fields(), PlanStep.concat(input.row().values("r"), added), updates);
  }

  private String skipping() {
    return step.first() == 1 ? "" : "rank < " + step.first() + "L ? null : ";
  }

  private String kept() {
    return input.updates() ? "all rows" : "the first " + step.last() + " rows";
  }

  private boolean dated() {
    return t.givesDates() && !upserts;
  }

  private RowFlow inTurn(RowClass results, boolean updates) {
    return new Reordering(t)
        .inTurn(
            input, step.partition(), step.partition(), DatedCode.type(results, dated()), updates);
  }

  private String incoming(RowFlow fed) {
    return DatedCode.incoming(fed, RowKey.keyBy(fed, step.partition()), step.input());
  }

  private String undated() {
    return RowKey.keyBy(t.undated(input), step.partition());
  }
}
