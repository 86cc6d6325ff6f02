package dev.reprise.bench;

import static java.util.stream.Collectors.toMap;

import dev.reprise.bench.referee.Reference;
import dev.reprise.cli.operate.EpochTime;
import dev.reprise.cli.operate.SubmitCommand;
import dev.reprise.cli.terminal.Units;
import dev.reprise.client.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** How to run a pipeline on a local cluster. */
final class RunOptions {
  static final String PIPELINE = "eta";
  static final List<String> OUTPUTS = Reference.PARCEL_ETA.outputs();

  @Option(
      names = "--cores",
      paramLabel = "N|LIST",
      description = "The first N of the cores that this command may use, or a list such as 4-7.")
  String coreList = "4";

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Node processes, which share the cores.")
  int nodes = 1;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "Tasks for each operator. Default: the cores or the nodes, whichever are more.")
  @Nullable Integer parallelism;

  @Option(
      names = "--epoch",
      paramLabel = "TIME",
      defaultValue = "10s",
      converter = EpochTime.class,
      description = "Time between commits, or auto.")
  Duration epoch;

  @Option(
      names = "--capture",
      paramLabel = "all|default|none|OP,OP",
      description = "The operators to record.")
  String capture = "all";

  @Option(
      names = "--kill-after",
      paramLabel = "TIME",
      description = "Kill a node that has tasks, this long into the run.")
  @Nullable Duration killAfter;

  @Option(names = "--no-check", description = "Leave the output unchecked, when profiling.")
  boolean unchecked;

  @Option(
      names = "--work",
      paramLabel = "DIR",
      description = "Where to make the folder for all data: 700 bytes a scan.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  static void main(Object command, String[] args) {
    System.exit(parser(command).execute(args));
  }

  static CommandLine parser(Object command) {
    return new CommandLine(command)
        .setOverwrittenOptionsAllowed(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Units::duration)
        .registerConverter(Reference.class, Reference::named)
        .setExecutionExceptionHandler((e, line, _) -> {
          boolean plain = e instanceof IOException || e instanceof IllegalArgumentException;
          System.err.println(line.getCommandName() + ": " + (plain ? e.getMessage() : e));
          return 2;
        });
  }

  Cores cores() throws IOException {
    if (killAfter != null && nodes < 2) {
      throw new IllegalArgumentException("--kill-after needs --nodes 2 or more");
    }
    return Cores.parse(coreList);
  }

  int tasks() throws IOException {
    return parallelism == null ? Math.max(cores().count(), nodes) : parallelism;
  }

  Job job(
      Path jar,
      Map<String, String> parameters,
      Map<String, String> inputs,
      List<String> outputs,
      Workspace work)
      throws IOException {
    return job(
        jar,
        parameters,
        inputs,
        outputs.stream()
            .collect(toMap(name -> name, name -> work.output().resolve(name).toString())));
  }

  Job job(
      Path jar,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs)
      throws IOException {
    return new Job(
        PIPELINE,
        jar,
        parameters,
        inputs,
        outputs,
        tasks(),
        epoch,
        capture.equals("default") ? null : SubmitCommand.operators(capture));
  }
}
