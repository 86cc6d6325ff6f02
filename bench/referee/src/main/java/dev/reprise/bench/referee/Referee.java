package dev.reprise.bench.referee;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** The generator and the checker as a command. */
public final class Referee {
  public static final String USAGE =
      """
      usage: yardstick gen --out DIR --scans N [--seed 1] [--depots 500] [--zipf 1.0]
                           [--scans-per-event-second 10000] [--hot-parcels 0.01] [--stalled-parcels 0.02]
                           [--ids short|long|unicode] [--fields fixed|reordered|shuffled]
             yardstick gen --pipeline order-ledger --out DIR --scans N [--seed 1] [--merchants 20000]
                           [--zipf 1.0] [--scans-per-event-second 5000]
             yardstick check --in DIR --out DIR [--prefix]
             yardstick flink --in DIR --out DIR [--parallelism CORES] [--state heap|rocksdb] [--epoch 10s]
                             [--plain] [--restart-after 15s] [--set KEY=VALUE,...] [--nexmark QUERY]
             yardstick jet --in DIR --out DIR [--parallelism CORES] [--epoch 10s] [--restart-after 15s]\
      """;

  private Referee() {}

  public static void main(String[] args) {
    Options.dispatch(args, USAGE, Map.of("gen", Referee::generate, "check", Referee::check));
  }

  private static boolean generate(Options options) throws IOException {
    System.out.print(Generator.generate(options.emptyFolder("out"), options));
    return true;
  }

  private static boolean check(Options options) {
    Path in = options.folder("in");
    Path out = options.folder("out");
    boolean prefix = options.flag("prefix");
    options.done();
    Checker.Verdict verdict = Checker.check(in, out, prefix);
    System.out.println(verdict);
    return verdict.faults() == 0;
  }
}
