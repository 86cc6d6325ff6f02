package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The control plane's traffic in a large cluster. */
class FleetTest {
  private static final int NODES = Integer.getInteger("nodes", 200);

  @Test
  void theStoresLossIsNoticedThoughFewNodesReadThePulse() {
    var rig = new Rig(1, 50);
    rig.time.run(30_000);
    List<SimulatedNode> victims =
        Stream.concat(Stream.of(rig.controller()), rig.world.nodes.stream().limit(8)).toList();

    victims.forEach(node -> node.store.cutOff = true);
    rig.time.run(40_000);

    assertThat(rig.controller()).isNotIn(victims);
    assertThat(((Reply.Cluster) rig.world.call(new Request.Overview())).nodes())
        .hasSize(50 - Set.copyOf(victims).size())
        .doesNotContainAnyElementsOf(victims.stream().map(node -> node.member).toList());
  }

  @Test
  void losingATenthOfTheNodesAndTheControllerIsNoStorm() {
    var rig = new Rig(1, NODES);
    World world = rig.world;
    rig.time.run(6_000);
    List<String> names = IntStream.range(0, NODES * 2 / 5).mapToObj(i -> "p" + i).toList();
    for (String name : names) {
      world.ask(
          World.submission(name, 2, Rig.ENDLESS, 30_000, World.OPERATORS, Retention.DEFAULT),
          _ -> {});
    }
    rig.time.run(35_000);
    long quiet = world.storeCalls;
    long quietFolder = world.folderCalls;
    rig.time.run(30_000);
    assertThat(world.storeCalls - quiet)
        .as("calls in an epoch")
        .isLessThan(11L * NODES + 8L * names.size());
    assertThat(world.folderCalls - quietFolder)
        .as("calls to output folders, for four files a pipeline")
        .isLessThan(20L * names.size());
    List<SimulatedNode> victims =
        world.nodes.stream()
            .filter(node -> node.equals(rig.controller()) || rig.time.chance(0.1))
            .toList();
    List<String> touched =
        names.stream()
            .filter(name ->
                victims.stream()
                    .anyMatch(node ->
                        world.ledger(name).history().nodes().contains(node.member.address())))
            .toList();
    long calls = world.storeCalls + world.folderCalls;

    long rosters = world.network.rosters;
    long named = world.network.rosterNames;
    long struck = rig.time.now();

    victims.forEach(node -> world.kill(node, false));
    rig.time.run(10_000);

    assertThat(names.stream().filter(name -> world.ledger(name).history().attempt() > 1))
        .isEqualTo(touched);
    assertThat(touched)
        .isNotEmpty()
        .allSatisfy(
            name -> assertThat(world.ledger(name).startedAt - struck).isBetween(0L, 1_000L));
    assertThat(world.term().number()).isEqualTo(2);
    assertThat(world.network.rosters - rosters).isLessThan(3L * NODES);
    assertThat(world.network.rosterNames - named).isLessThan(2L * NODES * victims.size());
    assertThat(world.storeCalls + world.folderCalls - calls).isLessThan(20L * NODES);
  }
}
