package dev.reprise.client;

import dev.reprise.api.internal.Scripted;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses a new version that would misread the state from which it starts. */
final class StateChecks {
  private static final Logger LOG = LoggerFactory.getLogger(StateChecks.class);

  private final UpgradePlan upgrade;
  private final Submission submission;
  private final Plan plan;
  private final Replanning replanning;

  StateChecks(UpgradePlan upgrade, Version next) {
    this.upgrade = upgrade;
    submission = next.submission();
    plan = next.plan();
    replanning = new Replanning(upgrade.current.submission(), upgrade.change.script());
  }

  /** A repair from the first epoch has none of the old code's state, so that may be of any kind. */
  private boolean keepsOldState() {
    return upgrade.repair == null || !upgrade.repair.isFromTheStart();
  }

  /** Compares the operators and the types of their state. */
  void checkTypes() {
    if (keepsOldState()) {
      checkTypes(upgrade.start);
    }
    if (upgrade.repaired != null) {
      checkTypes(upgrade.repaired);
    }
  }

  private void checkTypes(StartingPoint start) {
    Version was = start.version();
    List<String> dropped = upgrade.dropped(start);
    String refusal =
        start.snapshots().isEmpty()
            ? null
            : UpgradeCheck.refusal(was, start.snapshots(), submission, plan, dropped);
    if (refusal != null) {
      // Otherwise the command's own URLs or parameters are to blame.
      boolean replanned =
          replanning.isOnlyCompiledAnew()
              && UpgradeCheck.refusal(was, start.snapshots(), was.submission(), plan, dropped)
                  != null;
      throw new IllegalArgumentException(replanned ? replanning.ofOtherOperators() : refusal);
    }
  }

  /** Has a node compare the zones of windows. The new code must be in the store. */
  void checkZones() throws IOException {
    if (upgrade.hasNewCode()) {
      new ZoneSurvey(submission.code(), submission.parameters())
          .check(upgrade.client, plan, keepsOldState() ? keptZones() : Map.of());
    }
  }

  private Map<String, String> keptZones() throws IOException {
    Version ran = upgrade.start.version();
    Map<String, String> zones =
        new ZoneSurvey(ran.submission().code(), ran.submission().parameters())
            .ask(upgrade.client, ran.plan());
    upgrade.dropped(upgrade.start).forEach(zones::remove);
    return zones;
  }

  /** Makes the checks that --keep-state overrules, and gives all their reasons in one refusal. */
  void checkMeanings() throws IOException {
    String held = refusalOfHeld();
    try {
      compareMeanings();
    } catch (IllegalArgumentException e) {
      throw held == null ? e : new IllegalArgumentException(held + "\n" + e.getMessage(), e);
    }
    if (held != null) {
      throw new IllegalArgumentException(held);
    }
  }

  /** A repair has shown that its fix would have sent the records which its state holds. */
  private @Nullable String refusalOfHeld() {
    StartingPoint from = upgrade.repaired != null ? upgrade.repaired : upgrade.start;
    boolean same =
        upgrade.repaired != null
            ? UpgradeCheck.meanTheSame(upgrade.inheritedParameters, submission.parameters())
            : isSameCode();
    return same
        ? null
        : UpgradeCheck.refusalOfHeld(
            from.version().submission(),
            from.snapshots(),
            submission,
            upgrade.change.kept()::contains);
  }

  private void refuseUncomparedEdits() {
    Version ran = upgrade.start.version();
    CodeFile was = ran.submission().file();
    CodeFile is = submission.file();
    Scripted script = upgrade.dataflow.script();
    if (was == null || is == null || script == null) {
      return;
    }
    Set<String> carriedOn = new HashSet<>();
    upgrade.start.snapshots().forEach(it -> carriedOn.add(it.operator()));
    upgrade.change.kept().forEach(carriedOn::remove);
    String refusal =
        new UncomparedEdits(was, ran.plan(), is, plan)
            .refusal(script.details(), carriedOn::contains);
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
  }

  /** Compares both versions' descriptions, and their keys and totals on captures. */
  private void compareMeanings() throws IOException {
    if (keepsOldState() && !wasTriedByRepair() && !isSameCode()) {
      compareOnCaptures();
      refuseUncomparedEdits();
    }
    if (upgrade.repaired != null
        && !UpgradeCheck.meanTheSame(upgrade.inheritedParameters, submission.parameters())) {
      CapturedMeanings.checkRepaired(
          upgrade.store,
          upgrade.history,
          upgrade.repaired,
          upgrade.job.jar(),
          upgrade.inheritedParameters,
          submission.parameters(),
          plan,
          upgrade.change.kept());
    }
  }

  /** Names each new operator that will lack the records which its inputs have already given. */
  void noteLimits() {
    StartingPoint from = upgrade.repaired != null ? upgrade.repaired : upgrade.start;
    Set<String> begun = new HashSet<>();
    from.snapshots().forEach(it -> begun.add(it.operator()));
    for (Plan.Operator operator : plan.operators()) {
      String name = operator.name();
      if (plan.feeding(name).stream().map(Plan.Operator::name).anyMatch(begun::contains)
          && begun.add(name)
          && upgrade.dataflow.hasOwnKeys(name)
          && !upgrade.dataflow.onlyPassesRowsOn(name)
          && plan.spreadBy(operator) == null) {
        LOG.warn(
            "{} is new, and starts empty. So its first windows, totals or matches are partial: they"
                + " have only the records from this upgrade on",
            name);
      }
    }
  }

  /** The trials take up to a minute, for which the pipeline would be stopped. */
  private boolean wasTriedByRepair() {
    return upgrade.repair != null
        && upgrade.repair.state().tried()
        && upgrade.change.parameters().isEmpty()
        && upgrade.change.unset().isEmpty();
  }

  private boolean isSameCode() {
    return UpgradeCheck.isSameCode(upgrade.start.version().submission(), submission)
        || (upgrade.isGranted(upgrade.start)
            && UpgradeCheck.isSameCode(upgrade.current.submission(), submission));
  }

  private void compareOnCaptures() throws IOException {
    if (upgrade.start.snapshots().isEmpty()) {
      return;
    }
    try {
      CapturedMeanings.check(
          upgrade.store,
          upgrade.history,
          upgrade.start,
          upgrade.job.jar(),
          submission.parameters(),
          plan,
          upgrade.change.kept(),
          upgrade.repair != null);
    } catch (IllegalArgumentException e) {
      throw replanning.isOnlyCompiledAnew()
          ? new IllegalArgumentException(replanning.explain(String.valueOf(e.getMessage())), e)
          : e;
    }
  }
}
