package dev.reprise.faults;

import dev.reprise.faults.check.Commit;
import dev.reprise.faults.ledger.Ledger;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;

/**
 * How long the ledger took to get over a fault, in milliseconds from its start.
 *
 * @param resumed until every task at the end of the pipeline had handled a record
 * @param committed until the first commit of a new attempt
 * @param caughtUp until a commit that left no more than half a second of input unread
 */
record Recovery(long resumed, long committed, long caughtUp) {
  static final long BEHIND_MILLIS = 500;

  /** Empty if no attempt that began after the fault has committed and caught up. */
  static Optional<Recovery> measure(Cluster cluster, LedgerJob ledger, long struck)
      throws IOException {
    long attempt = ledger.manifest().attemptAt(struck);
    List<Commit> commits =
        ledger.manifest().commits().values().stream()
            .filter(commit -> commit.epoch().attempt() > attempt)
            .toList();
    Optional<Commit> caughtUp = commits.stream().filter(c -> caughtUp(ledger, c)).findFirst();
    if (caughtUp.isEmpty()) {
      return Optional.empty();
    }
    long committed = commits.getFirst().epoch().commitMillis();
    String mark = Ledger.FIRST_RECORD + " " + ledger.name() + " ";
    long resumed = 0;
    for (NodeProcess node : cluster.nodes()) {
      for (String line : Files.readAllLines(node.log())) {
        long at = line.startsWith(mark) ? Long.parseLong(line.substring(mark.length())) : 0;
        resumed = at <= committed ? Math.max(resumed, at) : resumed;
      }
    }
    return Optional.of(
        new Recovery(
            (resumed > struck ? resumed : committed) - struck,
            committed - struck,
            caughtUp.get().epoch().commitMillis() - struck));
  }

  static boolean caughtUp(LedgerJob ledger, Commit commit) {
    return commit.linesRead() >= ledger.feed().dueAt(commit.epoch().commitMillis() - BEHIND_MILLIS);
  }
}
