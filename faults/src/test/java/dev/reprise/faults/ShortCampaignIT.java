package dev.reprise.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.faults.inject.Deck;
import dev.reprise.faults.inject.Fault;
import dev.reprise.faults.inject.Fault.Need;
import dev.reprise.faults.rig.Cluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One short round on loopback, which needs no namespaces and fits two cores. */
class ShortCampaignIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void promisesHoldThroughKillsInTheCommitProtocol() throws Exception {
    var tally = new Tally();
    var load = new Round.Load(2_000, 1_000, false, false, false, 1);
    List<Fault> faults =
        new Deck(1, "^(kill after (commit|publish)|restart all with empty disks)$")
            .deal(3, Set.of(Need.DIRECTORY));

    new Round("short", folder, load, 1, tally)
        .run(new Cluster.Shape(2, null, false, List.of(), List.of()), faults);

    assertThat(tally.broken()).as("the logs are in %s", folder).isEmpty();
    assertThat(tally.count("faults on a directory")).isEqualTo(3);
    assertThat(tally.count("bundles replayed with the store gone")).isEqualTo(2);
  }
}
