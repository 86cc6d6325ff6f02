package dev.reprise.sql.compile;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.KeyedOutput;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.UniqueKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the change streams whose retractions a keyed output needs even for rows that are unseen.
 */
final class UnseenNeeds {
  private final StepIdentities identities;
  private final Set<String> needed = new HashSet<>();

  UnseenNeeds(StepIdentities identities) {
    this.identities = identities;
  }

  /** The table must have a key. A plain copy by that key gets every deletion anyway. */
  void add(InsertPlan insert, boolean upserts) {
    if (!upserts || !keepsKey(insert) || filters(insert.query())) {
      streamsBeneath(insert.query()).map(identities::of).forEach(needed::add);
    }
  }

  boolean givesUnseen(PlanStep.Normalize step) {
    return needed.contains(identities.of(step));
  }

  static boolean keepsKey(InsertPlan insert) {
    return new TreeSet<>(insert.key()).equals(UniqueKey.of(insert.query()));
  }

  /** Whether these columns of the step are the key of a change stream beneath it. */
  static boolean isKeyOfAStream(PlanStep step, Set<Integer> columns) {
    return passesOn(step)
        ? step.inputs().stream().anyMatch(it -> isKeyOfAStream(it, beneath(step, columns)))
        : streamsBeneath(step).findAny().isPresent() && columns.equals(UniqueKey.of(step));
  }

  /** The columns of its inputs that a step passes on as these. One that it computes is -1. */
  static Set<Integer> beneath(PlanStep step, Set<Integer> columns) {
    return step instanceof PlanStep.Calc it
        ? new TreeSet<>(
            columns.stream().map(i -> i < 0 ? i : UniqueKey.source(it.values().get(i))).toList())
        : columns;
  }

  /** Whether the step takes each row by itself, and gives at most one for it. */
  static boolean passesOn(PlanStep step) {
    return step instanceof PlanStep.Union
        || (step instanceof PlanStep.Calc it && CurrentWatermark.callsIn(it).isEmpty());
  }

  /** The change streams from which only such steps lead to this one. */
  static Stream<PlanStep> streamsBeneath(PlanStep step) {
    if (passesOn(step)) {
      return step.inputs().stream().flatMap(UnseenNeeds::streamsBeneath);
    }
    return step instanceof PlanStep.Normalize
            || (step instanceof PlanStep.Scan it && it.table().changes() != Table.Changes.INSERTS)
        ? Stream.of(step)
        : Stream.empty();
  }

  /**
   * The code of a step's rows as {@code whole} records, for a consumer that can't delete by key.
   *
   * @param output the consumer, if it takes unseen rows. Those must then have more than their keys
   */
  static String wholeRows(
      PlanStep.Normalize step, RowFlow flow, RowClass whole, @Nullable KeyedOutput output) {
    List<String> required = new ArrayList<>(List.of(Boolean.toString(output != null)));
    List<String> known = new ArrayList<>();
    List<JavaValue> values = flow.row().values("r");
    for (int i = 0; i < values.size(); i++) {
      String present = values.get(i).isNullable() ? values.get(i) + " != null" : "true";
      if (!whole.get("r", i).isNullable()) {
        required.add(present);
      }
      if (!step.key().contains(i)
          && !(step.input() instanceof PlanStep.Scan it
              && it.table().isOfTheChange(it.columns().get(i)))) {
        known.add(present);
      }
    }
    if (!known.isEmpty()) {
      required.add("(" + String.join(" || ", known) + ")");
    }
    String kept =
        "%s.filter(r -> !UnseenRows.isHint(r.weight()) && (!UnseenRows.is(r.weight()) || %s))"
            .formatted(flow, String.join(" && ", required));
    return whole.equals(flow.row())
        ? kept
        : "%s.map(%s, r -> %s)"
            .formatted(
                kept,
                DatedCode.token(whole, flow.dated()),
                DatedCode.derived(whole, flow.dated(), values, flow));
  }

  private static boolean filters(PlanStep step) {
    return step instanceof PlanStep.Calc it
        && (!it.condition().isAlwaysTrue() || filters(it.input()));
  }
}
