package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Submission;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BarredGuestTest {
  @Test
  void aNodeThatBarsAPipelineSaysSoBeforeAnyTaskIsMovedToIt() throws Exception {
    PipelineDefinition definition = it -> it.read("in", Long.class).untimed().writeTo("out");
    var submission =
        new Submission(
            "barred", new StoredObject("none", 0, 0), Map.of(), Map.of(), Map.of(), 100, List.of());
    var plan = Dataflow.of(definition, Map.of()).plan(1, Map.of());
    var guest = new Assignment(submission, plan, 1, 1, List.of(), Set.of(), Set.of());
    Watchdog.ONE.heap.bar(submission, "in a test");

    try (var worker =
        new Worker(new MemoryStore(), null, new Worker.Limits(64 << 20, 8 << 20, 8 << 20, 0))) {
      assertThatThrownBy(() -> worker.deploy(guest, () -> definition, null, _ -> {}).close())
          .hasMessageContaining("is kept from running");
    }
  }
}
