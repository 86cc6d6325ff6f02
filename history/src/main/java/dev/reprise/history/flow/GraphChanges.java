package dev.reprise.history.flow;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.connect.InputChange;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.formats.SetAside;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.describe.OutputFormats;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the plans of a run's attempts say, beside production's. */
final class GraphChanges {
  private final Set<String> reformatted = new TreeSet<>();
  private final Set<String> retyped = new TreeSet<>();
  private final Set<String> unfed = new TreeSet<>();
  private final Set<String> unrecorded = new TreeSet<>();
  private final Set<String> unordered = new TreeSet<>();
  private final Set<String> gone = new TreeSet<>();
  private final Map<String, Long> setAside = new TreeMap<>();
  private final Set<String> idleSooner = new TreeSet<>();
  private boolean looksUp;

  /** The last epochs in which other code met a log of release 0.2.0, and one of release 0.3.0. */
  private long byOldRules;

  private long byNewerRules;

  void note(Wiring wiring, Dataflow dataflow) {
    looksUp |= dataflow.hasLookups();
    reformatted.addAll(OutputFormats.changed(wiring.was, wiring.is));
    wiring.removed().forEach(task -> gone.add(task.operator().name()));
    unfed.clear();
    for (Plan.Operator operator : wiring.is.operators()) {
      Plan.Operator recorded = wiring.recorded(operator);
      if (wiring.isUnfed(operator)) {
        unfed.add(operator.name());
      } else if (wiring.isUnrecorded(operator)) {
        unrecorded.add(operator.name());
      } else if (recorded == null) {
        unordered.add(operator.name());
      } else if (!sameState(recorded, operator)) {
        retyped.add(operator.name());
      }
    }
  }

  /** Stops the run at an epoch whose recording is not what the code would have read. */
  void noteInputs(long epoch, Map<String, String> recorded, Map<String, String> wanted) {
    new TreeMap<>(wanted)
        .forEach((input, is) -> {
          String was = recorded.getOrDefault(input, is);
          switch (InputChange.between(was, is)) {
            case NONE -> {}
            case IDLE_SOONER -> idleSooner.add(input);
            case UNRECORDED ->
                throw new CodeStopped(
                    "in epoch %s, production read %s from %s, and the recording can't show what %s would have given. To run this code on what was recorded, give that URL with --in %2$s=URL. Otherwise deploy it by `reprise upgrade`, or read the input again in a fork or a new pipeline"
                        .formatted(epoch, input, was, is),
                    true);
          }
        });
  }

  /** Other code runs with these parameters, which name the records that were set aside by hand. */
  void noteSetAside(Plan plan, Map<String, String> parameters) {
    for (Plan.Operator operator : plan.operators()) {
      long records =
          parameters.getOrDefault(SetAside.parameter(operator.name()), "").lines().count();
      if (records > 0) {
        setAside.merge(operator.name(), records, Math::max);
      }
    }
  }

  /** Other code ran an epoch that production ran by the rules of this log. */
  void noteRules(long epoch, LogHeader production) {
    if (production.hasOldRules()) {
      byOldRules = epoch;
    } else if (production.rules() < LogHeader.RULES) {
      byNewerRules = epoch;
    }
  }

  long byOldRules() {
    return byOldRules;
  }

  private static boolean sameState(Plan.Operator was, Plan.Operator is) {
    try {
      return StateUpgrade.between(was, is, 0) == null;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  RunFindings findings(Drift drift, long lastEpoch, long borrowedAnswers) {
    List<String> differences = new ArrayList<>();
    List<String> unverified = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    reformatted.forEach(
        it -> differences.add("the output " + it + " has another format, header or schema"));
    drift.watermarks.forEach((source, epoch) -> {
      if (epoch <= lastEpoch) {
        differences.add("the watermark of %s differs, first in epoch %s".formatted(source, epoch));
      }
    });
    drift.states.forEach((operator, epoch) -> {
      if (epoch <= lastEpoch && !retyped.contains(operator)) {
        differences.add("the state of %s differs, first in epoch %s".formatted(operator, epoch));
      }
    });
    retyped.forEach(
        it -> unverified.add("the state of " + it + " has another type, so it can't be compared"));
    idleSooner.forEach(it ->
        unverified.add(
            "the partitions of "
                + it
                + " would fall idle sooner, but were run with the idleness that was recorded"));
    unfed.forEach(it -> unverified.add(it + " is new, and no recorded input reaches it"));
    unordered.forEach(it -> unverified.add(it + " is new, so its state can't be compared"));
    gone.forEach(it -> unverified.add("the code lacks " + it + ", so its state can't be compared"));
    if (!unrecorded.isEmpty()) {
      notes.add(
          "Not run, for want of a capture: %s. Their consumers were fed production's records."
              .formatted(String.join(", ", unrecorded)));
    }
    unordered.forEach(it ->
        notes.add(
            "Where production had no %s, it started empty and took records in the order of their senders' clocks."
                .formatted(it)));
    setAside.forEach((input, records) ->
        notes.add(
            "What `reprise dead-letter` set aside, %s of %s, stays aside even if this code could read it."
                .formatted(Plurals.of(records, "record"), input)));
    if (byOldRules > 0) {
      notes.add(
          "Up to epoch %s the code ran by the rules of release 0.2.0, as production did. This release may give other results."
              .formatted(byOldRules));
    }
    if (byNewerRules > 0) {
      notes.add(
          "Up to epoch %s production ran on an earlier release. The code ran by this release's rules, so a difference there may come from those."
              .formatted(byNewerRules));
    }
    if (looksUp) {
      notes.add("Lookups were given production's answers, so their clients were not tried.");
    }
    if (borrowedAnswers > 0) {
      notes.add(
          "For %s that production's event did not make, the answer is the one that production got to the same question for another event."
              .formatted(Plurals.of(borrowedAnswers, "lookup")));
    }
    return new RunFindings(differences, unverified, notes);
  }
}
