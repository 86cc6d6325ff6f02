package dev.reprise.faults.load;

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
 * A short run of an example with {@code submit --wait}. Run one after another, these put submission
 * and the end of input in the way of faults.
 */
public final class ExampleJob {
  private ExampleJob() {}

  /** Runs and checks the pipeline, and returns its manifest. */
  public static ManifestWatch run(
      Cluster cluster, Example example, int turn, long seed, ReplayCheck replays, Findings findings)
      throws IOException, InterruptedException {
    String name = example.folder + "-" + turn;
    Path in = cluster.data().resolve(name + "-in");
    Path out = cluster.shared().resolveSibling(name + "-out");
    List<Object> words = new ArrayList<>();
    Path jar = Cli.HOME.resolve("examples/%1$s/target/%1$s.jar".formatted(example.folder));
    words.addAll(List.of("submit", jar, "--name", name, "--capture", "all"));
    example.prepare(in, seed).forEach(it -> words.add(turn % 2 == 1 ? example.inOddTurns(it) : it));
    words.addAll(List.of("--parallelism", 2, "--epoch", "2s", "--wait"));
    example.outputs.forEach(
        output -> words.addAll(List.of("--out", output + "=" + out.resolve(output))));
    try (var _ = example.serve(cluster.hub(), words);
        var watch =
            new PipelineWatch(
                cluster.store(),
                name,
                Place.of(out.toString()),
                example.outputs,
                (_, _) -> {},
                findings)) {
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
      String fault = example.fault(in, out, seed);
      if (fault != null) {
        findings.broke(Promise.EXACTLY_ONCE, name + ": " + fault);
      }
      replays.audit(watch.manifest());
      Machine.delete(in);
      return watch.manifest();
    }
  }
}
