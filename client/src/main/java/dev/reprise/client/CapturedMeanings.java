package dev.reprise.client;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.runtime.planning.StateMeaningCheck;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts a {@link StateMeaningCheck} of new code to a pipeline's own captures. It only reads. */
public final class CapturedMeanings {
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
    Path own = jarOf(store, start);
    try (PipelineCode code = PipelineCode.load(jar == null ? own : jar)) {
      Dataflow dataflow = Dataflow.of(code.get(), parameters);
      Plan plan =
          dataflow
              .plan(history.version().width(), Map.of())
              .withKeyGroupsOf(history.version().plan());
      List<String> all =
          start.version().plan().operators().stream().map(Plan.Operator::name).toList();
      String refusal =
          UpgradeCheck.refusal(
              start.version().plan(), start.snapshots(), Map.of(), plan, Map.of(), all);
      if (refusal != null) {
        throw new IllegalArgumentException(refusal);
      }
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
    Map<String, String> was = start.version().submission().parameters();
    Path oldJar = jarOf(store, start);
    try (var before = PipelineCode.load(oldJar);
        var after = PipelineCode.load(jar);
        var confinedBefore = PipelineCode.confinedToReading(oldJar);
        var confinedAfter = PipelineCode.confinedToReading(jar)) {
      var check =
          new StateMeaningCheck(
              new StateMeaningCheck.Code(before, confinedBefore, was, start.version().plan()),
              new StateMeaningCheck.Code(after, confinedAfter, parameters, plan),
              start.snapshots(),
              new CapturedSamples(store, history),
              kept);
      if (repairs) {
        check.mendingTotals();
      }
      boolean same = JarClasses.areSame(oldJar, jar) && UpgradeCheck.meanTheSame(was, parameters);
      String refusal = same ? check.refusal() : check.refusalUnlessTried();
      if (refusal != null) {
        throw new IllegalArgumentException(refusal);
      }
    } finally {
      Files.delete(oldJar);
    }
  }

  private static Path jarOf(Store store, StartingPoint start) throws IOException {
    byte[] jar = Checked.read(store, start.version().submission().code());
    return Files.write(Files.createTempFile("reprise-", ".jar"), jar);
  }
}
