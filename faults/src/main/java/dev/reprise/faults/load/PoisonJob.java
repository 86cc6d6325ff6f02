package dev.reprise.faults.load;

import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.ledger.Ledger;
import dev.reprise.faults.ledger.Traffic;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Place;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A ledger whose input holds a record that makes its code throw, every time. */
public final class PoisonJob {
  private static final long POISON_ID = 4_000;
  private static final String EXCEPTION = "cannot post move " + POISON_ID;
  private static final int CRASHES = 3;

  private PoisonJob() {}

  /**
   * Lets the pipeline crash a few times, and checks its status and its crash bundle. It is left
   * crashing, beside the healthy pipelines.
   */
  public static void run(Cluster cluster, long seed, Findings findings)
      throws IOException, InterruptedException {
    Cli cli = cluster.cli();
    // A round may be dealt this fault twice, and the first pipeline is then still there.
    String name = "poisoned-" + Long.toHexString(seed);
    Path in = Files.createDirectories(cluster.data().resolve(name + "-in"));
    var traffic = new Traffic(seed);
    Files.writeString(
        in.resolve(Traffic.file(0)),
        traffic.lines(0, 0, POISON_ID)
            + Traffic.poisonLine(POISON_ID)
            + traffic.lines(0, POISON_ID + 1, 2 * POISON_ID));
    Place out = cluster.place(name + "-out");
    Object[] options = {"--parallelism", cluster.nodes().size(), "--epoch", "500ms"};
    LedgerJob.submit(cli, name, in + "?rate=500", out, options).orThrow();

    var manifest = new Manifest(cluster.store(), name);
    if (!Wait.until(Duration.ofMinutes(1), () -> manifest.read().crashes().size() >= CRASHES)) {
      findings.broke(Promise.CRASH_BUNDLE, "the pipeline was not restarted after its crash");
    }
    expect(cli.run("status", name), findings, "post", EXCEPTION, "" + Ledger.POISON);
    Path bundle = cluster.data().resolve(name + ".bundle");
    expect(cli.run("fetch", name, "--crash", "-o", bundle), findings);
    expect(new Cli(Map.of(), cluster.data()).run("replay", bundle), findings, EXCEPTION);

    History history = manifest.read();
    var last = history.crashes().getLast();
    if (history
        .epoch(last.epoch())
        .filter(epoch -> epoch.attempt() == last.attempt())
        .isPresent()) {
      findings.broke(Promise.CRASH_BUNDLE, "the epoch of " + last + " was committed");
    }
  }

  private static void expect(Cli.Result result, Findings findings, String... words) {
    if (result.exit() != 0 || !Stream.of(words).allMatch(result.out()::contains)) {
      findings.broke(Promise.CRASH_BUNDLE, "expected " + List.of(words) + ", but " + result);
    }
  }
}
