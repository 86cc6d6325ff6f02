package dev.reprise.faults.load;

import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Generator;
import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.check.PipelineWatch;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Machine;
import dev.reprise.faults.rig.Place;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A short run of the reference pipeline with {@code submit --wait}. Run one after another, these
 * put submission and the end of input in the way of faults.
 */
public final class ParcelJob {
  private static final List<String> OUTPUTS = List.of("estimates", "stalled", "lanes");
  private static final int SCANS = 60_000;
  private static final int SCANS_A_SECOND = 4_000;

  private ParcelJob() {}

  /** Runs and checks the pipeline, and returns its manifest. */
  public static ManifestWatch run(
      Cluster cluster, String name, long seed, ReplayCheck replays, Findings findings)
      throws IOException, InterruptedException {
    Path in = cluster.data().resolve(name + "-in");
    Path out = cluster.shared().resolveSibling(name + "-out");
    Generator.generate(
        in, "--scans", "" + SCANS, "--scans-per-event-second", "10", "--seed", "" + seed);
    List<Object> words = new ArrayList<>();
    words.addAll(List.of("submit", Cli.HOME.resolve("examples/parcel-eta/target/parcel-eta.jar")));
    words.addAll(List.of("--name", name, "--in", "scans=" + in + "?rate=" + SCANS_A_SECOND));
    words.addAll(List.of("--parallelism", 2, "--epoch", "2s", "--wait"));
    OUTPUTS.forEach(output -> words.addAll(List.of("--out", output + "=" + out.resolve(output))));
    try (var watch =
        new PipelineWatch(
            cluster.store(), name, Place.of(out.toString()), OUTPUTS, (_, _) -> {}, findings)) {
      watch.start();
      Cli.Result submit = cluster.cli().run(words.toArray());
      History atExit = new Manifest(cluster.store(), name).read();
      if (submit.exit() != 0 && atExit.state() == History.State.ABSENT) {
        // There may be no cluster to submit to. Only a pipeline that was taken is promised
        // anything.
        return watch.manifest();
      }
      if (submit.exit() != 0 || atExit.state() != History.State.FINISHED) {
        findings.broke(Promise.RECOVERS, name + " was " + atExit.state() + " when " + submit);
        return watch.manifest();
      }
      watch.finish();
      Checker.Verdict verdict = Checker.check(in, out, false);
      if (verdict.faults() > 0) {
        findings.broke(Promise.EXACTLY_ONCE, name + ": " + verdict);
      }
      replays.audit(watch.manifest());
      Machine.delete(in);
      return watch.manifest();
    }
  }
}
