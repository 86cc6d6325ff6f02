package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.KnownBug;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Epoch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs of the cluster, each of which has a row in the known issues. */
class OpenBugsTest {
  private final Rig rig = new Rig(1, 4);
  private final World world = rig.world;

  private static List<Epoch> gaps(Ledger ledger) {
    return ledger.history().epochs().stream()
        .filter(it -> it.status() == Epoch.Status.GAP)
        .toList();
  }

  @Test
  void mostOfTheNodesRunTheirTasksOnWhenTheyAreCutOffTogether() {
    SimulatedNode controller = rig.controller();
    world.call(new Request.Drain(controller.member.address(), false));
    Ledger ledger = rig.start("p", 1);
    world.call(new Request.Drain(controller.member.address(), true));
    ModelTasks orphans = rig.leader("p").tasks;

    rig.isolate(rig.except(controller));
    rig.timeToResume(ledger);
    rig.time.run(60_000);

    KnownBug.breaks(() -> assertThat(orphans.isClosed()).isTrue());
  }

  @Test
  void aNodeThatDiesCostsEveryCaptureThatWaitedOnIt() {
    Ledger ledger = rig.start("p", 3);
    SimulatedNode node = world.node(ledger.history().nodes().getLast());
    node.logsStuck = true;
    rig.time.run(10 * Rig.EPOCH_MILLIS);

    world.kill(node, false);
    rig.time.run(60_000);

    KnownBug.breaks(() -> assertThat(gaps(ledger)).hasSizeLessThanOrEqualTo(2));
  }

  @Test
  void tasksMoveForSlowSpellsThatEndBeforeAMoveCanGain() {
    world.input = new ModelLoad(world, 3);
    Ledger ledger = rig.start("p", 8);
    rig.time.run(30_000);
    long before = ledger.seatings();

    for (int spell = 0; spell < 12; spell++) {
      SimulatedNode node = world.nodes.get(spell % 4);
      node.speed = 0.4;
      rig.time.run(3_000);
      node.speed = 1;
    }

    KnownBug.breaks(() -> assertThat(ledger.seatings()).isEqualTo(before));
  }
}
