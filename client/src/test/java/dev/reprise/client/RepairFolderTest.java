package dev.reprise.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairFolderTest {
  private static final StoredObject JAR = new StoredObject("jar", 0, 0);
  private static final Plan PLAN =
      new Plan(
          1,
          List.of(
              new Plan.Operator("in", Plan.Kind.SOURCE, 1, "", null, null, List.of(), List.of())));
  private static final List<TaskSnapshot> SNAPSHOTS =
      List.of(new TaskSnapshot("in", 0, 0, List.of(), List.of(), List.of(), 1, 0, false));

  @Test
  void aRepairOfAnotherHistoryWithTheSameNumbersIsRefused() {
    var state =
        new RepairedState(
            "id", "p", null, 1, 1, 1, 100, JAR, Map.of(), PLAN, SNAPSHOTS, true, null, null);
    var repair = new RepairFolder(Path.of("mended"), new MemoryStore(), state);

    assertThat(repair.start(committedAt(100)).epoch()).isEqualTo(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> repair.start(committedAt(200)))
        .withMessageContaining("restored from a backup");
  }

  @Test
  void aDamagedFolderIsRefusedWithAReasonOrIsApplied() {
    var state =
        new RepairedState(
            "id", "p", null, 1, 1, 1, 100, JAR, Map.of(), PLAN, SNAPSHOTS, true, null, null);
    History history = committedAt(100);
    Fuzz.run(
        500,
        fuzz -> {
          var files = new MemoryStore();
          files.put(JAR.name(), ByteBuffer.allocate(0));
          String json = new String(fuzz.damageJson(Json.bytes(state)), ISO_8859_1);
          files.put("repair.json", ByteBuffer.wrap(VersionedJson.seal(new RawValue(json))));
          try {
            RepairFolder repair = RepairFolder.open(Path.of("mended"), files, history);
            assertThat(repair.jar()).isEqualTo(Path.of("mended", JAR.name()));
            var origin = repair.copy(repair.start(history), new MemoryStore(), "request");
            assertThat(origin).isNotNull();
          } catch (IOException | IllegalArgumentException refusal) {
            assertThat(refusal).message().isNotBlank();
          }
        });
  }

  @Test
  void aRollingFolderGetsNoLastValues(@TempDir Path dir) throws IOException {
    Files.writeString(
        dir.resolve(RepairedState.CORRECTIONS),
        "{\"output\":\"out\",\"action\":\"add\",\"key\":\"k\",\"line\":\"1\"}");
    var submission =
        new Submission(
            "p", JAR, Map.of(), Map.of(), Map.of("out", "rolling://" + dir), 1, List.of());
    var outputs = new RepairedOutputs(null, null, null, submission, PLAN, null, Map.of());

    assertThat(CorrectionSorter.sort(dir, outputs, (_, _, _) -> {}))
        .isEqualTo(new LastValues.Count(Map.of(), Map.of("out", 1L), Map.of(), Map.of(), Map.of()));
  }

  private static History committedAt(long millis) {
    var submission = new Submission("p", JAR, Map.of(), Map.of(), Map.of(), 1, List.of());
    List<Entry> start =
        List.of(
            new Entry.Submitted("first", submission, PLAN),
            new Entry.AttemptStarted(1, List.of("node"), ""));
    List<Entry> commit = List.of(new Entry.EpochCommitted(1, 1, 0, SNAPSHOTS));
    return History.EMPTY
        .after(new Change(1, Fence.NONE, 0, start))
        .after(new Change(2, Fence.NONE, millis, commit));
  }

  @Test
  void aRepairsEpochIsStillKnownOnceItHasExpired() {
    List<Entry> purged =
        List.of(
            new Entry.Gap(1, Map.of("in", Epoch.RESTORED + "a repair" + Epoch.NO_EVENTS)),
            new Entry.Expired(1, 1, 0));
    Epoch epoch =
        committedAt(100).after(new Change(3, Fence.NONE, 200, purged)).epochs().getFirst();

    assertThat(epoch.status()).isEqualTo(Epoch.Status.EXPIRED);
    assertThat(epoch.isRestored()).as("so that its output is not taken for sent").isTrue();
  }
}
