package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.runtime.Weighted;
import dev.reprise.sql.runtime.operators.MergedUpserts;
import dev.reprise.sql.runtime.operators.StateTtl;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * INSERTs give and take back rows of one key at random, and their changes reach the merge in any
 * order. After each epoch's contest between the lanes, the table has a live row if there is one,
 * and it is the last that was read unless a deletion was read after that. {@link
 * DividedTablesModelTest} has whole scripts, but a test pipeline holds no contest.
 */
class MergedInsertsModelTest {
  private static final int EPOCHS = 300;

  /** {@code read} is the reading position of the change that gave it. */
  public record Row(int read, int insert, int lane, int weight) implements Weighted<Row> {
    @Override
    public Row withWeight(int other) {
      return new Row(read, insert, lane, other);
    }

    Row inLane(int other) {
      return new Row(read, insert, other, weight);
    }
  }

  public static final class Merge implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      var numbers = new MergedUpserts.Numbers<Row>(Row::insert, Row::lane, Row::inLane);
      new MergedUpserts<>(Row.class, numbers, true, null)
          .of(
              pipeline.read("changes", Row.class).untimed().keyBy(_ -> "key"),
              "merge",
              StateTtl.NONE)
          .writeTo("lanes");
    }
  }

  private record Entrant(Row row, int position) {}

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void theLastRowReadWinsAndNoneIsLost(int inserts) {
    var random = new Random(inserts);
    Map<Integer, Row> live = new TreeMap<>();
    Row table = null;
    int read = 0;
    int seen = 0;
    try (var test = TestPipeline.of(Merge::new).seed(inserts)) {
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        Map<Integer, Queue<Row>> channels = new TreeMap<>();
        Row last;
        do {
          last = new Row(++read, random.nextInt(inserts), 0, random.nextBoolean() ? 1 : -1);
          channels.computeIfAbsent(last.insert, _ -> new ArrayDeque<>()).add(last);
          live.put(last.insert, last);
        } while (random.nextInt(4) > 0);
        live.values().removeIf(it -> it.weight < 0);

        Map<Integer, Entrant> lanes = new HashMap<>();
        List<Queue<Row>> waiting = new ArrayList<>(channels.values());
        while (!waiting.isEmpty()) {
          Row change = waiting.get(random.nextInt(waiting.size())).remove();
          waiting.removeIf(Queue::isEmpty);
          List<Row> written = test.send("changes", change).output("lanes", Row.class);
          for (; seen < written.size(); seen++) {
            lanes.put(written.get(seen).lane, new Entrant(written.get(seen), change.read));
          }
        }
        assertThat(lanes.keySet()).allMatch(it -> it < inserts);
        Entrant winner =
            lanes.values().stream().max(Comparator.comparingInt(Entrant::position)).orElse(null);
        if (winner != null) {
          table = winner.row.weight > 0 ? winner.row.inLane(0) : null;
        }

        String when = "epoch " + epoch;
        if (live.isEmpty()) {
          assertThat(table).as(when).isNull();
        } else {
          assertThat(table).as(when).isIn(last.weight > 0 ? List.of(last) : live.values());
        }
        test.advanceClock(Duration.ofMinutes(random.nextInt(80)));
      }
    }
  }

  @Test
  void aKeyThatHasBeenQuietIsWrittenOnceAgain() {
    try (var test = TestPipeline.of(Merge::new)) {
      test.send("changes", new Row(1, 0, 0, 1), new Row(2, 1, 0, 1), new Row(3, 0, 0, -1));
      int before = test.advanceClock(Duration.ofHours(2)).output("lanes", Row.class).size();
      List<Row> all = test.send("changes", new Row(4, 1, 0, 1)).output("lanes", Row.class);
      assertThat(all.subList(before, all.size())).containsExactly(new Row(4, 1, 0, 1));
    }
  }
}
