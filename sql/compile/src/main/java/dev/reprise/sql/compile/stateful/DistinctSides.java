package dev.reprise.sql.compile.stateful;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * A DISTINCT gives each row once, and has no retraction with which to renew a join's copy of it. So
 * when state expires, it repeats its rows to the join, which takes a repeat as a renewal. If the
 * side may have equal rows, the DISTINCT's input renews them, as a flow of its own.
 */
record DistinctSides(Translation t, PlanStep.Join join) {
  RowFlow translate(boolean isLeft) {
    PlanStep side = isLeft ? join.left() : join.right();
    return repeats(isLeft)
        ? t.upserts(side, requireNonNull(UniqueKey.of(side)))
        : t.translate(side);
  }

  boolean repeats(boolean isLeft) {
    PlanStep side = isLeft ? join.left() : join.right();
    return !t.settings().stateTtl().isZero() && UniqueKey.of(side) != null && isDistinct(side);
  }

  /** Whether either side has {@link #renewals}. */
  boolean hasRenewals() {
    return !renewing(true).isEmpty() || !renewing(false).isEmpty();
  }

  /** Rows of the side's own class, which only renew those that equal them. */
  RowFlow renewals(boolean isLeft, RowFlow side) {
    return t.flow(
        side.row(),
        renewing(isLeft).stream()
            .map(t::aside)
            .map(it ->
                "%s.map(%s, r -> %s)"
                    .formatted(it, side.row().token(), side.row().create(it.row().values("r"))))
            .reduce("%s.union(%s)"::formatted)
            .orElse(side + ".filter(r -> false)"));
  }

  private List<PlanStep> renewing(boolean isLeft) {
    return t.settings().stateTtl().isZero() || repeats(isLeft)
        ? List.of()
        : withRepeats(isLeft ? join.left() : join.right()).toList();
  }

  /** What each DISTINCT adds to a step's rows, but with every repeat. */
  private static Stream<PlanStep> withRepeats(PlanStep step) {
    return switch (step) {
      case PlanStep.Calc it when isSteady(it) ->
          withRepeats(it.input())
              .map(rows ->
                  new PlanStep.Calc(it.origin(), rows, it.condition(), it.values(), it.names()));
      case PlanStep.Union it -> it.inputs().stream().flatMap(DistinctSides::withRepeats);
      case PlanStep.Aggregate it when isDistinct(it) ->
          Stream.concat(Stream.of(it.input()), withRepeats(it.input()))
              .map(rows ->
                  new PlanStep.Calc(
                      it.origin(),
                      rows,
                      Rex.TRUE,
                      it.keys().stream().map(Rex.columns(rows.fields())::get).toList(),
                      Calcs.names(it)));
      default -> Stream.empty();
    };
  }

  private static boolean isSteady(PlanStep.Calc step) {
    return step.values().stream().allMatch(it -> Rex.varying(it).isEmpty())
        && Rex.varying(step.condition()).isEmpty();
  }

  private static boolean isDistinct(PlanStep step) {
    return switch (step) {
      case PlanStep.Calc it -> isSteady(it) && isDistinct(it.input());
      case PlanStep.Aggregate it -> it.calls().isEmpty() && appends(it.input());
      default -> false;
    };
  }

  private static boolean appends(PlanStep step) {
    return switch (step) {
          case PlanStep.Scan it -> it.table().changes() == Table.Changes.INSERTS;
          case PlanStep.Aggregate it -> it.calls().isEmpty();
          case PlanStep.Join it -> !it.type().isOuterJoin();
          case PlanStep.Calc _,
              PlanStep.Union _,
              PlanStep.Unnest _,
              PlanStep.Values _,
              PlanStep.Shared _ ->
              true;
          default -> false;
        }
        && step.inputs().stream().allMatch(DistinctSides::appends);
  }
}
