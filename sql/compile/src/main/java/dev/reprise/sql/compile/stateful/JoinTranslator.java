package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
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
    JoinSides sides =
        new JoinSides(t, t.translate(step.left()), t.translate(step.right()), step.condition());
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
    // Under a condition that varies, a renewal would find other partners than its row did.
    boolean dated =
        t.givesDates()
            && (sides.left().dated() || sides.right().dated() || (updates && t.datesItsResults()))
            && Rex.varying(step.condition()).isEmpty();
    ResultRow result = sides.result(step.fields(), step.type(), updates);
    String name = t.operator("join", "all rows of both sides" + t.lifetime());
    JoinSides fed = new Reordering(t).inTurn(sides, DatedCode.type(result.type(), dated), updates);
    return t.flow(
            result.type(),
            "RegularJoin.of(%s, %s, %s, %s, %s, %s)"
                .formatted(
                    input(fed, true),
                    input(fed, false),
                    name,
                    sides.rule(step.type(), result),
                    t.ttl(),
                    DatedCode.outgoing(result.type(), dated)))
        .asDated(dated);
  }

  /** The code of a {@code RegularJoin.Input}. */
  private String input(JoinSides fed, boolean isLeft) {
    RowFlow side = isLeft ? sides.left() : sides.right();
    PlanStep from = isLeft ? step.left() : step.right();
    return "new RegularJoin.Input<>(%s, %s, %s)"
        .formatted(
            DatedCode.incoming(side, fed.keyed(sides.equalities(), isLeft), from),
            sides.canPair(isLeft),
            !side.updates() && UniqueKey.of(from) != null);
  }

  private RowFlow window(WindowColumns left, WindowColumns right) {
    long delay = Math.max(left.role().delayMillis(), right.role().delayMillis());
    RowFlow joined =
        call(
            "TimedJoins.window",
            "the rows of each open window",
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

  /** Calls a join that is bounded in time. */
  private RowFlow call(String method, String state, String... more) {
    ResultRow result = sides.result(step.fields(), step.type(), false);
    var plain =
        new JoinSides(t, t.undated(sides.left()), t.undated(sides.right()), step.condition());
    List<JoinSides.Equality> keys = sides.equalities();
    boolean interval = method.endsWith("interval");
    // An outer interval join gives results from both rows and timers.
    String name =
        interval && step.type().isOuterJoin()
            ? t.pacedOperator("join", state)
            : t.operator("join", state);
    if (interval) {
      plain = new Reordering(t).inTurn(plain, result.type().name(), false);
    }
    return t.flow(
        result.type(),
        "%s(%s, %s, %s, %s, %s)"
            .formatted(
                method,
                plain.keyed(keys, true),
                plain.keyed(keys, false),
                name,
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
