package dev.reprise.sql.compile.stateful;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/**
 * Translates a join FOR SYSTEM_TIME AS OF: by event time with versions, and by processing time with
 * a file.
 */
final class TemporalJoinTranslator {
  private TemporalJoinTranslator() {}

  static RowFlow translate(PlanStep.TemporalJoin step, Translation t) {
    RowFlow left = t.translate(step.left());
    if (left.has(step.time(), TimeRole.PROCESSING_TIME)) {
      RowFlow asked = LookupTranslator.translate(step, left, t);
      return asked == null ? lookup(step, left, t) : asked;
    } else if (!left.has(step.time(), TimeRole.EVENT_TIME)) {
      throw left.noTime("FOR SYSTEM_TIME AS OF", step.time());
    } else if (left.updates()) {
      // A retraction comes after the version that its row was joined with has been forgotten.
      throw SqlRefused.unsupported(
          Place.UNKNOWN, "a temporal join of rows that may be updated or deleted");
    }
    Set<Integer> key = UniqueKey.of(step.right());
    if (key == null) {
      throw notVersioned();
    }
    PlanStep table = withAllVersions(step.right());
    UndatedDeletions undated = UndatedDeletions.in(table);
    UndatedDeletions dating = t.settings().follows(PlanRule.DELETIONS_ARE_DATED) ? undated : null;
    RowFlow all = versions(dating == null ? table : dating.unfiltered(), key, t);
    int rightTime =
        Rex.range(0, all.row().fields().size()).stream()
            .filter(it -> all.has(it, TimeRole.EVENT_TIME))
            .findFirst()
            .orElseThrow(TemporalJoinTranslator::notVersioned);
    if ((all.updates() && !all.upserts()) || hidesVersions(step.right())) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN, "a filter on a versioned table, other than in the join's ON,");
    }
    String name =
        t.operator(
            "join", "each key's latest version, and the rows that are ahead of the watermark");
    long lead = t.holdsWatermarkBack(table) ? 1 : 0;
    String timing = "new TemporalJoins.Timing(%dL, %s)".formatted(lead, undated != null);
    requireFileOrder(table, timing, dating != null, t);
    RowFlow right =
        dating == null
            ? all
            : t.flow(dating.row(all, t), dating.dated(all, rightTime, t))
                .withRoles(all.roles(), null);
    JoinSides sides = new JoinSides(t, left, right, step.condition());
    sides.requireLikeTimes(step.time(), rightTime);
    List<JoinSides.Equality> keys =
        key.stream()
            .map(column ->
                sides.equalities().stream()
                    .filter(it -> UniqueKey.source(it.right()) == column + sides.split())
                    .findFirst()
                    .orElseThrow(() ->
                        new SqlRefused(
                            Place.UNKNOWN,
                            "a temporal join must compare each column of the right table's key for"
                                + " equality, and this one leaves out "
                                + right.row().fields().get(column).name())))
            .toList();
    long delay =
        Math.max(left.role(step.time()).delayMillis(), right.role(rightTime).delayMillis());
    ResultRow result = sides.result(step.fields(), step.type(), false);
    String joined =
        "(a, b) -> { if (b == null || !(%s)) %s; return %s; }"
            .formatted(
                sides.expressions().isTrue(step.condition()),
                step.type().isOuterJoin() ? "b = null" : "return null",
                result.inserted());
    RowFlow results =
        t.flow(
                result.type(),
                "TemporalJoins.asOf(%s, %s, %s, %s, %s, %s)"
                    .formatted(
                        timed(sides.keyed(keys, true), left, step.time(), delay, false),
                        timed(sides.keyed(keys, false), right, rightTime, delay, dating != null),
                        timing,
                        name,
                        result.token(),
                        joined))
            .withRoles(
                left.withArrivals(
                    Map.of(step.time(), TimeRole.EVENT_TIME.behind(delay, delay + lead == 0))),
                null);
    return new Reordering(t).ofTimers(results, it -> sides.dividesOnlyBy(keys, it));
  }

  /** Stops the script if the order of a folder's files would misplace a change. */
  private static void requireFileOrder(
      PlanStep versions, String timing, boolean datesDeletions, Translation t) {
    PlanStep.Scan scan = Calcs.scanBeneath(versions);
    if (scan == null || !scan.table().ordersFilesByTime(t.settings())) {
      return;
    }
    RowFlow changes = t.withOrigins(scan);
    List<JavaValue> values = changes.row().values("r");
    List<JavaValue> origin = values.subList(scan.fields().size(), values.size());
    String table = JavaSource.quote(scan.table().name());
    if (datesDeletions) {
      t.statement(
          "FileOrder.require(%s.keyBy(Long.class, r -> 0L), %s, %s, r -> %s, r -> %s)"
              .formatted(
                  changes,
                  t.orderingOperator(
                      "files",
                      "check that deletions are read in order",
                      "the times of the newest change and deletion"),
                  table,
                  origin.get(0),
                  origin.get(1)));
    }
    t.statement(
        "FileOrder.requireForEachKey(%s, %s, %s, %s, r -> new FileOrder.Sent(%s, %s, %s))"
            .formatted(
                RowKey.keyBy(
                    changes,
                    scan.table().primaryKey().stream().map(scan.columns()::indexOf).toList()),
                timing,
                t.orderingOperator(
                    "order",
                    "check that each key's changes are read in order",
                    "when each key's latest changes were sent"),
                table,
                origin.get(0),
                origin.get(1),
                origin.get(3)));
  }

  /**
   * A view of each key's last row is replaced by all the rows beneath it. The deduplication would
   * drop a version that is on time, if a newer one happened to arrive first.
   */
  private static RowFlow versions(PlanStep table, Set<Integer> key, Translation t) {
    PlanStep.Calc calc = Calcs.asCalc(table);
    if (!(calc.input() instanceof PlanStep.Rank rank)
        || rank.last() != 1
        || rank.order().size() != 1
        || !rank.order().getFirst().descending()
        || !rank.partition().containsAll(Rex.used(List.of(calc.condition())))) {
      return t.upserts(table, key);
    }
    List<RexNode> columns =
        PlanStep.concat(
            Rex.columns(rank.input().fields()),
            List.of(SqlTypes.REX.makeBigintLiteral(BigDecimal.ONE)));
    PlanStep ranked = Calcs.project(rank.origin(), rank.input(), columns, Calcs.names(rank));
    RowFlow all =
        t.translate(Calcs.of(calc.origin(), ranked, calc.condition(), calc.values(), calc.names()));
    int time =
        calc.values().stream().map(Rex::column).toList().indexOf(rank.order().getFirst().column());
    if (all.updates() || !all.has(time, TimeRole.EVENT_TIME)) {
      throw notVersioned();
    }
    return all.withRoles(Map.of(time, all.role(time)), null);
  }

  /** A folder's changes are taken as they come, since the latest alone would not do. */
  private static PlanStep withAllVersions(PlanStep step) {
    return switch (step) {
      case PlanStep.Calc it ->
          new PlanStep.Calc(
              it.origin(), withAllVersions(it.input()), it.condition(), it.values(), it.names());
      case PlanStep.Normalize it when !it.folders().isEmpty() ->
          throw SqlRefused.unsupported(
              Place.UNKNOWN, "a versioned table that is partitioned by more than its key");
      case PlanStep.Normalize it when it.need() == PlanStep.Normalize.Need.UNORDERED -> it.input();
      default -> step;
    };
  }

  /** Whether a filter may pass one version of a key and not the next. */
  private static boolean hidesVersions(PlanStep step) {
    return step instanceof PlanStep.Calc calc
        && (hidesVersions(calc.input())
            || !Objects.requireNonNull(UniqueKey.of(calc.input()))
                .containsAll(Rex.used(List.of(calc.condition()))));
  }

  private static RowFlow lookup(PlanStep.TemporalJoin step, RowFlow left, Translation t) {
    Table table = fixedTable(step.right());
    if (table == null) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN,
          "a lookup in anything but a filesystem table that only appends, and has no WATERMARK or"
              + " source.monitor-interval,");
    } else if (!advances(step.left())) {
      throw new SqlRefused(
          Place.UNKNOWN,
          "a lookup join waits for its table by the watermark, so each unbounded table on its left"
              + " needs a WATERMARK");
    }
    JoinSides sides = new JoinSides(t, left, t.translate(step.right()), step.condition());
    ResultRow result = sides.result(step.fields(), step.type(), left.updates());
    Map<Integer, TimeRole> roles = new TreeMap<>(left.roles());
    roles.replaceAll((_, role) -> role.behind(role.delayMillis(), false));
    return t.flow(
            result.type(),
            new Reordering(t).lookup(sides, step.type(), result, t.lookupOperator(table)))
        .withRoles(roles, left.window());
  }

  /** {@code dated} is whether a change lacks a time only if its partition has yet to have one. */
  private static String timed(String keyed, RowFlow flow, int time, long delay, boolean dated) {
    String why =
        "a deletion in a versioned table has no time; for upsert-kafka, put the WATERMARK on a"
            + " column that is METADATA FROM 'timestamp'";
    JavaValue micros = flow.row().get("r", time);
    return "new TemporalJoins.Timed<>(%s, %s, r -> Micros.toMillis(%s) + %dL)"
        .formatted(
            keyed,
            flow.row().token(),
            dated
                ? "Objects.requireNonNullElse(%s, Long.MIN_VALUE)".formatted(micros)
                : "Objects.requireNonNull(%s, %s)".formatted(micros, JavaSource.quote(why)),
            delay);
  }

  private static SqlRefused notVersioned() {
    return new SqlRefused(
        Place.UNKNOWN,
        "a temporal join needs a table with a PRIMARY KEY and a WATERMARK, or a view of each key's"
            + " latest row and its time");
  }

  private static @Nullable Table fixedTable(PlanStep step) {
    return switch (step) {
      case PlanStep.Calc it -> fixedTable(it.input());
      case PlanStep.Scan it ->
          isBoundedFile(it.table())
                  && it.table().watermark() == null
                  && it.table().changes() == Table.Changes.INSERTS
              ? it.table()
              : null;
      default -> null;
    };
  }

  /** Whether each table beneath the step either has a watermark or comes to an end. */
  private static boolean advances(PlanStep step) {
    return step instanceof PlanStep.Scan it
        ? it.table().watermark() != null
            || isBoundedFile(it.table())
            || !it.table().options().get("number-of-rows", "").isEmpty()
        : step.inputs().stream().allMatch(TemporalJoinTranslator::advances);
  }

  private static boolean isBoundedFile(Table table) {
    return table.options().get("connector", "").equalsIgnoreCase("filesystem")
        && table.options().get("source.monitor-interval", "").isEmpty();
  }
}
