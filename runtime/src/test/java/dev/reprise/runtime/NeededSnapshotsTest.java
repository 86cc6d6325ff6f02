package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.record.Keys;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.task.TaskStart;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NeededSnapshotsTest {
  record Word(String text) {}

  @Test
  void aTaskStartsFromAFewSnapshotsAsItWouldFromAll() {
    var dataflow =
        Dataflow.of(
            pipeline ->
                pipeline
                    .read("in", Word.class)
                    .eventTime(_ -> 0, Duration.ZERO)
                    .keyBy(String.class, Word::text)
                    .process("step", Word.class, Word.class, (word, _, out) -> out.emit(word))
                    .writeTo("out"),
            Map.of());
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int before = 1 + random.nextInt(100);
      Plan written = dataflow.plan(before, Map.of());
      Plan plan = dataflow.plan(before + random.nextInt(3), Map.of());
      Plan.Task task = plan.tasks("step").get(random.nextInt(before));
      List<TaskSnapshot> all = snapshots(before, random);

      List<TaskSnapshot> few = NeededSnapshots.of(Set.of(task.id()), plan, all);

      assertThat(few).hasSizeLessThanOrEqualTo(5);
      assertThat(TaskStart.watermark(task.operator(), few))
          .isEqualTo(TaskStart.watermark(task.operator(), all));
      assertThat(new TaskStart(null, written, few, plan, task).state())
          .isEqualTo(new TaskStart(null, written, all, plan, task).state());
    }
  }

  private static List<TaskSnapshot> snapshots(int tasks, Random random) {
    double ended = random.nextInt(3) / 2.0;
    List<TaskSnapshot> all = new ArrayList<>();
    for (int i = 0; i < tasks; i++) {
      long last = random.nextInt(1000);
      long watermark = random.nextDouble() < ended ? EndOfInput.after(last) : last;
      var run =
          new Run(
              new StoredObject("run" + i, 1, 0),
              Keys.firstGroup(i, Dataflow.KEY_GROUPS, tasks),
              Keys.firstGroup(i + 1, Dataflow.KEY_GROUPS, tasks) - 1);
      all.add(
          new TaskSnapshot("step", i, watermark, List.of(), List.of(run), List.of(), 0, 0, false));
    }
    return all;
  }
}
