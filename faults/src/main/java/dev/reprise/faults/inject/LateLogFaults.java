package dev.reprise.faults.inject;

import static dev.reprise.faults.inject.Fault.Need.NETWORK;
import static dev.reprise.faults.inject.Fault.Need.S3;

import dev.reprise.client.ClusterClient;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.inject.Stage.Role;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.StoreRequest;
import dev.reprise.faults.rig.Wait;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Things that happen while logs wait for the store. Only a node's death may cost them.
 *
 * <p>Requests go straight from this process. On a busy machine a command can take longer to start
 * than a round retains its captures.
 */
final class LateLogFaults {
  private static final int WAITING_EPOCHS = 3;

  private interface Blow {
    void strike(Stage stage, int node) throws IOException, InterruptedException;
  }

  private LateLogFaults() {}

  static List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    for (Role role : List.of(Role.LEADER, Role.WORKER)) {
      faults.add(whileLogsWait("kill", role, LateLogFaults::kill).costing(WAITING_EPOCHS + 2));
      faults.add(whileLogsWait("pause", role, LateLogFaults::pause));
      faults.add(whileLogsWait("drain", role, LateLogFaults::drain));
      faults.add(
          Fault.of(role + " loses the store for 10 s", stage -> loseStore(stage, role), S3, NETWORK)
              .costing(0));
    }
    faults.add(whileLogsWait("rescale", Role.WORKER, LateLogFaults::rescale));
    return faults;
  }

  private static Fault whileLogsWait(String what, Role role, Blow blow) {
    Fault.Action action =
        stage -> {
          int node = stage.pick(role);
          stage.strike(node);
          stage.cluster.proxy().intercept(request -> refuseLogs(stage, node, request));
          if (!Wait.until(
              Duration.ofMinutes(1),
              () -> stage.ledger.history().pending().size() >= WAITING_EPOCHS)) {
            stage.findings.broke(Promise.CHECKED, "no logs waited on node " + node);
          }
          blow.strike(stage, node);
        };
    return Fault.of(what + " " + role + " while logs wait", action, S3, NETWORK).costing(0);
  }

  private static void refuseLogs(Stage stage, int node, StoreRequest request) throws IOException {
    if (Step.UPLOAD_LOG.isTakenBy(request, stage.ledger.name())
        && stage.cluster.nodeAt(request.sender().getHostAddress()) == node) {
      request.refuse(503, "SlowDown");
    } else {
      request.pass();
    }
  }

  private static void kill(Stage stage, int node) throws IOException, InterruptedException {
    stage.strike(node).kill();
    stage.linger();
  }

  /** For long enough that the node is given up, and the pipeline goes on without it. */
  private static void pause(Stage stage, int node) throws IOException, InterruptedException {
    stage.strike(node).pause();
    stage.sleep(6_000, 12_000);
  }

  /** The work must leave while the logs still wait, and the node only once they are listed. */
  private static void drain(Stage stage, int node) throws IOException, InterruptedException {
    NodeProcess drained = stage.strike(node);
    Thread relief =
        Thread.startVirtualThread(() -> {
          try {
            if (!Wait.until(Duration.ofSeconds(20), () -> !stage.ledger.nodes().contains(node))) {
              stage.findings.broke(Promise.RECOVERS, "a move waited for logs");
            }
          } catch (IOException | InterruptedException e) {
            stage.findings.broke(Promise.CHECKED, "the move could not be watched: " + e);
          }
          stage.cluster.proxy().passAll();
        });
    try (var client = ClusterClient.connect(stage.cluster.store())) {
      client.drain(drained.address(), false);
    }
    drained.kill();
    relief.join();
  }

  private static void rescale(Stage stage, int node) throws IOException {
    try (var client = ClusterClient.connect(stage.cluster.store())) {
      client.rescale(stage.ledger.name(), stage.otherParallelism());
    }
  }

  private static void loseStore(Stage stage, Role role) throws IOException, InterruptedException {
    int node = stage.pick(role);
    stage.strike(node);
    stage.cluster.network().drop(stage.cluster.network().hub(), node);
    Thread.sleep(Duration.ofSeconds(10));
  }
}
