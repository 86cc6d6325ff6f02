package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.List;
import java.util.stream.Stream;

/** The rows that a DISTINCT drops, with which later operators renew their state. */
public final class DistinctRepeats {
  private DistinctRepeats() {}

  public static boolean areIn(PlanStep step) {
    return withRepeats(step).findAny().isPresent();
  }

  /** Those of a step, as records of the class that its own {@code rows} have. */
  static RowFlow of(Translation t, PlanStep step, RowFlow rows) {
    return t.flow(
        rows.row(),
        withRepeats(step)
            .map(t::aside)
            .map(it ->
                "%s.map(%s, r -> %s)"
                    .formatted(it, rows.row().token(), rows.row().create(it.row().values("r"))))
            .reduce("%s.union(%s)"::formatted)
            .orElseThrow());
  }

  /** The code of the same by a key, which is {@code null} if they would renew nothing. */
  static String keyed(Translation t, PlanStep step, RowFlow rows, List<Integer> key) {
    return t.settings().stateTtl().isZero() || !areIn(step)
        ? "null"
        : RowKey.keyBy(of(t, step, rows), key);
  }

  /** What each DISTINCT adds to a step's rows, but with every repeat. */
  private static Stream<PlanStep> withRepeats(PlanStep step) {
    return switch (step) {
      case PlanStep.Calc it when isSteady(it) ->
          withRepeats(it.input())
              .map(rows ->
                  new PlanStep.Calc(it.origin(), rows, it.condition(), it.values(), it.names()));
      case PlanStep.Union it -> it.inputs().stream().flatMap(DistinctRepeats::withRepeats);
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

  static boolean isDistinct(PlanStep step) {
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
        && step.inputs().stream().allMatch(DistinctRepeats::appends);
  }
}
