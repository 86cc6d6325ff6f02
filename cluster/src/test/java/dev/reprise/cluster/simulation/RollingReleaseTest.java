package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Reply;
import dev.reprise.store.manifest.FeatureLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollingReleaseTest {
  private final Rig rig = new Rig(1, 0);
  private final Rollout rollout = new Rollout(rig.world, 4);

  @Test
  void aReleaseRollsForwardAndBackWithNoGapUntilItsLevelIsRaised() {
    Ledger ledger = rig.start("p", 4);
    for (var release : List.of(Rollout.NEW, Rollout.OLD, Rollout.NEW)) {
      for (int place = 0; place < 4; place++) {
        if (place > 0) {
          assertThat(rig.world.call(rollout.raise())).isInstanceOf(Reply.Refused.class);
        }
        install(place, release);
      }
    }
    assertThat(rollout.hasNewFormat("p")).isFalse();
    rig.time.run(30_000);
    long attempt = ledger.history().attempt();

    assertThat(((Reply.Cluster) rig.world.call(rollout.raise())).level())
        .isEqualTo(Rollout.NEW_LEVEL);

    rig.timeUntil(() -> rollout.hasNewFormat("p"));
    rig.time.run(30_000);
    assertThat(ledger.history().attempt()).as("a raise restarts nothing").isEqualTo(attempt);
    assertThat(rig.status("p").gaps()).isZero();
  }

  @Test
  void anOldNodeThatSleptThroughTheRaiseStopsWhenItWakes() {
    Ledger ledger = rig.start("p", 4);
    for (int place = 1; place < 4; place++) {
      install(place, Rollout.NEW);
    }
    SimulatedNode old = rig.world.nodes.getFirst();
    old.pause();
    rig.time.run(20_000);
    assertThat(rig.world.call(rollout.raise())).isInstanceOf(Reply.Cluster.class);

    old.resume();

    rig.timeUntil(old::dead);
    long epoch = ledger.history().lastEpoch();
    rig.timeUntil(() -> ledger.history().lastEpoch() > epoch);
  }

  private void install(int place, FeatureLevel.Supported release) {
    SimulatedNode node = rig.world.nodes.get(place);
    rollout.install(node, release);
    rig.timeUntil(node::dead);
    rig.time.run(5_000);
  }
}
