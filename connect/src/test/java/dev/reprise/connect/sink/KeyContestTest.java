package dev.reprise.connect.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.output.ReadingOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyContestTest {
  private record Row(int writer, int turn, long key, long position) {}

  /** Positions repeat, and fall within a task, as they do when it merges several sources. */
  @ParameterizedTest
  @ValueSource(longs = {64, 1 << 20})
  void ofEachTasksLastRowTheOneThatWasReadLastWinsInAnyMemory(long slots) throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      long[] keys = random.longs(1 + random.nextInt(500)).toArray();
      List<Row> rows = new ArrayList<>();
      Map<Long, TreeMap<Integer, Row>> lastOfTasks = new HashMap<>();
      for (int writer = 0, writers = 1 + random.nextInt(4); writer < writers; writer++) {
        int from = rows.size();
        for (int turn = 0, turns = random.nextInt(400); turn < turns; turn++) {
          var row = new Row(writer, turn, keys[random.nextInt(keys.length)], random.nextInt(20));
          rows.add(row);
          lastOfTasks.computeIfAbsent(row.key, _ -> new TreeMap<>()).put(writer, row);
        }
        Collections.shuffle(rows.subList(from, rows.size()), random);
      }
      List<Row> overtaking = new ArrayList<>();
      for (TreeMap<Integer, Row> last : lastOfTasks.values()) {
        Row winner = last.values().stream().reduce((a, b) -> a.position > b.position ? a : b).get();
        if (winner.writer != last.lastKey()) {
          overtaking.add(winner);
        }
      }

      KeyContest contest =
          KeyContest.among(
              taker ->
                  rows.forEach(it ->
                      taker.row(it.writer, it.turn, it.key, it.position, ReadingOrder.NO_TIMER)),
              slots);

      assertThat(rows.stream().filter(it -> contest.overtakes(it.writer, it.turn)))
          .containsExactlyInAnyOrderElementsOf(overtaking);
      assertThat(contest.isContested())
          .isEqualTo(lastOfTasks.values().stream().anyMatch(it -> it.size() > 1));
    }
  }
}
