package dev.reprise.cli.operate;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.cli.terminal.Units;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Scaling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "submit",
    description = "Start a pipeline.",
    sortOptions = false,
    sortSynopsis = false,
    footer = {
      "",
      "Example:",
      "  reprise submit examples/parcel-eta/target/parcel-eta.jar --name eta --in scans=in --wait"
          + " \\",
      "    --out estimates=out/estimates --out stalled=out/stalled --out lanes=out/lanes"
    })
public final class SubmitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JAR", description = "The pipeline's code, or a script called *.sql.")
  Path jar;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "What to call the pipeline.")
  String name;

  @Option(
      names = "--in",
      paramLabel = "NAME=URL",
      description =
          "An input: kafka://HOST:PORT/TOPIC, or a folder, a partition a file. End a folder's URL"
              + " with ?follow=true to keep reading as the files grow, or ?rate=N to read N records"
              + " a second.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--out",
      paramLabel = "NAME=URL",
      description = "An output: kafka://HOST:PORT/TOPIC, or a folder.")
  List<String> outputs = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A parameter for the pipeline's code.")
  List<String> parameters = new ArrayList<>();

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      converter = Parallelism.Converter.class,
      description =
          "Tasks for each operator."
              + Parallelism.AUTO
              + " Default: four for each machine, up to 32. On a single machine, one for each core,"
              + " up to 8.")
  Parallelism parallelism = Parallelism.DEFAULT;

  @Option(
      names = "--freshness",
      paramLabel = "TIME",
      description = "How soon after its input output is to be published. Default: 10s.")
  @Nullable Duration freshness;

  @Option(
      names = "--epoch",
      paramLabel = "TIME",
      converter = EpochTime.class,
      description = "A fixed time between commits. Default: auto, which goes by --freshness.")
  @Nullable Duration epoch;

  @Option(
      names = "--capture",
      paramLabel = "all|none|OP,OP",
      description = "The operators to record. Default: all.")
  @Nullable String capture;

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "How long to keep captures. Default: 72h.")
  Duration retention = Duration.ofMillis(Retention.DEFAULT.millis());

  @Option(
      names = "--capture-budget",
      paramLabel = "SIZE",
      description =
          "The most that captures may keep in the store, such as 500G; the oldest expire first."
              + " Default: no limit.")
  Units.Size budget = new Units.Size(Retention.NO_BUDGET);

  @Option(
      names = "--wait",
      description =
          "Wait through any failover, and exit with 0 only once the pipeline has finished.")
  boolean waits;

  @Option(
      names = "--republish",
      description = "Allow it to write where a pipeline of its name did, which a restore has lost.")
  boolean republish;

  @Mixin StoreOption storeOption;
  @Mixin FormatOption format;

  /** The operators that a value of {@code --capture} names. */
  public static List<String> operators(String capture) {
    return switch (capture) {
      case "all" -> Job.EVERY_OPERATOR;
      case "none" -> List.of();
      default -> List.of(capture.split(",", -1));
    };
  }

  @Override
  public Integer call() throws IOException {
    // A wrong script is refused even if there is no cluster.
    PipelineFile newest = PipelineFile.of(jar);
    Job asked = job(newest);
    try (Store store = storeOption.open();
        var client = ClusterClient.connect(store)) {
      int planVersion =
          newest.script() == null ? PlanRule.CURRENT : PlanRule.newestAt(client.overview().level());
      Job job = planVersion == PlanRule.CURRENT ? asked : job(PipelineFile.of(jar, planVersion));
      PipelineStatus submitted =
          waits ? client.submitPatiently(job, republish) : client.submit(job, republish);
      Scaling bounds = parallelism.scaling();
      if (bounds != null) {
        submitted = client.autoScale(name, bounds);
      }
      CheckCommand.warn(job.jar());
      PipelineStatus status = waits ? WaitCommand.await(client, name) : submitted;
      Terminal.print(format.of(status));
      return waits ? WaitCommand.exitCodeOnceEnded(status) : Exit.OK;
    }
  }

  private Job job(PipelineFile code) {
    return new Job(
        name,
        code.jar(),
        Pairs.of("--set", parameters),
        code.inputsWith(Pairs.of("--in", inputs)),
        code.outputsWith(Pairs.of("--out", outputs)),
        parallelism.tasks() != 0 ? parallelism.tasks() : code.parallelism(),
        requireNonNullElse(
            EpochTime.beside(freshness, epoch),
            requireNonNullElse(code.epoch(), Job.EPOCH_BY_WORK)),
        capture == null ? null : operators(capture),
        new Retention(retention.toMillis(), budget.bytes()),
        requireNonNullElse(freshness, Job.DEFAULT_FRESHNESS),
        code.script());
  }
}
