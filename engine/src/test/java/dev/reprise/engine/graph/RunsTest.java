package dev.reprise.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.state.Runs;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RunsTest {
  @Test
  void aNodeIsSentItsOwnRunsAndAllOfEachTableThatItReads() {
    Plan plan =
        Dataflow.of(
                pipeline -> {
                  var in = pipeline.read("in", String.class).untimed();
                  var table = in.keyBy(it -> it).broadcast("table");
                  in.keyBy(it -> it)
                      .reading(table)
                      .process("op", Long.class, Long.class, (_, _, _) -> {});
                },
                Map.of())
            .plan(2, Map.of());
    List<TaskSnapshot> all =
        List.of(snapshot("table", 0), snapshot("table", 1), snapshot("op", 0), snapshot("op", 1));

    var sent = Runs.neededBy(Set.of(plan.tasks("op").getFirst().id()), plan, all);

    assertThat(TaskSnapshot.runs(sent))
        .extracting(StoredObject::name)
        .containsExactlyInAnyOrder("table0", "table1", "op0");
  }

  private static TaskSnapshot snapshot(String operator, int task) {
    int half = Dataflow.KEY_GROUPS / 2;
    var run = new Run(new StoredObject(operator + task, 1, 0), task * half, (task + 1) * half - 1);
    return new TaskSnapshot(operator, task, 0, List.of(), List.of(run), List.of(), 0, 0, false);
  }
}
