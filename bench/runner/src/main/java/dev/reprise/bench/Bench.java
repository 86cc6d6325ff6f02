package dev.reprise.bench;

import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Reference;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * One timed and checked run. Commits are compared with it, so its options and last line are fixed.
 */
@Command(
    name = "bench/run",
    sortOptions = false,
    abbreviateSynopsis = true,
    showDefaultValues = true,
    usageHelpWidth = 100,
    description =
        "Make input, time a pipeline on pinned cores, check the output, and delete the data.",
    footer = {
      "",
      "Nodes take JVM options from REPRISE_JAVA_OPTS, and peers from YARDSTICK_JAVA_OPTS.",
      "Exits with 0 only if the output is right."
    })
public final class Bench implements Callable<Integer> {
  enum Engine {
    REPRISE,
    FLINK,
    FLINK_ROCKSDB,
    JET
  }

  enum StoreKind {
    DIR,
    MINIO,
    MINIO_TLS
  }

  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      description = "parcel-eta or order-ledger. With --in, it is the input's.")
  Reference pipeline = Reference.PARCEL_ETA;

  @Option(names = "--scans", paramLabel = "N", description = "How many events to make.")
  long scans = 30_000_000;

  @Option(
      names = "--nexmark",
      paramLabel = "QUERY",
      description = "Run that query in place of --pipeline, and print a digest of its results.")
  @Nullable Integer nexmark;

  @Option(names = "--seed", paramLabel = "N", description = "The input's seed.")
  long seed = 1;

  @Option(names = "--zipf", paramLabel = "S", description = "The skew of depots; 0 is even.")
  double zipf = 1.0;

  @Option(
      names = "--gen",
      paramLabel = "OPTION=VALUE",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Another option of 'yardstick gen', such as hot-parcels=0.")
  Map<String, String> generatorOptions = new LinkedHashMap<>();

  @Option(names = "--in", paramLabel = "DIR", description = "Use this input instead of making one.")
  @Nullable Path input;

  @Option(
      names = "--save-input",
      paramLabel = "DIR",
      description = "Only make the input, there, with an index for the checker.")
  @Nullable Path savedInput;

  @Option(
      names = "--checkout",
      paramLabel = "DIR",
      description = "Time the Reprise of that checkout instead of this one.")
  @Nullable Path checkout;

  @Option(
      names = "--engine",
      paramLabel = "NAME",
      description = "reprise, flink, flink_rocksdb or jet.")
  Engine engine = Engine.REPRISE;

  @Option(
      names = "--store",
      paramLabel = "dir|minio|minio_tls",
      description =
          "Where state and captures go; output goes to a folder. MinIO runs on the other cores.")
  StoreKind store = StoreKind.DIR;

  @Option(
      names = "--store-limit",
      paramLabel = "MB/S",
      description = "Let the nodes together upload no more than this to MinIO.")
  @Nullable Double storeLimit;

  @Option(
      names = "--lose-store",
      paramLabel = "TIME",
      description = "Cut the link to MinIO for this long, soon after the first commit.")
  @Nullable Duration loseStore;

  @Option(names = "--memory", paramLabel = "SIZE", description = "Each node's --memory.")
  @Nullable String memory;

  @Option(names = "--disk", paramLabel = "SIZE", description = "Each node's --disk.")
  @Nullable String disk;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Read N scans a second instead of as fast as possible.")
  @Nullable Long rate;

  @Option(names = "--audit", description = "Also replay every capture, with the cluster down.")
  boolean audit;

  @Option(
      names = "--drain",
      description =
          "Check and delete output as it appears, on the other cores, and purge each capture once"
              + " it is listed, so that a long run needs little room.")
  boolean drain;

  @Option(names = "--keep", description = "Keep that folder.")
  boolean keep;

  @Mixin RunOptions run = new RunOptions();

  /** The job that the input folder describes, if any. Whoever made it checks the output. */
  @Nullable SuiteJob suiteJob;

  public static void main(String[] args) {
    RunOptions.main(new Bench(), args);
  }

  @Override
  public Integer call() throws Exception {
    if (savedInput != null) {
      generate(savedInput.toAbsolutePath());
      if (nexmark == null) {
        OutputCheck.index(savedInput.toAbsolutePath(), scans);
      }
      return 0;
    }
    Cores cores = run.cores();
    refuseIf(
        storeLimit != null && (store != StoreKind.MINIO || !(storeLimit > 0)),
        "--store-limit needs --store minio, and to be above 0");
    refuseIf(loseStore != null && store != StoreKind.MINIO, "--lose-store needs --store minio");
    refuseIf(
        drain && (audit || run.unchecked || run.killAfter != null),
        "--drain can't go with --audit, --no-check or --kill-after");
    refuseIf(checkout != null && run.killAfter != null, "--checkout can't go with --kill-after");
    refuseIf(
        engine != Engine.REPRISE
            && (checkout != null
                || audit
                || rate != null
                || run.killAfter != null
                || run.nodes > 1
                || store != StoreKind.DIR),
        "--checkout, --audit, --rate, --kill-after, --nodes and --store are for Reprise alone");
    var work = new Workspace(run.parent, keep);
    Path in = input == null ? generate(work.dir().resolve("in")) : input.toAbsolutePath();
    pipeline = Reference.of(in);
    var meta = Json.MAPPER.readTree(Folders.meta(in).toFile());
    long events = meta.path("scans").asLong();
    suiteJob = Json.MAPPER.convertValue(meta.get(SuiteJob.FIELD), SuiteJob.class);
    run.unchecked |= suiteJob != null;
    int tasks = run.tasks();
    System.out.printf(
        Locale.ROOT,
        "engine=%s scans=%d input_bytes_per_event=%.1f cores=%s parallelism=%d epoch_ms=%d%n",
        engine.name().toLowerCase(Locale.ROOT),
        events,
        meta.path("bytes").asDouble() / events,
        cores,
        tasks,
        run.epoch.toMillis());
    Path out = Files.createDirectories(work.output());
    OutputCheck check = nexmark == null ? OutputCheck.of(in, out, events) : OutputCheck.digest(out);
    if (drain && suiteJob == null) {
      check.drainOn(cores.others());
    }
    Programs.run(
        List.of(
            "sync",
            "--file-system",
            work.dir().toString())); // Earlier writes must not slow this run.

    Figures figures =
        engine == Engine.REPRISE
            ? new ClusterRun(this, work, cores, events).run(in)
            : runPeer(cores, tasks, in, work.output());

    String checked = run.unchecked ? "check=skipped" : check.finish();
    System.out.printf(
        Locale.ROOT,
        "%s wall_s=%.2f cpu_s=%.2f peak_rss_mib=%d%n",
        checked,
        figures.wallSeconds(),
        figures.cpuSeconds(),
        figures.peakRssMib());
    System.out.printf(
        Locale.ROOT,
        "%sevents_per_s=%.0f events_per_cpu_s=%.0f gaps=%d%s%n",
        engine == Engine.REPRISE && run.capture.equals("all") && figures.gaps() == 0
            ? "recorded_"
            : "",
        events / figures.wallSeconds(),
        events / figures.cpuSeconds(),
        figures.gaps(),
        run.unchecked ? " check=skipped" : "");
    return 0;
  }

  private static void refuseIf(boolean wrong, String why) {
    if (wrong) {
      throw new IllegalArgumentException(why);
    }
  }

  private Path generate(Path in) throws IOException, InterruptedException {
    if (nexmark != null) {
      return NexmarkInput.generate(in, scans, seed);
    }
    var command =
        OutputCheck.yardstick(
            1L << 31,
            "gen",
            "--pipeline",
            pipeline,
            "--out",
            in,
            "--scans",
            scans,
            "--seed",
            seed,
            "--zipf",
            zipf);
    generatorOptions.forEach((option, value) -> command.addAll(List.of("--" + option, value)));
    Programs.run(command);
    return in;
  }

  private Figures runPeer(Cores cores, int tasks, Path in, Path out)
      throws IOException, InterruptedException {
    var command =
        Programs.command(
            "bench/yardstick",
            engine == Engine.JET ? "jet" : "flink",
            "--in",
            in,
            "--out",
            out,
            "--parallelism",
            tasks,
            "--epoch",
            run.epoch.toMillis() + "ms");
    if (nexmark != null) {
      command.addAll(List.of("--nexmark", nexmark.toString()));
    }
    if (suiteJob != null) {
      command.addAll(
          List.of(
              "--ordinary",
              suiteJob.name(),
              "--compression",
              suiteJob.compression(),
              "--prefix",
              suiteJob.prefix()));
      if (!suiteJob.brokers().isEmpty()) {
        command.addAll(List.of("--kafka", suiteJob.brokers()));
      }
      if (suiteJob.isLive()) {
        command.addAll(List.of("--ends", String.join(",", suiteJob.ends())));
      }
    }
    if (engine == Engine.FLINK_ROCKSDB) {
      command.addAll(List.of("--state", "rocksdb"));
    }
    String report = Programs.run(cores.pin(command));
    return new Figures(
        number(report, "wall_s"),
        number(report, "cpu_s"),
        (long) number(report, "peak_rss_mib"),
        0);
  }

  private static double number(String report, String name) {
    return Double.parseDouble(
        Pattern.compile("\\b" + name + "=([0-9.]+)")
            .matcher(report)
            .results()
            .toList()
            .getLast()
            .group(1));
  }
}
