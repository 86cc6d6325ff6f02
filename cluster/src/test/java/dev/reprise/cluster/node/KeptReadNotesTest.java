package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptReadNotesTest {
  @Test
  void aNoteReplacesTheLastThoughASweepCameBetweenAndItsEpochHasExpired(@TempDir Path dir)
      throws Exception {
    Plan plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(1, Map.of());
    var jar = new StoredObject("jar", 0, 0);
    var submission = new Submission("p", jar, Map.of(), Map.of(), Map.of(), 1, List.of());
    History first =
        after(
            History.EMPTY,
            new Entry.Submitted("first", submission, plan),
            new Entry.AttemptStarted(1, List.of("node"), ""),
            new Entry.EpochCommitted(1, 1, 0, List.of()));
    History later =
        after(
            first,
            new Entry.Gap(1, Map.of()),
            new Entry.Published(1, new Deliveries(0, Map.of())),
            new Entry.EpochCommitted(1, 2, 0, List.of()),
            new Entry.Gap(2, Map.of()),
            new Entry.Published(2, new Deliveries(0, Map.of())),
            new Entry.EpochCommitted(1, 3, 0, List.of()),
            new Entry.Expired(1, 1, 0),
            new Entry.Collected(List.of(1L)));
    assertThat(later.epoch(1)).isEmpty();

    var disk = new DirectoryStore(dir);
    try (var kept =
        new KeptReadNotes(disk, Secret.readOrCreate(new MemoryStore()), Duration.ZERO)) {
      kept.keep(first, first.epoch(1).orElseThrow(), Map.of());
      eventually(() -> !kept.isEmpty());
      kept.keep(later, later.epoch(3).orElseThrow(), Map.of());
      eventually(() -> disk.list("", "").stream().anyMatch(it -> it.name().endsWith("/3-0")));
    }
    assertThat(disk.list("", "")).hasSize(1);
  }

  private static History after(History history, Entry... entries) {
    for (Entry entry : entries) {
      history = history.after(new Change(history.change() + 1, Fence.NONE, 0, List.of(entry)));
    }
    return history;
  }
}
