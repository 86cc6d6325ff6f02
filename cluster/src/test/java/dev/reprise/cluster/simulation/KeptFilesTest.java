package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Store;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader takes each file from a bucket, and an upload is aborted while no leader is there. */
class KeptFilesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void statusNamesTheFileUntilItsCopyHasGone(int seed) {
    var rig = new Rig(seed, 3);
    Bucket folder = rig.world.output;
    folder.written =
        folder.written.andThen((name, _) -> {
          if (!name.startsWith(".")) {
            folder.delete(name);
          }
        });
    Ledger ledger = rig.start("p", 1);
    rig.time.run(3 * Rig.EPOCH_MILLIS);
    long epoch = ledger.history().lastEpoch() + 2;
    SimulatedNode leader = rig.leader("p");
    var aborted = new AtomicReference<String>();
    rig.world.ambush =
        (host, name) -> {
          if (!host.equals(leader)
              || !name.startsWith("p-")
              || !folder.has(".reprise/p/out/.%010d".formatted(epoch))) {
            return false;
          }
          for (Store.Listed upload : folder.list(RemoteFolder.UPLOADS + name + "/", "")) {
            folder.delete(upload.name());
          }
          aborted.set(name);
          host.pause();
          return true;
        };
    rig.timeUntil(() -> aborted.get() != null);
    rig.world.kill(leader, false);
    // The ledger insists on epochs' order, which a file that comes late can't keep.
    ledger.published(folder, aborted.get());

    rig.timeUntil(() -> ledger.history().published() > epoch + 2);

    String kept = ".reprise/p/.kept/" + aborted.get() + ".kept";
    assertThat(rig.status("p").problem()).contains("can't tell", aborted.get());
    assertThat(folder.get(kept)).isNotEmpty();
    folder.delete(kept);
    rig.time.run(15_000);
    assertThat(rig.status("p").problem()).isNull();
  }
}
