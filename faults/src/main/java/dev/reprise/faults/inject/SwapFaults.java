package dev.reprise.faults.inject;

import static dev.reprise.faults.inject.Fault.Need.NETWORK;

import dev.reprise.client.ClusterClient;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.inject.Stage.Role;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Faults that strike while tasks move within their attempt. A drain begins each move, and the
 * leader's log tells when its barrier has been sent.
 */
final class SwapFaults {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** About how long it takes from a barrier until the tasks that it moves are open. */
  private static final int MOVE_MILLIS = 120;

  private enum Party {
    LEADER,
    OLD_OWNER,
    NEW_OWNER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  private interface Blow {
    void strike(Stage stage, int node) throws IOException, InterruptedException;
  }

  private SwapFaults() {}

  static List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    for (Role role : List.of(Role.LEADER, Role.WORKER)) {
      faults.add(
          Fault.of(
                  "tasks move off the %s and back".formatted(role),
                  stage -> awayAndBack(stage, role))
              .costing(0));
    }
    faults.add(Fault.of("tasks move to damaged disks", SwapFaults::toDamagedDisks).costing(0));
    for (Party party : Party.values()) {
      faults.add(inMove("kill", party, (stage, node) -> stage.strike(node).kill()));
      faults.add(inMove("pause", party, (stage, node) -> stage.strike(node).pause()));
      faults.add(inMove("isolate", party, SwapFaults::isolate, NETWORK));
    }
    faults.add(inMove("spoil the disk of", Party.NEW_OWNER, SwapFaults::damageRuns));
    return faults;
  }

  private static Fault inMove(String what, Party party, Blow blow, Fault.Need... needs) {
    return Fault.of(
        "%s the %s as tasks move".formatted(what, party),
        stage -> strikeInMove(stage, party, blow),
        needs);
  }

  /** After the last fault, the leader's node may be the only one with tasks. */
  private static void awaitSpread(Stage stage) throws IOException, InterruptedException {
    if (!Wait.until(PATIENCE, () -> stage.ledger.nodes().size() > 1)) {
      stage.findings.broke(Promise.RECOVERS, "the ledger stayed on one node");
    }
  }

  private static void awayAndBack(Stage stage, Role role) throws IOException, InterruptedException {
    awaitSpread(stage);
    long attempt = stage.ledger.history().attempt();
    int node = stage.pick(role);
    int before = Math.min(stage.ledger.nodes().size(), stage.ledger.history().version().width());
    stage.strike(node);
    drain(stage, node, false);
    stage.outlast();
    drain(stage, node, true);
    if (!Wait.until(PATIENCE, () -> stage.ledger.nodes().size() >= before)) {
      stage.findings.broke(Promise.RECOVERS, "no tasks came back to node " + node);
    }
    requireNoRestart(stage, attempt);
  }

  private static void toDamagedDisks(Stage stage) throws IOException, InterruptedException {
    awaitSpread(stage);
    stage.ledger.commits(6, PATIENCE);
    int node = stage.pick(Role.WORKER);
    stage.strike(node);
    for (int other : stage.others(node)) {
      damageRuns(stage, other);
    }
    drain(stage, node, false);
    stage.outlast();
    drain(stage, node, true);
  }

  private static void requireNoRestart(Stage stage, long attempt) {
    stage.ledger.history().setbacks().restarts().stream()
        .filter(it -> it.attempt() > attempt)
        .forEach(
            it -> stage.findings.broke(Promise.ISOLATED, "a move restarted the ledger: " + it));
  }

  private static void strikeInMove(Stage stage, Party party, Blow blow)
      throws IOException, InterruptedException {
    awaitSpread(stage);
    int leader = stage.pick(Role.LEADER);
    int owner = stage.workerBut(leader);
    int victim =
        switch (party) {
          case LEADER -> leader;
          case OLD_OWNER -> owner;
          case NEW_OWNER -> heirOf(stage, owner, leader);
        };
    NodeProcess leading = stage.cluster.nodes().get(leader);
    var drain =
        new FutureTask<>(() -> {
          drain(stage, owner, false);
          return owner;
        });
    try (BufferedReader log = Files.newBufferedReader(leading.log())) {
      var _ = log.skip(Long.MAX_VALUE);
      Thread.startVirtualThread(drain);
      if (awaitLine(log, " of " + stage.ledger.name() + " moves tasks")) {
        stage.sleep(0, MOVE_MILLIS);
        stage.strike(owner);
        blow.strike(stage, victim);
        stage.linger();
      }
    }
    stage.afterHealing(() -> {
      try {
        drain.get();
      } catch (ExecutionException e) {
        stage.note("  the drain failed: " + e.getCause());
      }
      drain(stage, owner, true);
    });
  }

  /** A node that one of the owner's tasks would go to, and if possible not the leader's. */
  private static int heirOf(Stage stage, int owner, int leader) {
    History history = stage.ledger.history();
    String address = stage.cluster.nodes().get(owner).address();
    int found = stage.workerBut(owner);
    for (Plan.Task task : history.version(history.attempt()).plan().tasks()) {
      String heir = history.seats().heir(task);
      if (heir != null && address.equals(history.seats().owner(task))) {
        found = stage.cluster.nodeAt(heir);
        if (found != leader) {
          break;
        }
      }
    }
    return found;
  }

  private static boolean awaitLine(BufferedReader log, String text)
      throws IOException, InterruptedException {
    long giveUpAt = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - giveUpAt < 0) {
      String line = log.readLine();
      if (line == null) {
        Thread.sleep(1);
      } else if (line.contains(text)) {
        return true;
      }
    }
    return false;
  }

  private static void drain(Stage stage, int node, boolean undo) throws IOException {
    try (var client = ClusterClient.connect(stage.cluster.store())) {
      client.drain(stage.cluster.nodes().get(node).address(), undo);
    }
  }

  private static void isolate(Stage stage, int node) throws IOException, InterruptedException {
    stage.strike(node);
    stage.cluster.network().drop(stage.others(node), List.of(node));
    stage.cluster.network().drop(List.of(node), stage.others(node));
  }

  private static void damageRuns(Stage stage, int node) throws IOException {
    int files = stage.strike(node).damageRuns(stage.random);
    stage.note("  damages " + files + " runs on node " + node);
  }
}
