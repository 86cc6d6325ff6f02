package dev.reprise.faults.inject;

import static dev.reprise.faults.inject.Fault.Need.NETWORK;
import static dev.reprise.faults.inject.Fault.Need.S3;

import dev.reprise.faults.inject.Stage.Role;
import dev.reprise.faults.rig.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Packets that vanish between nodes. Unless a fault says so, all nodes still reach the store. */
final class NetworkFaults {
  private NetworkFaults() {}

  static List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    for (Role role : Role.values()) {
      faults.add(Fault.of("isolate " + role, stage -> cut(stage, role, true, true), NETWORK));
      faults.add(Fault.of("deafen " + role, stage -> cut(stage, role, true, false), NETWORK));
      faults.add(Fault.of("mute " + role, stage -> cut(stage, role, false, true), NETWORK));
      faults.add(Fault.of("cut one link of " + role, stage -> cutLink(stage, role), NETWORK));
      faults.add(Fault.of("black out " + role, stage -> blackOut(stage, role), NETWORK, S3));
    }
    faults.add(Fault.of("split in half", NetworkFaults::split, NETWORK));
    faults.add(Fault.of("lossy node", NetworkFaults::lossy, NETWORK).costing(Fault.PRESSURE));
    return faults;
  }

  private static void cut(Stage stage, Role role, boolean in, boolean out)
      throws IOException, InterruptedException {
    int node = stage.pick(role);
    stage.strike(node);
    if (in) {
      stage.cluster.network().drop(stage.others(node), List.of(node));
    }
    if (out) {
      stage.cluster.network().drop(List.of(node), stage.others(node));
    }
    stage.linger();
  }

  /** Two nodes lose each other, and nothing else. */
  private static void cutLink(Stage stage, Role role) throws IOException, InterruptedException {
    int node = stage.pick(role);
    part(stage, List.of(node), List.of(stage.workerBut(node)));
  }

  /** A node loses the other nodes and the store, as when its cable is pulled. */
  private static void blackOut(Stage stage, Role role) throws IOException, InterruptedException {
    Network network = stage.cluster.network();
    stage.strike(stage.pick(role));
    int node = stage.hit().iterator().next();
    network.drop(List.of(node), stage.others(node));
    network.drop(stage.others(node), List.of(node));
    network.drop(network.hub(), node);
    stage.linger();
  }

  private static void split(Stage stage) throws IOException, InterruptedException {
    List<Integer> nodes = new ArrayList<>(stage.cluster.all());
    Collections.shuffle(nodes, stage.random);
    int half = nodes.size() / 2;
    part(stage, nodes.subList(0, half), nodes.subList(half, nodes.size()));
  }

  private static void part(Stage stage, List<Integer> some, List<Integer> others)
      throws IOException, InterruptedException {
    stage.strike(some);
    stage.strike(others);
    stage.cluster.network().drop(some, others);
    stage.cluster.network().drop(others, some);
    stage.linger();
  }

  private static void lossy(Stage stage) throws IOException, InterruptedException {
    int node = stage.pick(Role.WORKER);
    stage.strike(node);
    stage.cluster.network().lose(node, stage.random.nextInt(5, 30));
    stage.sleep(3_000, 8_000);
  }
}
