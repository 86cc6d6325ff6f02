package dev.reprise.bench.suite;

import dev.reprise.bench.Cores;
import dev.reprise.bench.Programs;
import dev.reprise.bench.referee.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Rounds of {@code bench/run} on each pipeline of the suite. */
@Command(
    name = "bench/suite/run",
    sortOptions = false,
    showDefaultValues = true,
    usageHelpWidth = 100,
    description = {
      "Make each pipeline's input, run each variant on it in turn, and check every run's output.",
      "Every other round runs backwards. The broker and the checkers use the cores that the engines"
          + " don't."
    },
    footer = {
      "",
      "Example:",
      "  bench/suite/run --only join,topn -- '' '--capture none' '--checkout ../old'"
    })
public final class Suite implements Callable<Integer> {
  /** The millions of events that keep two cores of Reprise busy for a minute or more. */
  private static final Map<String, Integer> MILLIONS =
      Map.of(
          "parcel-eta",
          64,
          "order-ledger",
          20,
          "visits",
          40,
          "enrich",
          40,
          "join",
          50,
          "topn",
          40,
          "exams",
          40,
          "traces",
          12,
          "royalties",
          12);

  @Option(names = "--only", split = ",", paramLabel = "NAME", description = "The pipelines.")
  List<String> pipelines =
      Stream.concat(Stream.of("parcel-eta", "order-ledger"), Workload.NAMES.stream()).toList();

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Runs of each variant on each pipeline.")
  int rounds = 3;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the inputs, which at 1 take up to 12 GB each.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "The inputs' seed.")
  long seed = 1;

  @Option(
      names = "--cores",
      paramLabel = "N|LIST",
      description = "The engines' cores, as for bench/run.")
  String coreList = "2";

  @Option(
      names = "--compression",
      paramLabel = "TYPE",
      description = "That of Kafka's inputs and outputs, such as lz4.")
  String compression = "none";

  @Option(
      names = "--work",
      paramLabel = "DIR",
      description = "Where to make the folder for all data.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Parameters(paramLabel = "VARIANT", description = "Options of bench/run, after --.")
  List<String> variants = List.of("", "--engine flink");

  public static void main(String[] args) {
    System.exit(new CommandLine(new Suite()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    if (!MILLIONS.keySet().containsAll(pipelines) || rounds < 1) {
      System.err.println("--rounds is at least 1, and the pipelines are " + MILLIONS.keySet());
      return 2;
    }
    var table = new SuiteTable(variants);
    for (String pipeline : pipelines) {
      Path dir =
          Files.createTempDirectory(Files.createDirectories(parent), "reprise-suite-")
              .toAbsolutePath();
      try {
        time(pipeline, dir, table);
      } finally {
        Folders.delete(dir);
      }
    }
    System.out.print(table);
    return 0;
  }

  private void time(String pipeline, Path dir, SuiteTable table) throws Exception {
    int events = (int) (MILLIONS.getOrDefault(pipeline, 0) * 1e6 * scale);
    Path in = dir.resolve("in");
    try (WorkloadBed bed = Workload.NAMES.contains(pipeline) ? bed(pipeline, events, in) : null) {
      if (bed == null) {
        bench("", "--pipeline", pipeline, "--scans", events, "--seed", seed, "--save-input", in);
      }
      for (int run = 0; run < rounds * variants.size(); run++) {
        int turn = run % variants.size();
        int variant = run / variants.size() % 2 == 0 ? turn : variants.size() - 1 - turn;
        if (bed != null) {
          bed.prepare();
        }
        String report =
            bench(variants.get(variant), "--in", in, "--work", dir, "--cores", coreList, "--drain");
        if (bed != null) {
          bed.check();
        }
        System.err.printf("%s %c is right: %s%n", pipeline, 'A' + variant, report);
        table.add(pipeline, variant, report);
      }
    }
  }

  private WorkloadBed bed(String pipeline, int events, Path in) throws Exception {
    Workload workload = Workload.named(pipeline, seed, events);
    Cores cores = Cores.parse(coreList);
    int partitions = 2 * cores.count();
    return workload.usesKafka()
        ? new TopicBed(pipeline, workload, events, partitions, in, cores.others(), compression)
        : new FolderBed(pipeline, workload, events, partitions, in);
  }

  /** Returns its own lines as one. Those of other programs are indented. */
  private static String bench(String variant, Object... options)
      throws IOException, InterruptedException {
    List<String> command = Programs.command("bench/run", options);
    Stream.of(variant.split(" ", -1)).filter(it -> !it.isEmpty()).forEach(command::add);
    return Programs.runQuietly(command)
        .lines()
        .filter(it -> !it.startsWith(" "))
        .collect(Collectors.joining(" "));
  }
}
