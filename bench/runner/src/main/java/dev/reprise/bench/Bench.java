package dev.reprise.bench;

import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Reference;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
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
        "Make input, time parcel-eta on pinned cores, check the output, and delete the data.",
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
    MINIO
  }

  private static final Pattern TIMERS = Pattern.compile("([0-9]+) of ([0-9]+) due timers");
  private static final long CHECKER_BYTES_A_SCAN = 340;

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
      description = "Run that query in place of parcel-eta, and print a digest of its results.")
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
      names = "--engine",
      paramLabel = "NAME",
      description = "reprise, flink, flink_rocksdb or jet.")
  Engine engine = Engine.REPRISE;

  @Option(
      names = "--store",
      paramLabel = "dir|minio",
      description =
          "Where state and captures go; output goes to a folder. MinIO runs on the other cores.")
  StoreKind store = StoreKind.DIR;

  @Option(
      names = "--store-limit",
      paramLabel = "MB/S",
      description = "Let the nodes together upload no more than this to MinIO.")
  @Nullable Double storeLimit;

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

  @Option(names = "--keep", description = "Keep that folder.")
  boolean keep;

  @Mixin RunOptions run = new RunOptions();

  public static void main(String[] args) {
    RunOptions.main(new Bench(), args);
  }

  @Override
  public Integer call() throws Exception {
    Cores cores = run.cores();
    if (storeLimit != null && (store != StoreKind.MINIO || !(storeLimit > 0))) {
      throw new IllegalArgumentException("--store-limit needs --store minio, and to be above 0");
    }
    var work = new Workspace(run.parent, keep);
    Path in = input == null ? generate(work.dir().resolve("in")) : input.toAbsolutePath();
    pipeline = Reference.of(in);
    long events = Json.MAPPER.readTree(Folders.meta(in).toFile()).path("scans").asLong();
    int tasks = run.tasks();
    System.out.printf(
        "engine=%s scans=%d cores=%s parallelism=%d epoch_ms=%d%n",
        engine.name().toLowerCase(Locale.ROOT), events, cores, tasks, run.epoch.toMillis());
    Programs.run(
        List.of(
            "sync",
            "--file-system",
            work.dir().toString())); // Earlier writes must not slow this run.

    Figures figures =
        engine == Engine.REPRISE
            ? new ClusterRun(this, work, cores, events).run(in)
            : runPeer(cores, tasks, in, work.output());

    String timers =
        run.unchecked
            ? "check=skipped"
            : nexmark != null
                ? "results=" + LineDigest.of(work.output().resolve("results"))
                : "check=pass timers_prompt=" + check(in, work.output(), events);
    System.out.printf(
        Locale.ROOT,
        "%s wall_s=%.2f cpu_s=%.2f peak_rss_mib=%d%n",
        timers,
        figures.wallSeconds(),
        figures.cpuSeconds(),
        figures.peakRssMib());
    System.out.printf(
        Locale.ROOT,
        "%sevents_per_s=%.0f events_per_cpu_s=%.0f gaps=%d%n",
        engine == Engine.REPRISE && run.capture.equals("all") && figures.gaps() == 0
            ? "recorded_"
            : "",
        events / figures.wallSeconds(),
        events / figures.cpuSeconds(),
        figures.gaps());
    return 0;
  }

  private Path generate(Path in) throws IOException, InterruptedException {
    if (nexmark != null) {
      return NexmarkInput.generate(in, scans, seed);
    }
    var command =
        Programs.command(
            "bench/yardstick",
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
    Programs.run(withHeap(1L << 31, command));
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

  /**
   * Fails unless the output is right. Returns the share of due timers that fired before their
   * parcel's next scan.
   */
  static String check(Path in, Path out, long events, String... options)
      throws IOException, InterruptedException {
    var command = Programs.command("bench/yardstick", "check", "--in", in, "--out", out);
    command.addAll(List.of(options));
    Matcher timers =
        TIMERS.matcher(Programs.run(withHeap((1L << 30) + events * CHECKER_BYTES_A_SCAN, command)));
    return timers.find() && !timers.group(2).equals("0")
        ? 100 * Long.parseLong(timers.group(1)) / Long.parseLong(timers.group(2)) + "%"
        : "none_due";
  }

  /** The referee must not take the options that are meant for a peer. */
  private static List<String> withHeap(long bytes, List<String> command) {
    var all = new ArrayList<>(List.of("env", "YARDSTICK_JAVA_OPTS=-Xmx" + (bytes >> 20) + "m"));
    all.addAll(command);
    return all;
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
