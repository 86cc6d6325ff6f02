package dev.reprise.faults.pressure;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.faults.check.PipelineWatch;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.ledger.LedgerCheck;
import dev.reprise.faults.ledger.Traffic;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Place;
import dev.reprise.fixtures.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Runs one input with capture off, on and flapping. The ledger's outputs that don't depend on merge
 * order must hold the same lines each time, and the one that does must be right each time.
 */
final class SameOutput {
  private static final int EPOCHS = 42;
  private static final int CALM_EPOCHS = 4;

  /** Logs are refused for longer than the nodes have room for them. */
  private static final int REFUSED_EPOCHS = 9;

  /** Then they still are, and the link also takes only half of what checkpoints need. */
  private static final int THROTTLED_EPOCHS = 5;

  private record Run(String epochs, List<String> lines) {}

  private final Trial trial;
  private final Traffic traffic;
  private final long moves;
  private final Path in;

  private SameOutput(Trial trial) throws IOException {
    this.trial = trial;
    traffic = new Traffic(trial.options.seed);
    moves = trial.options.rate * trial.options.epochMillis / 1000 * EPOCHS;
    in = Files.createDirectories(trial.cluster.data().resolve("in"));
    for (int partition = 0; partition < Traffic.PARTITIONS; partition++) {
      Files.writeString(in.resolve(Traffic.file(partition)), traffic.lines(partition, 0, moves));
    }
  }

  static void check(Trial trial) throws IOException, InterruptedException {
    trial.startNodes();
    var same = new SameOutput(trial);
    Throttle link = trial.cluster.throttle();
    long start = System.currentTimeMillis();
    Run off = same.run("off", "none");
    double checkpoints = link.sent() * 1000.0 / (System.currentTimeMillis() - start);
    Run on = same.run("on", "all");
    Thread flapper = Thread.ofPlatform().daemon().start(() -> same.flap(checkpoints / 2));
    Run flapping = same.run("flapping", "all");
    flapper.interrupt();

    trial.expect(off.epochs.matches("\\.+"), "capture off: %s", off.epochs);
    trial.expect(on.epochs.matches("#+"), "capture on: %s", on.epochs);
    trial.expect(flapping.epochs.matches(".*#[k.]+#+[k.]+#.*"), "flapping: %s", flapping.epochs);
    trial.expect(
        !off.lines.isEmpty() && off.lines.equals(on.lines) && off.lines.equals(flapping.lines),
        "the same %d lines each time",
        off.lines.size());
  }

  private void flap(double bytesPerSecond) {
    try {
      while (true) {
        Thread.sleep(CALM_EPOCHS * trial.options.epochMillis);
        trial.refuseLogs();
        Thread.sleep(REFUSED_EPOCHS * trial.options.epochMillis);
        trial.cluster.throttle().limit(bytesPerSecond);
        Thread.sleep(THROTTLED_EPOCHS * trial.options.epochMillis);
        trial.cluster.throttle().lift();
        trial.cluster.proxy().passAll();
      }
    } catch (InterruptedException _) {
      trial.cluster.throttle().lift();
      trial.cluster.proxy().passAll();
    }
  }

  private Run run(String name, String capture) throws IOException, InterruptedException {
    Place out = trial.cluster.place(name + "-out");
    var check =
        new LedgerCheck(traffic, wrong -> trial.findings.broke(Promise.EXACTLY_ONCE, wrong));
    List<String> lines = new ArrayList<>();
    try (var watch =
        new PipelineWatch(
            trial.cluster.store(),
            name,
            out,
            LedgerCheck.OUTPUTS,
            (output, bytes) -> {
              check.accept(output, bytes);
              if (!output.equals("entries")) {
                new String(bytes, UTF_8).lines().forEach(lines::add);
              }
            },
            trial.findings)) {
      watch.start();
      String paced = in + "?rate=" + trial.options.rate;
      String epoch = trial.options.epochMillis + "ms";
      Object[] submit = {
        "--parallelism", Trial.NODES, "--epoch", epoch, "--capture", capture, "--wait"
      };
      LedgerJob.submit(trial.cluster.cli(), name, paced, out, submit).orThrow();
      watch.finish();
      check.finish(moves);
      lines.sort(null);
      return new Run(
          watch.manifest().settled().values().stream()
              .map(Timeline::mark)
              .collect(Collectors.joining()),
          lines);
    }
  }
}
