package dev.reprise.bench.fleet;

import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The steps of a fleet's run. Each needs only the store, so the nodes may be anywhere. */
@Command(
    name = "bench/fleet",
    description =
        "Run a long-tailed mix of pipelines on a cluster that is up. See"
            + " docs/internals/benchmarks.md.",
    subcommands = {
      Mix.class,
      Capture.class,
      Report.class,
      Freshness.class,
      Check.class,
      Requests.class,
      Race.class
    })
public final class FleetBench {
  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT)
  boolean help;

  /** A step on the pipelines of one run. */
  abstract static class Step implements Callable<Integer> {
    @Option(names = "--store", required = true, defaultValue = "${env:REPRISE_STORE}")
    String url;

    @Option(names = "--run", description = "What its pipelines' names start with. Default: fleet.")
    String run = "fleet";

    abstract int run(Store store) throws Exception;

    @Override
    public final Integer call() throws Exception {
      try (Store store = Stores.open(url)) {
        return run(store);
      }
    }

    final <R> List<R> eachPipeline(Store store, Parallel.Call<String, R> call) throws IOException {
      List<String> names =
          Manifest.pipelines(store).stream().filter(name -> name.startsWith(run + "-")).toList();
      if (names.isEmpty()) {
        throw new IOException("no pipeline's name starts with " + run + "-");
      }
      return Parallel.map(task -> Thread.ofPlatform().start(task), names, call);
    }
  }

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    System.exit(new CommandLine(new FleetBench()).execute(args));
  }
}
