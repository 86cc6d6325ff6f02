package dev.reprise.state;

import static dev.reprise.state.StateRig.KEY_GROUPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.RunNames;
import dev.reprise.store.upload.EpochPacks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** State that does not fit in memory, of which the store keeps only the last snapshot. */
class CollectedRunsTest {
  @Test
  void timersThatFireBeforeTheNextRecordReadOnlyTheLastSnapshotsRuns() throws Exception {
    var store = new MemoryStore();
    var packs = new EpochPacks(StateRig.uploadsTo(store), _ -> RunNames.unique("pack"));
    var spec = StateRig.spec(StateRig.uploadsTo(store), 0, KEY_GROUPS - 1, List.of(), packs);
    try (var engine = new StateEngine(store, null, 1 << 20, 0);
        KeyedState state = engine.open(spec)) {
      List<String> before = List.of();
      for (int epoch = 1; epoch <= 30; epoch++) {
        for (int key = 0; key < 500; key++) {
          StateRig.put(state, new Cell((epoch + "-" + key).getBytes(UTF_8), new byte[200], epoch));
        }
        var snapshot = state.snapshot(epoch);
        packs.passed(epoch);
        List<String> named = snapshot.join().stream().map(it -> it.object().name()).toList();
        for (String name : before) {
          if (!named.contains(name)) {
            store.delete(name);
          }
        }
        before = named;

        int fired = 0;
        for (var key = new ByteWriter();
            state.firstDue(epoch - 3, key) != KeyedState.NO_WAKE;
            fired++) {
          assertThat(StateRig.get(state, key.toArray()).value()).hasSize(200);
          state.wake(KeyedState.NO_WAKE);
        }
        assertThat(fired).isEqualTo(epoch > 3 ? 500 : 0);
      }
    }
  }
}
