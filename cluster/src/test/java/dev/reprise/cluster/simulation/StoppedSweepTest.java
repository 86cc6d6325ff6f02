package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoppedSweepTest {
  private final Rig rig = new Rig(1, 3);

  @Test
  void aStoppedPipelinesExpiredLogsAreDeleted() {
    var retention = new Retention(20_000, Retention.NO_BUDGET);
    rig.status(World.submission("p", 1, Rig.ENDLESS, 600_000, World.OPERATORS, retention));
    rig.time.run(2_000);
    rig.status(new Request.Switch("p", true, 0));
    rig.timeUntil(() -> stored().contains(Layout.Kind.LOG));

    rig.time.run(90_000);

    assertThat(stored()).doesNotContain(Layout.Kind.LOG, Layout.Kind.OUTPUT);
  }

  private List<Layout.Kind> stored() {
    return rig.world.shared.list(Layout.data("p"), "").stream()
        .flatMap(it -> Layout.parseData(it.name()).stream())
        .map(Layout.Data::kind)
        .toList();
  }
}
