package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.calcite.rel.core.JoinRelType;

/**
 * Translates a join. If its condition bounds how long a row can find partners, it is kept no
 * longer.
 */
record JoinTranslator(Translation t, PlanStep.Join step, JoinSides sides) {
  static RowFlow translate(PlanStep.Join step, Translation t) {
    var distinct = new DistinctSides(t, step);
    JoinSides sides =
        new JoinSides(t, distinct.translate(true), distinct.translate(false), step.condition());
    return new JoinTranslator(t, step, sides).translate();
  }

  private RowFlow translate() {
    if (sides.left().updates() || sides.right().updates()) {
      return regular();
    }
    List<JoinSides.Equality> bounds =
        sides.equalities().stream().filter(this::comparesLikeTimes).toList();
    WindowColumns left =
        WindowColumns.among(
            sides.left(), bounds.stream().map(it -> Rex.column(it.left())).toList());
    WindowColumns right =
        WindowColumns.among(sides.right(), bounds.stream().map(this::rightColumn).toList());
    if (left != null && right != null) {
      return window(left, right);
    }
    TimeBounds interval = TimeBounds.of(sides);
    return interval == null ? regular() : interval(interval);
  }

  private RowFlow regular() {
    boolean updates =
        sides.left().updates() || sides.right().updates() || step.type().isOuterJoin();
    if (updates && Rex.varying(step.condition()).isPresent()) {
      throw SqlRefused.unsupported(
          Place.UNKNOWN,
          "a clock or a random value in the condition of a join whose results change");
    }
    var distinct = new DistinctSides(t, step);
    return call(
        "RegularJoin.of",
        "all rows of both sides" + t.lifetime(),
        updates,
        sides.canPair(true),
        sides.canPair(false),
        t.ttl(),
        distinct.repeats(true) + ", " + distinct.repeats(false) + renewals(distinct));
  }

  private String renewals(DistinctSides distinct) {
    if (!distinct.hasRenewals()) {
      return "";
    }
    var renewals =
        new JoinSides(
            t,
            distinct.renewals(true, sides.left()),
            distinct.renewals(false, sides.right()),
            step.condition());
    return ", %s.connect(%s)"
        .formatted(
            renewals.keyed(sides.equalities(), true), renewals.keyed(sides.equalities(), false));
  }

  private RowFlow window(WindowColumns left, WindowColumns right) {
    long delay = Math.max(left.role().delayMillis(), right.role().delayMillis());
    RowFlow joined =
        call(
            "TimedJoins.window",
            "the rows of each open window",
            false,
            left.closesAt(t, delay),
            right.closesAt(t, delay));
    RowFlow results =
        joined.withRoles(
            roles(left.rolesAtClose(it -> it, delay), right.rolesAtClose(it -> it, delay)),
            sides.left().window());
    // A side that may be padded does not show the key, so a full join has none.
    List<Integer> keys =
        sides.equalities().stream()
            .filter(it ->
                step.type() != JoinRelType.FULL
                    && Rex.column(it.left()) >= 0
                    && rightColumn(it) >= 0)
            .map(it ->
                step.type().generatesNullsOnLeft() ? Rex.column(it.right()) : Rex.column(it.left()))
            .toList();
    return new Reordering(t).ofWindows(results, keys);
  }

  /** The operator goes by each time plus its delay, so the bounds move by the difference. */
  private RowFlow interval(TimeBounds bounds) {
    sides.requireLikeTimes(bounds.leftTime(), bounds.rightTime());
    long leftDelay = sides.left().role(bounds.leftTime()).delayMillis();
    long rightDelay = sides.right().role(bounds.rightTime()).delayMillis();
    long lower = bounds.lower() + rightDelay - leftDelay;
    long upper = bounds.upper() + rightDelay - leftDelay;
    RowFlow joined =
        call(
            "TimedJoins.interval",
            "each row until no partner can come",
            false,
            sides.left().dueAt(bounds.leftTime()),
            sides.right().dueAt(bounds.rightTime()),
            lower + "L",
            upper + "L");
    return joined.withRoles(
        roles(
            Map.of(
                bounds.leftTime(),
                TimeRole.EVENT_TIME.behind(leftDelay + Math.max(upper, 0), false)),
            Map.of(
                bounds.rightTime(),
                TimeRole.EVENT_TIME.behind(rightDelay + Math.max(-lower, 0), false))),
        null);
  }

  private RowFlow call(String method, String state, boolean updates, String... more) {
    ResultRow result = sides.result(step.fields(), step.type(), updates);
    List<JoinSides.Equality> keys = sides.equalities();
    return t.flow(
        result.type(),
        "%s(%s, %s, %s, %s, %s)"
            .formatted(
                method,
                sides.keyed(keys, true),
                sides.keyed(keys, false),
                // An outer interval join gives results from both rows and timers.
                method.endsWith("interval") && step.type().isOuterJoin()
                    ? t.pacedOperator("join", state)
                    : t.operator("join", state),
                sides.rule(step.type(), result),
                String.join(", ", more)));
  }

  /** A side that may be padded with NULLs loses its times. */
  private Map<Integer, TimeRole> roles(Map<Integer, TimeRole> left, Map<Integer, TimeRole> right) {
    Map<Integer, TimeRole> roles =
        new TreeMap<>(
            step.type().generatesNullsOnLeft() ? Map.of() : sides.left().withArrivals(left));
    if (!step.type().generatesNullsOnRight()) {
      sides
          .right()
          .withArrivals(right)
          .forEach((column, role) -> roles.put(column + sides.split(), role));
    }
    return roles;
  }

  private int rightColumn(JoinSides.Equality equality) {
    return Rex.column(equality.right()) - sides.split();
  }

  private boolean comparesLikeTimes(JoinSides.Equality equality) {
    TimeRole left = sides.left().roles().get(Rex.column(equality.left()));
    TimeRole right = sides.right().roles().get(rightColumn(equality));
    return left != null
        && right != null
        && left.kind() == right.kind()
        && left.zoned() == right.zoned();
  }
}
