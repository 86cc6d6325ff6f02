package dev.reprise.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
    var state = new RepairedState("id", "p", null, 1, 1, 1, 100, JAR, Map.of(), PLAN, SNAPSHOTS);
    var repair = new RepairFolder(Path.of("mended"), new MemoryStore(), state);

    assertThat(repair.start(committedAt(100)).epoch()).isEqualTo(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> repair.start(committedAt(200)))
        .withMessageContaining("restored from a backup");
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
}
