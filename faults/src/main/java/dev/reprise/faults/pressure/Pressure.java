package dev.reprise.faults.pressure;

import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a steady load against a store that is narrow, full or away. */
@Command(
    name = "faults/run pressure",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Checks that capture gives way when the store is short. Exits 1 on a miss.")
public final class Pressure implements Callable<Integer> {
  enum Scenario {
    THROTTLED,
    NO_ROOM,
    OUTAGE,
    FULL_DIRECTORY,
    FULL_S3,
    FLAPPING,
    DISK,
    DAMAGED_DISK,
    FULL_DISK,
    CROWD;

    Cluster.Link link() {
      return switch (this) {
        case FLAPPING -> Cluster.Link.THROTTLE_AND_PROXY;
        case DISK, DAMAGED_DISK, FULL_DISK -> Cluster.Link.PROXY;
        default -> Cluster.Link.THROTTLE;
      };
    }
  }

  @Parameters(description = "Any of ${COMPLETION-CANDIDATES}.")
  List<Scenario> scenarios = List.of(Scenario.values());

  @Option(names = "--dir", description = "An empty folder for data and logs.")
  Path dir = Cli.HOME.resolve("faults/target/pressure-" + Instant.now().getEpochSecond());

  @Option(names = "--seed", description = "Decides the traffic, and which server is bad.")
  long seed = 1;

  @Option(names = "--rate", description = "Records a second.")
  int rate = 50_000;

  @Option(names = "--epoch-millis", description = "The length of an epoch.")
  long epochMillis = 2_000;

  @Option(names = "--epochs", description = "How many epochs the throttle lasts.")
  int epochs = 30;

  @Option(names = "--share", description = "How much of capture's need the throttle lets through.")
  double share = 0.5;

  @Option(names = "--outage-seconds", description = "How long the outage lasts.")
  int outageSeconds = 120;

  @Option(
      names = "--memory",
      description = "Each node's --memory, unless it is meant to run short.")
  String memory = "512m";

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Pressure())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean passed = true;
    for (Scenario scenario : scenarios) {
      passed &= run(scenario);
    }
    System.out.println(passed ? "PASS" : "FAIL; the logs are in " + dir);
    return passed ? 0 : 1;
  }

  List<String> nodeOptions(Scenario scenario) {
    return switch (scenario) {
      case NO_ROOM, FLAPPING -> List.of("--memory", "32m", "--log-disk", "1");
      case DISK, DAMAGED_DISK, FULL_DISK -> List.of("--memory", "64m");
      default -> List.of("--memory", memory);
    };
  }

  private boolean run(Scenario scenario) throws IOException, InterruptedException {
    String name = scenario.name().toLowerCase(Locale.ROOT);
    Path folder = dir.toAbsolutePath().resolve(name);
    boolean passed =
        scenario == Scenario.CROWD
            ? BadServer.check(new Gates(name), folder, seed)
            : runLedger(scenario, name, folder);
    if (passed) {
      Machine.delete(folder.resolve("data"));
    }
    return passed;
  }

  private boolean runLedger(Scenario scenario, String name, Path folder)
      throws IOException, InterruptedException {
    boolean full = scenario == Scenario.FULL_DIRECTORY || scenario == Scenario.FULL_S3;
    try (var disk = full ? new SmallDisk(folder.resolve("data/shared")) : null;
        var trial = new Trial(this, name, folder, scenario)) {
      switch (scenario) {
        case FULL_DIRECTORY, FULL_S3 -> Objects.requireNonNull(disk).fill(trial);
        case THROTTLED -> NarrowLink.throttle(trial, epochs, share, true);
        case NO_ROOM -> NarrowLink.throttle(trial, epochs, share, false);
        case OUTAGE -> NarrowLink.cut(trial, outageSeconds);
        case FLAPPING -> SameOutput.check(trial);
        case DISK -> LogsOnDisk.sound(trial);
        case DAMAGED_DISK -> LogsOnDisk.damaged(trial);
        case FULL_DISK -> LogsOnDisk.full(trial);
        case CROWD -> throw new IllegalArgumentException("a crowd has no ledger");
      }
      return trial.passed();
    }
  }
}
