package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.runtime.Weighted;
import dev.reprise.sql.runtime.operators.Changelogs;
import dev.reprise.sql.runtime.operators.Incoming;
import dev.reprise.sql.runtime.operators.StateTtl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpsertsTest {
  record Change(String key, int value, int weight) implements Weighted<Change> {
    static final AtomicInteger COMPARISONS = new AtomicInteger();

    @Override
    public boolean equals(Object other) {
      COMPARISONS.incrementAndGet();
      return other instanceof Change it && toString().equals(it.toString());
    }

    @Override
    public int hashCode() {
      return toString().hashCode();
    }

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
          Changelogs.upserts(
                  Incoming.plain(spread.keyBy(Change::key)), "upsert", StateTtl.NONE, Change.class)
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

  /** The key's rows swell and dwindle, with many copies of each. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNewestOfAKeysLiveRowsIsItsLast(boolean retractions) {
    Random random = new Random(1);
    List<Integer> live = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    List<Change> expected = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      boolean adds = live.isEmpty() || random.nextInt(10) < (i % 500 < 200 ? 7 : 2);
      Integer value = adds ? random.nextInt(30) : live.get(random.nextInt(live.size()));
      Integer shown = live.isEmpty() ? null : live.getLast();
      var _ = adds ? live.add(value) : live.remove(/* element */ value);
      changes.add(new Change("k", value, adds ? 1 : -1));
      if (adds || retractions || live.isEmpty()) {
        expected.add(changes.getLast());
      }
      if (!adds && !live.isEmpty() && (retractions || !live.getLast().equals(shown))) {
        if (retractions) {
          expected.add(new Change("k", live.getLast(), -1));
        }
        expected.add(new Change("k", live.getLast(), 1));
      }
    }
    assertThat(written(changes, retractions)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetractionIsNotComparedWithEachOfItsKeysRows(boolean retractions) {
    int rows = 2000;
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < 2 * rows; i++) {
      changes.add(i < rows ? new Change("k", i, 1) : new Change("k", 2 * rows - 1 - i, -1));
    }
    Change.COMPARISONS.set(0);
    assertThat(written(changes, retractions).getLast()).isEqualTo(new Change("k", 0, -1));
    assertThat(Change.COMPARISONS).hasValueLessThan(20 * rows);
  }

  private static List<Change> written(List<Change> changes, boolean retractions) {
    PipelineDefinition definition =
        pipeline -> {
          var keyed = pipeline.read("in", Change.class).untimed().keyBy(Change::key);
          (retractions
                  ? Changelogs.endingWithLiveRows(
                      Incoming.plain(keyed), "live", StateTtl.NONE, Change.class)
                  : Changelogs.upserts(
                      Incoming.plain(keyed), "upsert", StateTtl.NONE, Change.class))
              .writeTo("out");
        };
    try (var test = TestPipeline.of(() -> definition)) {
      return test.send("in", 0, changes).finish().output("out", Change.class);
    }
  }
}
