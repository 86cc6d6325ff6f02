package dev.reprise.faults.inject;

import static dev.reprise.faults.inject.Fault.Need.NETWORK;
import static dev.reprise.faults.inject.Fault.Need.S3;

import dev.reprise.client.ClusterClient;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.inject.Stage.Role;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.StoreProxy;
import dev.reprise.faults.rig.Wait;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Nodes that go on answering, but that work must leave until they are well again. */
final class SickFaults {
  private static final Duration LEAVES_WITHIN = Duration.ofSeconds(30);
  private static final Duration RETURNS_WITHIN = Duration.ofMinutes(3);

  /** Is repeated for as long as the node is to be sick. */
  private interface Symptom {
    void show() throws IOException, InterruptedException;
  }

  private SickFaults() {}

  static List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    for (Role role : List.of(Role.LEADER, Role.WORKER)) {
      String sick = "sick " + role + ": ";
      faults.add(Fault.of(sick + "crawls", stage -> crawl(stage, stage.pick(role))));
      faults.add(Fault.of(sick + "bad disk", stage -> badDisk(stage, stage.pick(role))));
      faults.add(
          Fault.of(sick + "can't write", stage -> writes(stage, role, _ -> {}), S3, NETWORK));
      faults.add(
          Fault.of(
              sick + "slow uploads",
              stage ->
                  writes(
                      stage,
                      role,
                      request -> {
                        Thread.sleep(3_000);
                        request.pass();
                      }),
              S3,
              NETWORK));
    }
    return faults;
  }

  private static void crawl(Stage stage, int node) throws IOException, InterruptedException {
    NodeProcess process = stage.strike(node);
    awaitLeaving(
        stage,
        node,
        () -> {
          process.pause();
          Thread.sleep(800);
          process.resume();
          Thread.sleep(150);
        });
    awaitReturn(stage, node);
  }

  /** The disk is only a cache, and is not missed until a jar is to be put there. */
  private static void badDisk(Stage stage, int node) throws IOException, InterruptedException {
    NodeProcess process = stage.strike(node);
    process.blockDisk();
    stage.strike(stage.cluster.all());
    stage.rescale(stage.cluster.nodes().size() + 3);
    awaitLeaving(stage, node, () -> Thread.sleep(100));
    process.unblockDisk();
    awaitReturn(stage, node);
    stage.rescale();
  }

  private static void writes(Stage stage, Role role, StoreProxy.Interceptor fate)
      throws IOException, InterruptedException {
    int node = stage.pick(role);
    InetAddress sender = stage.cluster.network().address(node);
    stage.strike(node);
    stage
        .cluster
        .proxy()
        .intercept(request -> {
          if (request.sender().equals(sender) && request.method().equals("PUT")) {
            fate.handle(request);
          } else {
            request.pass();
          }
        });
    awaitLeaving(stage, node, () -> Thread.sleep(100));
    stage.cluster.proxy().passAll();
    awaitReturn(stage, node);
  }

  private static void awaitLeaving(Stage stage, int node, Symptom symptom)
      throws IOException, InterruptedException {
    long millis;
    do {
      symptom.show();
      millis = System.currentTimeMillis() - stage.struckMillis();
    } while (stage.ledger.nodes().contains(node) && millis < LEAVES_WITHIN.toMillis());
    if (stage.ledger.nodes().contains(node)) {
      stage.findings.broke(Promise.RECOVERS, "work stayed on the sick node " + node);
    } else {
      stage.note("  work left after " + millis + " ms");
      stage.outlast();
    }
  }

  /** Then restarts the node, which would otherwise have to wait longer after each such fault. */
  private static void awaitReturn(Stage stage, int node) throws IOException, InterruptedException {
    try (var client = ClusterClient.connect(stage.cluster.store())) {
      if (!Wait.until(RETURNS_WITHIN, () -> client.overview().sick().isEmpty())) {
        stage.findings.broke(Promise.RECOVERS, "still sick: " + client.overview().sick());
      }
    }
    stage.cluster.nodes().get(node).terminate();
  }
}
