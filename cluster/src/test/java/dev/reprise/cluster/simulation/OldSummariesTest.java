package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Retention;
import org.junit.jupiter.api.Test;

class OldSummariesTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void summariesDoNotPileUpAsSweepsGrowRare() {
    rig.status(World.submission("p", 1, Rig.ENDLESS, 2_000, World.OPERATORS, Retention.DEFAULT));

    for (int i = 0; i < 200; i++) {
      rig.time.run(10_000);
      assertThat(rig.world.shared.list("pipelines/p/manifest/marks/summary-", ""))
          .hasSizeLessThanOrEqualTo(3);
    }
    assertThat(rig.status("p").epoch()).isGreaterThan(900);
  }
}
