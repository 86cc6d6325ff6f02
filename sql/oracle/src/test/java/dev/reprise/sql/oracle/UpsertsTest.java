package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.runtime.Weighted;
import dev.reprise.sql.runtime.operators.Changelogs;
import dev.reprise.sql.runtime.operators.StateTtl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpsertsTest {
  record Change(String key, int value, int weight) implements Weighted<Change> {
    @Override
    public Change withWeight(int newWeight) {
      return new Change(key, value, newWeight);
    }
  }

  /** The shuffle by value lets a key's new row overtake the retraction of its old one. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void theLastUpsertOfEachKeyIsItsLiveRow(long seed) {
    Random random = new Random(seed);
    Map<String, Integer> live = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      String key = "k" + (i / 10 + random.nextInt(3));
      Integer old = live.remove(key);
      if (old != null) {
        changes.add(new Change(key, old, -1));
      }
      if (random.nextInt(4) > 0) {
        live.put(key, random.nextInt(6));
        changes.add(new Change(key, live.get(key), 1));
      }
    }
    PipelineDefinition shuffled =
        pipeline -> {
          Flow<Change> spread =
              pipeline
                  .read("in", Change.class)
                  .untimed()
                  .keyBy(Integer.class, Change::value)
                  .operator("spread");
          Changelogs.upserts(spread.keyBy(Change::key), "upsert", StateTtl.NONE, Change.class)
              .writeTo("out");
        };

    Map<String, Integer> table = new HashMap<>();
    try (var test = TestPipeline.of(() -> shuffled).seed(seed)) {
      test.send("in", 0, changes)
          .finish()
          .output("out", Change.class)
          .forEach(it -> table.compute(it.key, (_, _) -> it.weight > 0 ? it.value : null));
    }
    assertThat(table).isNotEmpty().isEqualTo(live);
  }
}
