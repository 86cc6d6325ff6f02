package dev.reprise.faults;

import dev.reprise.faults.check.PowerLossModel;
import dev.reprise.faults.inject.Deck;
import dev.reprise.faults.inject.Fault;
import dev.reprise.faults.inject.Fault.Need;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Many rounds side by side, on both stores. */
@Command(
    name = "faults/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Breaks clusters under load, and checks every promise. Exits 1 if one was broken.")
public final class Campaign implements Callable<Integer> {
  private static final List<String> SMALL_NODE = List.of("--memory", "64m");
  private static final List<String> RESTLESS =
      List.of("env", "JDK_JAVA_OPTIONS=-Dreprise.restlessMillis=500");
  private static final int TRACED_NODES = 2;

  @Option(names = "--dir", description = "An empty folder for data and logs.")
  Path dir = Cli.HOME.resolve("faults/target/run-" + Instant.now().getEpochSecond());

  @Option(names = "--seed", description = "Decides the faults, their order and the traffic.")
  long seed = 1;

  @Option(names = "--rounds", description = "Clusters in all. They take turns at each store.")
  int rounds = 24;

  @Option(names = "--faults", description = "Faults in each round.")
  int faults = 22;

  @Option(names = "--side-by-side", description = "Clusters at a time. Each takes about 2 GB.")
  int sideBySide = 4;

  @Option(
      names = "--stores",
      split = ",",
      description = "directory, s3 (with minio on the PATH) or both.")
  List<String> stores = List.of("directory", "s3");

  @Option(names = "--only", description = "Only faults whose names hold this regular expression.")
  String only = "";

  @Option(names = "--round", split = ",", description = "Only these rounds, to repeat them.")
  List<Integer> chosen = List.of();

  @Option(names = "--nodes", description = "Nodes in each cluster.")
  int nodes = 4;

  @Option(names = "--rate", description = "Records a second into each cluster's main pipeline.")
  int rate = 5_000;

  @Option(names = "--epoch-millis", description = "The length of an epoch.")
  long epochMillis = 1_000;

  @Option(
      names = "--restless",
      description = "In one of so many rounds, tasks move at random all the time; in none with 0.")
  int restless = 3;

  @Option(
      names = "--timing",
      description = "For recovery times: full-sized nodes, lasting faults and no side jobs.")
  boolean timing;

  @Option(names = "--no-trace", description = "Leave out the last round, which runs under strace.")
  boolean noTrace;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Campaign()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    var tally = new Tally();
    Map<String, Deck> decks = new HashMap<>();
    List<Callable<Void>> work = new ArrayList<>();
    for (int number = 0; number < rounds; number++) {
      String store = stores.get(number % stores.size());
      Callable<Void> round =
          round(number, store, decks.computeIfAbsent(store, _ -> new Deck(seed, only)), tally);
      if (chosen.isEmpty() || chosen.contains(number)) {
        work.add(round);
      }
    }
    if (!noTrace && !timing && chosen.isEmpty()) {
      work.add(() -> traced(tally));
    }
    System.err.println("Logs are in " + dir);
    try (ExecutorService pool = Executors.newFixedThreadPool(sideBySide)) {
      for (Future<Void> round : pool.invokeAll(work)) {
        round.get();
      }
    }
    System.out.println(tally);
    return tally.broken().isEmpty() ? 0 : 1;
  }

  private Callable<Void> round(int number, String store, Deck deck, Tally tally) {
    boolean s3 = Need.valueOf(store.toUpperCase(Locale.ROOT)) == Need.S3;
    boolean retention = !timing && number / stores.size() % 2 == 1;
    Set<Need> means = EnumSet.of(Need.NETWORK, s3 ? Need.S3 : Need.DIRECTORY);
    if (retention) {
      means.add(Need.RETENTION);
    }
    List<Fault> hand = deck.deal(faults, means);
    var load = new Round.Load(rate, epochMillis, retention, !timing, timing, 4);
    boolean restlessRound = !timing && restless > 0 && number % restless == restless - 1;
    List<String> wrapper = restlessRound ? RESTLESS : List.of();
    var shape =
        new Cluster.Shape(nodes, number % 256, s3, wrapper, timing ? List.of() : SMALL_NODE);
    String name = "round-" + number + "-" + store;
    return () -> {
      new Round(name, dir.toAbsolutePath(), load, seed * 1000 + number, tally).run(shape, hand);
      System.err.println(name + " is over");
      return null;
    };
  }

  private Void traced(Tally tally) throws IOException, InterruptedException {
    var load = new Round.Load(rate, epochMillis, false, false, false, 1);
    var round = new Round("traced", dir.toAbsolutePath(), load, seed, tally);
    round.run(
        new Cluster.Shape(
            TRACED_NODES, null, false, PowerLossModel.tracer(round.traces()), SMALL_NODE),
        new Deck(seed, "^(kill leader|rescale)$").deal(2, Set.of()));
    return null;
  }
}
