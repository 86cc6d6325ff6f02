package dev.reprise.client;

import dev.reprise.api.internal.Scripted;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.runtime.planning.NamedClasses;
import dev.reprise.runtime.planning.StateMeaningCheck;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts a {@link StateMeaningCheck} of new code to a pipeline's own captures. It only reads. */
public final class CapturedMeanings {
  private static final long ALL = Long.MAX_VALUE;

  private record Side(Path jar, Map<String, String> parameters, Plan plan) {}

  private CapturedMeanings() {}

  /**
   * Refuses what an upgrade from a repair would refuse for the meaning of its state.
   *
   * @param jar null for the same code
   * @param changed the parameters that are new or changed
   */
  public static void check(
      Store store,
      History history,
      @Nullable Path jar,
      Map<String, String> changed,
      List<String> kept)
      throws IOException {
    var start =
        new StartingPoint(history.lastEpoch() + 1, history.committed(), history.snapshots());
    Map<String, String> parameters = new TreeMap<>(history.version().submission().parameters());
    parameters.putAll(changed);
    Path own = jarOf(store, start.version());
    try (PipelineCode code = PipelineCode.load(jar == null ? own : jar)) {
      Dataflow dataflow = Dataflow.of(code.get(), parameters);
      Plan plan =
          dataflow
              .plan(history.version().width(), Map.of())
              .withKeyGroupsOf(history.version().plan());
      refuse(unfitTypes(start, plan));
      check(store, history, start, jar == null ? own : jar, parameters, plan, kept, true);
    } finally {
      Files.delete(own);
    }
  }

  static void check(
      Store store,
      History history,
      StartingPoint start,
      Path jar,
      Map<String, String> parameters,
      Plan plan,
      List<String> kept,
      boolean repairs)
      throws IOException {
    Path oldJar = jarOf(store, start.version());
    try {
      var was = new Side(oldJar, start.version().submission().parameters(), start.version().plan());
      refuse(
          refusal(store, history, start, was, new Side(jar, parameters, plan), kept, repairs, ALL));
    } finally {
      Files.delete(oldJar);
    }
  }

  /** Refuses other parameters than a repair's, if its state would mean something else to them. */
  static void checkRepaired(
      Store store,
      History history,
      StartingPoint repaired,
      Path jar,
      Map<String, String> was,
      Map<String, String> parameters,
      Plan plan,
      List<String> kept)
      throws IOException {
    refuse(
        refusal(
            store,
            history,
            repaired,
            new Side(jar, was, repaired.version().plan()),
            new Side(jar, parameters, plan),
            kept,
            false,
            ALL));
  }

  /**
   * Why a trial would misread the state at the start of an epoch, or null.
   *
   * @param lastEpoch the trial's
   * @param triesRecords whether Java code is compared too, which takes seconds for each operator
   */
  public static @Nullable String againstTrial(
      Store store,
      History history,
      long epoch,
      long lastEpoch,
      @Nullable Path jar,
      Map<String, String> changed,
      List<String> kept,
      boolean triesRecords)
      throws IOException {
    Epoch first =
        history.epochs().stream()
            .filter(it -> it.number() >= epoch && it.status() == Epoch.Status.LISTED)
            .findFirst()
            .orElse(null);
    if (first == null || (jar == null && changed.isEmpty())) {
      return null;
    }
    StartingPoint start = StartingPoint.of(store, history, first.number());
    if (TaskSnapshot.runs(start.snapshots()).isEmpty()) {
      return null;
    }
    Version ran = start.version();
    Version next = history.version(first.attempt());
    Map<String, String> parameters = new TreeMap<>(next.submission().parameters());
    parameters.putAll(changed);
    // An upgrade that production made stands, so the state means what it did to that version.
    Path own = jarOf(store, next);
    try (PipelineCode code = PipelineCode.load(jar == null ? own : jar)) {
      if (!triesRecords && !(code.get() instanceof Scripted)) {
        return null;
      }
      Plan plan =
          Dataflow.of(code.get(), parameters)
              .plan(ran.width(), Map.of())
              .withKeyGroupsOf(ran.plan());
      if (UpgradeCheck.refusalOfTrial(ran.plan(), start.snapshots(), plan) != null) {
        return null; // The trial itself says so.
      }
      String refusal =
          refusal(
              store,
              history,
              start,
              new Side(own, next.submission().parameters(), next.plan()),
              new Side(jar == null ? own : jar, parameters, plan),
              kept,
              true,
              lastEpoch);
      return refusal != null
          ? refusal
          : UpgradeCheck.refusalOfRenaming(next.plan(), start.snapshots(), plan, kept);
    } finally {
      Files.delete(own);
    }
  }

  private static @Nullable String unfitTypes(StartingPoint start, Plan plan) {
    List<String> all =
        start.version().plan().operators().stream().map(Plan.Operator::name).toList();
    return UpgradeCheck.refusal(
        start.version().plan(), start.snapshots(), Map.of(), plan, Map.of(), all);
  }

  private static void refuse(@Nullable String refusal) {
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
  }

  private static @Nullable String refusal(
      Store store,
      History history,
      StartingPoint start,
      Side was,
      Side is,
      List<String> kept,
      boolean mendsTotals,
      long lastTried)
      throws IOException {
    List<String> carried =
        is.plan.operators().stream()
            .map(Plan.Operator::name)
            .filter(it -> !kept.contains(it))
            .toList();
    Map<String, List<String>> unfit =
        NamedClasses.reasons(
            store,
            start.version().plan(),
            start.snapshots(),
            () -> laterSnapshots(store, history, start),
            carried,
            was.jar,
            is.jar);
    try (var before = PipelineCode.load(was.jar);
        var after = PipelineCode.load(is.jar);
        var confinedBefore = PipelineCode.confinedToReading(was.jar);
        var confinedAfter = PipelineCode.confinedToReading(is.jar)) {
      var check =
          new StateMeaningCheck(
                  new StateMeaningCheck.Code(before, confinedBefore, was.parameters, was.plan),
                  new StateMeaningCheck.Code(after, confinedAfter, is.parameters, is.plan),
                  start.snapshots(),
                  new CapturedSamples(store, history, lastTried),
                  kept)
              .following(was.jar, is.jar)
              .besides(unfit);
      if (mendsTotals) {
        check.mendingTotals();
      }
      return JarClasses.areSame(was.jar, is.jar)
              && UpgradeCheck.meanTheSame(was.parameters, is.parameters)
          ? check.refusal()
          : check.refusalUnlessTried();
    }
  }

  /** The pipeline's snapshots now, if it has merely run on from a start, or else the start's. */
  private static List<TaskSnapshot> laterSnapshots(
      Store store, History history, StartingPoint start) throws IOException {
    History now = new Manifest(store, history.version().submission().name()).read();
    return start.snapshots().equals(history.snapshots())
            && !now.snapshots().isEmpty()
            && now.committed().firstAttempt() == start.version().firstAttempt()
        ? now.snapshots()
        : start.snapshots();
  }

  private static Path jarOf(Store store, Version version) throws IOException {
    byte[] jar = Checked.read(store, version.submission().code());
    return Files.write(Files.createTempFile("reprise-", ".jar"), jar);
  }
}
