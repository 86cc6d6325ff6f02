package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Setbacks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The alerts go by which restarts the manifest counts as failures. */
class PlannedWorkTest {
  @Test
  void onlyRestartsThatNobodyAskedForCountAsFailures() {
    for (long seed = 1; seed <= 20; seed++) {
      var rig = new Rig(seed, 4);
      Ledger ledger = rig.start("p", 4);
      for (SimulatedNode node : List.copyOf(rig.world.nodes)) {
        node.terminate(() -> rig.world.kill(node, false));
        rig.timeUntil(node::dead);
        rig.world.restart();
        rig.time.run(20_000);
      }
      rig.status(new Request.Rescale("p", 3));
      rig.status(Versions.next(ledger.history(), "second", false, null));
      rig.status(new Request.Switch("p", true, 0));
      rig.time.run(160_000);
      long resumed = rig.wall();
      rig.status(new Request.Switch("p", false, 1));
      rig.time.run(10_000);

      assertThat(ledger.seatings()).isGreaterThan(8);
      assertThat(rig.status("p").setbacks().failures())
          .as("%s", ledger.history().setbacks())
          .isZero();
      assertThat(rig.status("p").setbacks().startedMillis()).isBetween(resumed, resumed + 1_000);

      SimulatedNode leader = rig.leader("p");
      rig.world.kill(leader, false);
      rig.timeToResume(ledger);
      Setbacks setbacks = rig.status("p").setbacks();
      assertThat(setbacks.failures()).isEqualTo(1);
      assertThat(setbacks.restarts().getLast().reason()).contains(leader.member.address());
    }
  }
}
