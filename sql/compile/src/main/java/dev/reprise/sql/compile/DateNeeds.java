package dev.reprise.sql.compile;

import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.HashSet;
import java.util.Set;

/** Finds the steps whose rows may reach an operator in which they expire, and so need dates. */
final class DateNeeds {
  private final StepIdentities identities;
  private final Set<String> needed = new HashSet<>();
  private final Set<String> beforeOutputs = new HashSet<>();

  DateNeeds(StepIdentities identities) {
    this.identities = identities;
  }

  /** An output with a key may keep each key's live rows. */
  void add(InsertPlan insert) {
    if (!insert.settings().stateTtl().isZero()) {
      add(insert.query(), !insert.target().primaryKey().isEmpty());
      if (!insert.target().primaryKey().isEmpty()) {
        addBeforeOutput(insert.query());
      }
    }
  }

  private void addBeforeOutput(PlanStep step) {
    beforeOutputs.add(identities.of(step));
    if (!(step instanceof PlanStep.Aggregate || step instanceof PlanStep.Rank)) {
      step.inputs().forEach(this::addBeforeOutput);
    }
  }

  /** Whether the step's rows reach an output with a key, and no total or top-N dates them anew. */
  boolean reachesAnOutput(PlanStep step) {
    return beforeOutputs.contains(identities.of(step));
  }

  private void add(PlanStep step, boolean wanted) {
    if (wanted) {
      needed.add(identities.of(step));
    }
    step.inputs().forEach(it -> add(it, takesDates(step)));
  }

  boolean givesDates(PlanStep step) {
    return needed.contains(identities.of(step));
  }

  /** Whether a step has a use for its inputs' dates, or passes them on to one that has. */
  boolean takesDates(PlanStep step) {
    return switch (step) {
      case PlanStep.Aggregate _, PlanStep.Rank _, PlanStep.Join _ -> true;
      case PlanStep.Calc it -> givesDates(it) && CurrentWatermark.callsIn(it).isEmpty();
      case PlanStep.Union _, PlanStep.Unnest _, PlanStep.Shared _ -> givesDates(step);
      default -> false;
    };
  }
}
