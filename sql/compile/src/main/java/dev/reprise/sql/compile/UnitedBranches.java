package dev.reprise.sql.compile;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Keeps a row that moves between the branches of a union from being lost. Its new form may equal
 * its old one, and must not be taken back by a retraction that comes later, for a row that the
 * output's operator lacks.
 */
final class UnitedBranches {
  private UnitedBranches() {}

  /** The INSERT with one scan of each exact change stream, so that retractions come first. */
  static InsertPlan inStep(InsertPlan insert) {
    List<PlanStep.Scan> scans =
        UnseenNeeds.streamsBeneath(insert.query())
            .filter(PlanStep.Scan.class::isInstance)
            .map(PlanStep.Scan.class::cast)
            .toList();
    return insert.key().isEmpty() || !insert.settings().follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS)
        ? insert
        : new InsertPlan(
            insert.place(), insert.target(), widened(insert.query(), scans), insert.settings());
  }

  private static PlanStep widened(PlanStep step, List<PlanStep.Scan> scans) {
    if (step instanceof PlanStep.Union it) {
      return new PlanStep.Union(
          it.origin(), it.inputs().stream().map(in -> widened(in, scans)).toList(), it.fields());
    }
    PlanStep.Calc calc = Calcs.asCalc(step);
    if (!(calc.input() instanceof PlanStep.Scan own)) {
      return UnseenNeeds.passesOn(step)
          ? new PlanStep.Calc(
              calc.origin(),
              widened(calc.input(), scans),
              calc.condition(),
              calc.values(),
              calc.names())
          : step;
    }
    List<PlanStep.Scan> all = scans.stream().filter(it -> it.table().equals(own.table())).toList();
    if (all.stream().allMatch(it -> it.paths().equals(own.paths()))) {
      return step;
    }
    List<Integer> columns =
        all.stream().flatMap(it -> it.columns().stream()).distinct().sorted().toList();
    List<List<Integer>> paths = all.stream().flatMap(it -> it.paths().stream()).distinct().toList();
    IntUnaryOperator place = it -> columns.indexOf(own.columns().get(it));
    return new PlanStep.Calc(
        calc.origin(),
        new PlanStep.Scan(own.origin(), own.table(), columns, paths),
        Rex.renumber(calc.condition(), place),
        calc.values().stream().map(it -> Rex.renumber(it, place)).toList(),
        calc.names());
  }

  /** Whether several operators give the step one table's rows, and keep those for good. */
  static boolean outOfStep(PlanStep step, StepIdentities identities) {
    List<PlanStep> streams = UnseenNeeds.streamsBeneath(step).toList();
    return neverExpire(step)
        && streams.stream().map(identities::of).distinct().count()
            > streams.stream()
                .map(Calcs::scanBeneath)
                .map(it -> requireNonNull(it).table())
                .distinct()
                .count();
  }

  /** Whether all of a step's rows are kept for good, whatever the lifetime. */
  static boolean neverExpire(PlanStep step) {
    return UnseenNeeds.passesOn(step)
        ? step.inputs().stream().allMatch(UnitedBranches::neverExpire)
        : (step instanceof PlanStep.Normalize it && it.onlyCorrects());
  }
}
