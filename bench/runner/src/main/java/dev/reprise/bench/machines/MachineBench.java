package dev.reprise.bench.machines;

import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.regions.Regions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times one parcel-eta pipeline on several machines. Each runs this with the same words, but for
 * {@code --me}, and they keep in step through the store. The first submits, and prints the figures.
 */
@Command(
    name = "bench/machines run",
    description = "Time one pipeline on several machines. See docs/internals/benchmarks.md.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class MachineBench implements Callable<Integer> {
  @Option(names = "--machines", required = true, split = ",", description = "Their host names.")
  List<String> machines;

  @Option(names = "--me", required = true, description = "Which of them this is.")
  String me;

  @Option(names = "--servers", required = true, description = "As http://store{1...8}:9000.")
  String endpoints;

  @Option(names = "--brokers", description = "Run from Kafka to Kafka, through HOST:PORT,...")
  @Nullable String brokers;

  @Option(names = "--replicas", description = "Of each output topic.")
  short replicas = 1;

  @Option(names = "--series", required = true, description = "A name that the store has not seen.")
  String series;

  @Option(names = "--dir", required = true, description = "For input, which is kept, and scratch.")
  Path dir;

  @Option(names = "--logs", required = true, description = "For the engines' logs.")
  Path logs;

  @Option(names = "--scans", description = "For each machine.")
  long scans = 30_000_000;

  @Option(names = "--zipf", description = "How uneven the depots are.")
  String zipf = "1.0";

  @Option(names = "--port", description = "The first of seven.")
  int port = 7400;

  @Parameters(description = "The options of each run, such as '' '--capture none'.")
  List<String> variants = List.of();

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    var line = new CommandLine(new MachineBench()).setUnmatchedOptionsArePositionalParams(true);
    System.exit(line.execute(args));
  }

  @Override
  public Integer call() throws Exception {
    List<Variant> runs = variants.stream().map(Variant::parse).toList();
    Files.createDirectories(logs);
    makeInput();
    boolean right = true;
    try (var servers = new Servers(endpoints)) {
      var team = new Team(servers, series, machines, me);
      try {
        for (int number = 0; number < runs.size(); number++) {
          right &= run(servers, team, runs.get(number), series + "-" + number);
        }
      } catch (Exception e) {
        team.giveUp(e);
        throw e;
      }
    }
    return right ? 0 : 1;
  }

  Path input() {
    return dir.resolve("scans-" + scans + "-" + zipf).toAbsolutePath();
  }

  Path scratch() {
    return dir.resolve("scratch-" + me).toAbsolutePath();
  }

  static String program(String name) {
    return Path.of(System.getProperty("reprise.home"), name).toString();
  }

  private void makeInput() throws IOException, InterruptedException {
    if (!Files.exists(Folders.meta(input()))) {
      yardstick("gen", "--out", input().toString(), "--scans", "" + scans, "--zipf", zipf);
    }
    yardstick("index", "--in", input().toString());
  }

  private static void yardstick(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(program("bench/yardstick")));
    command.addAll(List.of(words));
    if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
      throw new IOException("this failed: " + String.join(" ", command));
    }
  }

  private boolean run(Servers servers, Team team, Variant variant, String name) throws Exception {
    var regions = new Regions(machines.size(), variant.sharedDepots);
    if (Files.exists(scratch())) {
      Folders.delete(scratch());
    }
    Files.createDirectories(scratch());
    try (RunEnds ends =
        brokers == null
            ? new FolderEnds(servers, name, regions, input())
            : new TopicEnds(brokers, replicas, team, regions, input())) {
      System.gc(); // Gives the last check's memory back, for the engine.
      team.meet("ready", "");
      if (team.leads()) {
        System.out.printf("run=%s machines=%d %s%n", name, team.size(), variant.words);
      }
      var run = new EngineRun(this, variant, servers, team, name, regions, ends);
      boolean whole = run.time();
      Folders.delete(scratch());
      servers.deleteShare(name + "/store/", team);
      boolean right =
          variant.unchecked || new SpreadCheck(team, regions, input(), scratch(), scans).run(ends);
      team.meet("checked", "");
      servers.deleteShare(name + "/", team);
      return whole && right;
    }
  }
}
