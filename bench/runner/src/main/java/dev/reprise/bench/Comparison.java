package dev.reprise.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Rounds of {@code bench/run}, in which each variant runs once on the same cores. */
@Command(
    name = "bench/compare",
    usageHelpWidth = 100,
    description = {
      "Run each variant in turn, ROUNDS times, and compare the first with each of the others.",
      "Every other round runs backwards. Each run's figures go to standard error, and the table to"
          + " standard output."
    },
    footer = {
      "",
      "Example:",
      "  bench/compare 5 '--in in --drain' '' '--capture none' '--engine flink' '--checkout"
          + " ../old'",
      "",
      "Among the options, NAME=A,B sets that variable to \"A B\", and {lane} is the lane's number.",
      "Exits with 1 if a run failed, or if two runs' results differ."
    })
public final class Comparison implements Callable<Integer> {
  @Option(
      names = "--lanes",
      paramLabel = "N",
      description =
          "Run N rounds side by side, each on its own cores. Stores and checkers share the rest.")
  int lanes = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Parameters(index = "0", paramLabel = "ROUNDS")
  int rounds;

  @Parameters(index = "1", paramLabel = "COMMON", description = "Options of bench/run for all.")
  String common;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "VARIANT",
      description = "Options that add to those, or replace them.")
  List<String> variants;

  private int width;

  public static void main(String[] args) {
    System.exit(RunOptions.parser(new Comparison()).setStopAtPositional(true).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    if (rounds < 1 || lanes < 1) {
      throw new IllegalArgumentException("ROUNDS and --lanes are at least 1");
    }
    for (String variant : variants) {
      prepare(variant);
    }
    if (lanes > 1 && lanes * width >= Cores.allowed().count()) {
      throw new IllegalArgumentException(
          "%d lanes of %d cores leave none to spare".formatted(lanes, width));
    }
    var table = new ComparisonTable(variants, rounds);
    try (var threads = Executors.newCachedThreadPool()) {
      var running = new ArrayList<Future<?>>();
      for (int lane = 0; lane < lanes; lane++) {
        int number = lane;
        running.add(
            threads.submit(() -> {
              runLane(number, table);
              return null;
            }));
      }
      for (Future<?> lane : running) {
        lane.get();
      }
    }
    System.out.printf("%s; %d at once; thousand events/s%n%s", common, lanes, table);
    return table.isSound() ? 0 : 1;
  }

  /** Refuses bad options, and builds what is needed, before anything is timed. */
  private void prepare(String variant) throws IOException, InterruptedException {
    if (words(variant, 0, true).stream().anyMatch(word -> word.startsWith("RUN="))) {
      throw new IllegalArgumentException("name another checkout with --checkout DIR, not with RUN");
    }
    var bench = new Bench();
    try {
      RunOptions.parser(bench).parseArgs(words(variant, 0, false).toArray(String[]::new));
    } catch (CommandLine.ParameterException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    width = Math.max(width, bench.run.cores().count());
    if (lanes > 1 && !bench.run.coreList.matches("[0-9]+")) {
      throw new IllegalArgumentException("with --lanes, --cores is a count");
    }
    if (bench.checkout != null) {
      Programs.runQuietly(Programs.reprise(bench.checkout, "--help"));
    }
    if (bench.engine != Bench.Engine.REPRISE) {
      Programs.runQuietly(Programs.command("bench/yardstick", "build"));
    }
  }

  private void runLane(int lane, ComparisonTable table) throws IOException, InterruptedException {
    List<Integer> all = Cores.allowed().numbers();
    var cores =
        new ArrayList<>(all.subList(lane * width, Math.min(all.size(), (lane + 1) * width)));
    cores.addAll(all.subList(Math.min(all.size(), lanes * width), all.size()));
    for (int round = lane; round < rounds; round += lanes) {
      for (int turn = 0; turn < variants.size(); turn++) {
        int variant = round % 2 == 0 ? turn : variants.size() - 1 - turn;
        var command = new ArrayList<>(List.of("env"));
        words(variants.get(variant), lane, true)
            .forEach(word -> command.add(word.replace(',', ' ')));
        command.add(Programs.inHome("bench/run").toString());
        command.addAll(words(variants.get(variant), lane, false));
        String name = "round %d, %c".formatted(round + 1, 'A' + variant);
        var report = new StringBuilder();
        try {
          List<String> pinned = new Cores(cores).pin(command);
          Programs.finish(Programs.start(pinned), pinned, line -> report.append(line).append('\n'));
          System.err.println(name + ": " + table.add(variant, round, report.toString()));
        } catch (IOException e) {
          System.err.println(name + " failed:\n" + report + e.getMessage());
        }
      }
    }
  }

  private List<String> words(String variant, int lane, boolean variables) {
    return Stream.of(
            (common + " " + variant).replace("{lane}", Integer.toString(lane)).split(" ", -1))
        .filter(word -> !word.isEmpty() && word.matches("[A-Z_]+=.*") == variables)
        .toList();
  }
}
