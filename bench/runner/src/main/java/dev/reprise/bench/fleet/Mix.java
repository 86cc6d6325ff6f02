package dev.reprise.bench.fleet;

import dev.reprise.bench.traffic.Generated;
import dev.reprise.bench.traffic.Tracking;
import dev.reprise.bench.traffic.Traffic;
import dev.reprise.cli.operate.SubmitCommand;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A fifth of the pipelines share the traffic and state by a power law. The rest are nearly idle.
 */
@Command(name = "submit", description = "Submit the mix.", showDefaultValues = true)
final class Mix extends FleetBench.Step {
  private static final double SKEW = 1.2;
  private static final double IDLE_RATE = 0.2;

  @Option(
      names = "--out",
      required = true,
      description = "Where each gets a folder; %%s is its name.")
  String out;

  @Option(names = "--pace", required = true, description = "A file that every node has.")
  Path pace;

  @Option(names = "--pipelines")
  int pipelines = 400;

  @Option(names = "--busy", description = "How many of them have traffic. Default: a fifth.")
  int busy = -1;

  @Option(names = "--rate", description = "Scans a second over all of them, at speed 1.")
  double rate = 2_000_000;

  @Option(names = "--rate-a-task", description = "Sets each pipeline's parallelism.")
  double rateATask = 20_000;

  @Option(names = "--widest", description = "The most parallelism.")
  int widest = 256;

  @Option(names = "--state-gb", description = "Accounts to open, until the first scan arrives.")
  double stateGb;

  @Option(names = "--epoch-seconds")
  int epochSeconds = 30;

  @Option(names = "--retain-seconds")
  long retainSeconds = Retention.DEFAULT.millis() / 1_000;

  @Option(names = "--capture")
  String capture = "all";

  @Override
  int run(Store store) throws IOException {
    long start = System.nanoTime();
    try (var client = ClusterClient.connect(store)) {
      List<Job> jobs = IntStream.range(0, pipelines).mapToObj(this::job).toList();
      Parallel.forEach(task -> Thread.ofPlatform().start(task), jobs, client::submit);
      System.out.printf(
          "submitted=%d widest=%d parallelism_in_all=%d seconds=%.1f%n",
          jobs.size(),
          jobs.getFirst().parallelism(),
          jobs.stream().mapToInt(Job::parallelism).sum(),
          (System.nanoTime() - start) / 1e9);
    }
    return 0;
  }

  private Job job(int rank) {
    int heads = busy < 0 ? Math.max(1, pipelines / 5) : busy;
    double all = IntStream.rangeClosed(1, heads).mapToDouble(n -> Math.pow(n, -SKEW)).sum();
    double share = rank < heads ? Math.pow(rank + 1, -SKEW) / all : 0;
    int parallelism = Math.clamp((long) Math.ceil(share * rate / rateATask), 1, widest);
    long accounts = (long) Math.ceil(share * stateGb * 1e9 / Tracking.ACCOUNT_BYTES / parallelism);
    var traffic = new Traffic(parallelism, Math.max(IDLE_RATE, Math.rint(share * rate)), accounts);
    String name = "%s-%03d".formatted(run, rank);
    Map<String, String> outputs = new HashMap<>();
    for (String output :
        List.of("delivered", "minutes", "charged").subList(0, accounts > 0 ? 3 : 2)) {
      outputs.put(output, out.replace("%s", name + "/" + output));
    }
    return new Job(
        name,
        Path.of(System.getProperty("reprise.traffic")),
        Map.of("accounts", Boolean.toString(accounts > 0)),
        Map.of("scans", Generated.url(traffic, pace)),
        outputs,
        parallelism,
        Duration.ofSeconds(epochSeconds),
        SubmitCommand.operators(capture),
        new Retention(retainSeconds * 1_000, Retention.NO_BUDGET));
  }
}
