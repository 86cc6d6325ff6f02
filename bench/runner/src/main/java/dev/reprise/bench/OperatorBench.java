package dev.reprise.bench;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.bench.OperatorCases.Case;
import dev.reprise.bench.referee.Folders;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times each of {@link OperatorCases} on one node that records everything, and checks its output.
 */
@Command(
    name = "bench/operators",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Print the node's CPU time for each event, in ns, for each operator and shape of input.")
public final class OperatorBench implements Callable<Integer> {
  @Option(names = "--events", description = "Events in each run.")
  int events = 6_000_000;

  @Option(names = "--spans", split = ",", description = "How many events state is kept for.")
  List<Long> spans = List.of(10_000L, 2_000_000L);

  @Option(names = "--cases", split = ",", description = "Some of the operators.")
  List<Case> cases = List.of(Case.values());

  @Option(names = "--cores", paramLabel = "N|LIST", description = "As for bench/run.")
  String coreList = "2";

  @Option(names = "--work", paramLabel = "DIR", description = "Needs 200 bytes an event.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  private int runs;

  public static void main(String[] args) {
    var command = new CommandLine(new OperatorBench()).setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(command.execute(args));
  }

  @Override
  public Integer call() throws Exception {
    var work = new Workspace(parent, false);
    Path jar = work.dir().resolve("cases.jar");
    try (var zip =
        FileSystems.newFileSystem(
            Files.copy(Programs.inHome("bench/runner/target/reprise-bench.jar"), jar))) {
      Path services = Files.createDirectories(zip.getPath("META-INF/services"));
      Files.writeString(
          services.resolve(PipelineDefinition.class.getName()), OperatorCases.class.getName());
    }
    Programs.run(
        Cores.parse(coreList)
            .pin(
                Programs.command(
                    "reprise", "cluster", "up", "--dir", work.cluster(), "--nodes", 1)));
    Map<Case, String> rows = new EnumMap<>(Case.class);
    var heading = new StringBuilder("| Operator |");
    for (long span : spans) {
      for (boolean skewed : List.of(false, true)) {
        heading.append(" %s, %,d |".formatted(skewed ? "Skewed" : "Even", span));
        var traffic = new OperatorTraffic(work.dir().resolve("in"), events, span, skewed);
        for (Case chosen : cases) {
          if (rows.size() < cases.size()) {
            run(work, jar, chosen, span); // Untimed, so that the engine's own code is compiled.
            Folders.delete(work.output());
          }
          rows.merge(chosen, " %.0f |".formatted(run(work, jar, chosen, span)), String::concat);
          if (!Arrays.equals(sample(work.output()), traffic.expected(chosen))) {
            throw new IllegalStateException(chosen + " gave a wrong answer");
          }
          Folders.delete(work.output());
        }
      }
    }
    System.out.println(heading);
    rows.forEach((chosen, row) -> System.out.println("| " + chosen + " |" + row));
    return 0;
  }

  private double run(Workspace work, Path jar, Case chosen, long span) throws Exception {
    String name = "run-" + ++runs;
    var usage = new Usage(work.node(0));
    var submit =
        Programs.command(
            "reprise",
            "submit",
            jar,
            "--name=" + name,
            "--parallelism=1",
            "--epoch=2s",
            "--retention=2s",
            "--wait",
            "--store=" + work.cluster().resolve("store"),
            "--set=case=" + chosen.name(),
            "--set=span=" + span,
            "--in=events=" + work.dir().resolve("in"),
            "--out=sample=" + work.output());
    Programs.run(submit);
    usage.measure();
    return usage.cpuSeconds() * 1e9 / events;
  }

  private static long[] sample(Path out) throws IOException {
    List<String> lines = new ArrayList<>();
    try (var files = Files.newDirectoryStream(out, "*.jsonl")) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines.stream().mapToLong(Long::parseLong).sorted().toArray();
  }
}
