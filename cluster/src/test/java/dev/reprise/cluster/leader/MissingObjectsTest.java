package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MissingObjectsTest {
  @Test
  void theObjectThatHoldsAnOutputsOrderIsMissed() throws IOException {
    var store = new MemoryStore();
    var manifest = new Manifest(store, "p");
    var lines = new StoredObject(Layout.data("p", 1, 1, Layout.Kind.OUTPUT, "lines"), 0, 0);
    var order = new StoredObject(Layout.data("p", 1, 1, Layout.Kind.OUTPUT, "order"), 0, 0);
    var parts = List.of(new StagedPart("out", 0, lines, 1).orderedBy(order));
    var task = new TaskSnapshot("in", 0, 0, List.of(), List.of(), parts, 1, 0, false);
    var jar = new StoredObject("jar", 0, 0);
    Plan plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(1, Map.of());
    var submission = new Submission("p", jar, Map.of(), Map.of(), Map.of(), 1, List.of());
    History history = History.EMPTY;
    for (Entry entry :
        List.of(
            new Entry.Submitted("first", submission, plan),
            new Entry.AttemptStarted(1, List.of("node"), ""),
            new Entry.EpochCommitted(1, 1, 0, List.of(task)))) {
      history = manifest.append(history, new Fence(1, 1), 0, List.of(entry)).history();
    }

    store.put(lines.name(), ByteBuffer.allocate(0));
    assertThat(MissingObjects.look(store, manifest, history).orElseThrow()).contains(order.name());
    store.put(order.name(), ByteBuffer.allocate(0));
    assertThat(MissingObjects.look(store, manifest, history)).isEmpty();
  }
}
