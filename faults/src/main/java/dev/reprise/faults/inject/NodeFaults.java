package dev.reprise.faults.inject;

import dev.reprise.faults.inject.Stage.Role;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Nodes that die, stall, crawl or come back with the wrong disk. */
final class NodeFaults {
  private NodeFaults() {}

  static List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    for (Role role : Role.values()) {
      faults.add(Fault.of("kill " + role, stage -> kill(stage, stage.pick(role))));
      faults.add(Fault.of("pause " + role, stage -> pause(stage, stage.pick(role))));
    }
    faults.add(Fault.of("empty disk", stage -> kill(stage, stage.pick(Role.WORKER)).emptyDisk()));
    faults.add(Fault.of("damaged disk", NodeFaults::damagedDisk));
    faults.add(Fault.of("old disk", NodeFaults::oldDisk));
    faults.add(Fault.of("slow node", NodeFaults::slow));
    faults.add(Fault.of("second kill in recovery", NodeFaults::killTwice).costing(4));
    faults.add(Fault.of("restart all", NodeFaults::killAll));
    faults.add(Fault.of("restart all with empty disks", NodeFaults::killAllAndEmptyDisks));
    faults.add(Fault.of("restart all with damaged disks", NodeFaults::killAllAndDamageDisks));
    return faults;
  }

  private static NodeProcess kill(Stage stage, int node) throws IOException, InterruptedException {
    NodeProcess victim = stage.strike(node);
    victim.kill();
    stage.linger();
    return victim;
  }

  private static void pause(Stage stage, int node) throws IOException, InterruptedException {
    stage.strike(node).pause();
    stage.linger();
  }

  private static void damagedDisk(Stage stage) throws IOException, InterruptedException {
    damage(stage, kill(stage, stage.pick(Role.WORKER)));
  }

  private static void damage(Stage stage, NodeProcess node) throws IOException {
    stage.note("  damages " + node.damageDisk(stage.random) + " files");
  }

  private static void oldDisk(Stage stage) throws IOException, InterruptedException {
    int node = stage.pick(Role.WORKER);
    stage.cluster.nodes().get(node).backUpDisk();
    stage.sleep(2_000, 4_000);
    kill(stage, node).restoreOldDisk();
  }

  /** Lets a node run for about a fifth of the time. */
  private static void slow(Stage stage) throws IOException, InterruptedException {
    NodeProcess node = stage.strike(stage.pick(Role.WORKER));
    for (int turn = 0; turn < 20; turn++) {
      node.pause();
      stage.sleep(100, 500);
      node.resume();
      stage.sleep(25, 125);
    }
  }

  private static void killTwice(Stage stage) throws IOException, InterruptedException {
    long attempt = stage.ledger.history().attempt();
    int first = stage.pick(Role.LEADER);
    stage.strike(first).kill();
    Wait.until(Duration.ofSeconds(30), () -> stage.ledger.history().attempt() > attempt);
    stage.sleep(0, 300);
    kill(stage, stage.workerBut(first));
  }

  private static void killAll(Stage stage) {
    stage.strike(stage.cluster.all());
    stage.cluster.killNodes();
  }

  private static void killAllAndEmptyDisks(Stage stage) throws IOException {
    killAll(stage);
    for (NodeProcess node : stage.cluster.nodes()) {
      node.emptyDisk();
    }
  }

  private static void killAllAndDamageDisks(Stage stage) throws IOException {
    killAll(stage);
    for (NodeProcess node : stage.cluster.nodes()) {
      damage(stage, node);
    }
  }
}
