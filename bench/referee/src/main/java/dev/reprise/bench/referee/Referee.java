package dev.reprise.bench.referee;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;

/** The generator and the checker as a command. */
public final class Referee {
  public static final String USAGE =
      """
      usage: yardstick gen --out DIR --scans N [--seed 1] [--depots 500] [--zipf 1.0]
                           [--scans-per-event-second 10000] [--hot-parcels 0.01] [--stalled-parcels 0.02]
                           [--ids short|long|unicode|uuid] [--fields fixed|reordered|shuffled]
             yardstick gen --pipeline order-ledger --out DIR --scans N [--seed 1] [--merchants 20000]
                           [--zipf 1.0] [--scans-per-event-second 5000]
             yardstick index --in DIR
             yardstick check --in DIR --out DIR [--prefix] [--drain]
             yardstick digest --out DIR [--drain]
             yardstick flink --in DIR --out DIR [--parallelism CORES] [--state heap|rocksdb] [--epoch 10s]
                             [--plain] [--restart-after 15s] [--set KEY=VALUE,...] [--nexmark QUERY]
             yardstick jet --in DIR --out DIR [--parallelism CORES] [--epoch 10s] [--restart-after 15s]\
      """;

  private Referee() {}

  public static void main(String[] args) {
    Options.dispatch(
        args,
        USAGE,
        Map.of(
            "gen",
            Referee::generate,
            "index",
            Referee::index,
            "check",
            Referee::check,
            "digest",
            Referee::digest));
  }

  private static boolean generate(Options options) throws IOException {
    System.out.print(Generator.generate(options.emptyFolder("out"), options));
    return true;
  }

  private static boolean index(Options options) throws IOException {
    Path in = options.folder("in");
    options.done();
    Checker.index(in);
    return true;
  }

  private static boolean digest(Options options) {
    Path out = options.folder("out");
    boolean drain = options.flag("drain");
    options.done();
    System.out.println("results=" + LineDigest.of(outputs(out, drain), "results"));
    return true;
  }

  /** A run that is drained may start once this prints, and has ended when standard input does. */
  private static Outputs outputs(Path out, boolean drain) {
    if (!drain) {
      return new Outputs(out, null);
    }
    var end = new FutureTask<>(System.in::readAllBytes);
    Thread.ofPlatform().daemon().start(end);
    System.out.println("reading and deleting output until standard input ends");
    return new Outputs(out, end);
  }

  private static boolean check(Options options) throws IOException {
    Path in = options.folder("in");
    Path out = options.folder("out");
    boolean prefix = options.flag("prefix");
    boolean drain = options.flag("drain");
    options.done();
    Checker.Verdict verdict = Checker.prepare(in, prefix).check(outputs(out, drain));
    System.out.println(verdict);
    return verdict.faults() == 0;
  }
}
