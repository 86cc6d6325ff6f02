package dev.reprise.cluster.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pack has the pieces a, b and c. Epoch 2 needs the last two, and epoch 3 only the last. */
class PackEraserTest {
  private static final String PACK = Layout.data("p", 1, 1, Layout.Kind.STATE, "pack");

  private final Store store = new MemoryStore();
  private final Manifest manifest = new Manifest(store, "p");
  private History history = History.EMPTY;

  @BeforeEach
  void run() throws IOException {
    var source = new Plan.Operator("in", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of());
    var submission =
        new Submission(
            "p", new StoredObject("jar", 1, 1), Map.of(), Map.of(), Map.of(), 1, List.of());
    append(
        new Entry.Submitted("id", submission, new Plan(8, List.of(source))),
        new Entry.AttemptStarted(1, List.of("node"), ""));
    store.put(PACK, UTF_8.encode("abc"));
    commit("abc");
    commit("bc");
  }

  @Test
  void aDamagedPackIsErasedToo() throws IOException {
    store.put(PACK, UTF_8.encode("aX"));
    new PackEraser(store, manifest, history, 0).erase();
    assertThat(content()).isEqualTo("-X");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAStalledLeaderWritesBackIsErasedAgain(boolean dies) throws IOException {
    var stalling =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  boolean stalls =
                      method.getName().equals("put")
                          && arguments[0].equals(PACK)
                          && history.lastEpoch() == 2;
                  if (stalls) {
                    commit("c");
                    new PackEraser(store, manifest, history, 0).erase();
                  }
                  Object result = method.invoke(store, arguments);
                  if (stalls && dies) {
                    throw new IOException("killed");
                  }
                  return result;
                });
    var stale = new PackEraser(stalling, manifest, history, 0);

    if (dies) {
      assertThatThrownBy(stale::erase).hasMessage("killed");
      assertThat(content()).isEqualTo("-bc");
    } else {
      stale.erase();
    }
    assertThat(new PackEraser(store, manifest, history, 0).eraseLateWrites()).isEqualTo(dies);
    assertThat(content()).isEqualTo("--c");
  }

  private String content() throws IOException {
    return new String(store.read(PACK), UTF_8).replace('\0', '-');
  }

  private void commit(String pieces) throws IOException {
    long epoch = history.lastEpoch() + 1;
    List<Run> runs =
        pieces
            .chars()
            .mapToObj(it ->
                new Run(
                    new StoredObject(
                        PACK, 1, Checked.crc32c(new byte[] {(byte) it}), (long) it - 'a'),
                    0,
                    0))
            .toList();
    var snapshot =
        new TaskSnapshot("in", 0, 0, List.of(), List.of(), List.of(), 1, 0, false).withRuns(runs);
    append(
        new Entry.EpochCommitted(1, epoch, 0, List.of(snapshot)), new Entry.Gap(epoch, Map.of()));
  }

  private void append(Entry... entries) throws IOException {
    history = manifest.append(history, new Fence(1, 1), 0, List.of(entries)).history();
  }
}
