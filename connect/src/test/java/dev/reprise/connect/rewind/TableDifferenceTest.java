package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableDifferenceTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 5_000, 1 << 20})
  void theChangesTurnWhatIsHeldIntoWhatWasThereInAnyMemory(long mostBytes) throws IOException {
    var random = new SplittableRandom(mostBytes);
    Map<String, String> table = new HashMap<>();
    Map<String, String> wanted = new HashMap<>();
    try (var sides = new TableDifference.Sides();
        var difference = new TableDifference(mostBytes)) {
      fill(sides.held(), table, random);
      fill(sides.copied(), wanted, random);
      fill(sides.later(), wanted, random);
      long differing =
          IntStream.range(0, 200)
              .filter(it -> !Objects.equals(table.get("k" + it), wanted.get("k" + it)))
              .count();
      difference.compare(sides, TableDifference.Keys.ANY, null);
      difference.forEachChange(it -> apply(it, table));
      assertThat(table).isEqualTo(wanted);
      assertThat(difference.changes()).isEqualTo(difference.differing()).isEqualTo(differing);
    }
  }

  /** A broker gives a message with no timestamp one of its own. */
  @ParameterizedTest
  @CsvSource({
    "a, 5, a, 5, 0",
    "a, 5, a, 6, 1",
    "a, 5, b, 5, 1",
    "a, -1, b, -1, 1",
    "a, -1, a, -1, 0",
    "a, -1, a, 6, 1"
  })
  void aMessageIsLeftAloneOnlyIfItsHeadersAndItsGivenTimestampAreAsTheyWere(
      String header, long timestamp, String undoneHeader, long undoneTimestamp, int changes)
      throws IOException {
    try (var sides = new TableDifference.Sides();
        var difference = new TableDifference(1 << 20)) {
      sides.later().add(message(header, timestamp));
      sides.undone().add(message(undoneHeader, undoneTimestamp));
      sides.held().add(message(undoneHeader, undoneTimestamp < 0 ? 99 : undoneTimestamp));
      difference.compare(sides, TableDifference.Keys.UNDONE, null);
      List<Message> sent = new ArrayList<>();
      difference.forEachChange(it -> sent.add(it.message()));
      assertThat(sent).hasSize(changes).allMatch(it -> it.timestamp() == timestamp);
      assertThat(sent).allMatch(it -> header.equals(it.header("h")));
    }
  }

  private static KeyValue message(String header, long timestamp) {
    var headers = List.of(new Message.Header("h", header.getBytes(UTF_8)));
    return new KeyValue("", new Message(new byte[1], new byte[1], headers, timestamp));
  }

  @Test
  void aTableThatSpellsKeysItsOwnWayStillEndsRight() throws IOException {
    Map<String, String> table = new HashMap<>(Map.of("b", "lost"));
    try (var sides = new TableDifference.Sides();
        var difference = new TableDifference(1)) {
      sides.held().add(value("b", "lost"));
      sides.copied().add(value("a", "deleted since"));
      sides.later().add(value("A", null));
      sides.later().add(value("b", "earlier"));
      sides.later().add(value("B", "right"));
      difference.compare(sides, TableDifference.Keys.ANY, TableDifferenceTest::nameWithoutCase);
      difference.forEachChange(it -> apply(it, table));
    }
    assertThat(table).isEqualTo(Map.of("b", "right"));
  }

  /** Ignores case and holds keys in lower case. No deletion removes what another spelling wrote. */
  private static final class CaselessTable {
    final Map<String, String> values = new HashMap<>();
    private final Map<String, List<String>> writers = new HashMap<>();

    void apply(KeyValue change) {
      String spelling = UTF_8.decode(change.spelling()).toString();
      String row = spelling.toLowerCase(Locale.ROOT);
      List<String> own = writers.computeIfAbsent(row, _ -> new ArrayList<>());
      byte[] value = change.message().value();
      if (value != null) {
        values.put(row, new String(value, UTF_8));
        own.add(spelling);
      } else if (!own.contains(spelling) || own.getLast().equals(spelling)) {
        values.remove(row);
        own.clear();
      }
    }
  }

  private static void nameWithoutCase(
      KeyValueFile values, boolean held, TableDifference.Namer.Named taker) throws IOException {
    values.forEach(
        it -> taker.take(it, UTF_8.decode(it.spelling()).toString().toLowerCase(Locale.ROOT)));
  }

  /** {@code -Dreprise.seeds=N} runs more seeds. */
  @ParameterizedTest
  @EnumSource(names = {"UNDONE", "WRITTEN"})
  void stepsBackPutARespellingTableBackAndSpareOthersRows(TableDifference.Keys keys)
      throws IOException {
    for (int seed = 0; seed < Integer.getInteger("reprise.seeds", 30); seed++) {
      var random = new SplittableRandom(seed);
      var table = new CaselessTable();
      table.apply(value("other", "kept"));
      List<KeyValue> history = new ArrayList<>();
      for (int step = 0; step < 4; step++) {
        for (int i = 0; i < 40; i++) {
          String key = List.of("ab", "Ab", "AB").get(random.nextInt(3)) + random.nextInt(10);
          history.add(value(key, random.nextInt(3) == 0 ? null : "v" + random.nextInt(3)));
          table.apply(history.getLast());
        }
        int kept = random.nextInt(history.size());
        var wanted = new CaselessTable();
        wanted.apply(value("other", "kept"));
        try (var sides = new TableDifference.Sides();
            var difference = new TableDifference(seed % 3 == 0 ? 2_000 : 1 << 20)) {
          for (var row : table.values.entrySet()) {
            sides.held().add(value(row.getKey(), row.getValue()));
          }
          for (int i = 0; i < history.size(); i++) {
            (i < kept ? sides.later() : sides.undone()).add(history.get(i));
          }
          history.subList(kept, history.size()).clear();
          history.forEach(wanted::apply);
          difference.compare(sides, keys, TableDifferenceTest::nameWithoutCase);
          difference.forEachChange(table::apply);
        }
        assertThat(table.values).as("seed %d, step %d", seed, step).isEqualTo(wanted.values);
      }
    }
  }

  @Test
  void aStepBackLeavesTheKeysThatItsEpochsDidNotWrite() throws IOException {
    Map<String, String> table = new HashMap<>(Map.of("own", "undone", "other", "kept"));
    try (var sides = new TableDifference.Sides();
        var difference = new TableDifference(1)) {
      sides.held().add(value("own", "undone"));
      sides.held().add(value("other", "kept"));
      sides.undone().add(value("own", "undone"));
      difference.compare(sides, TableDifference.Keys.UNDONE, null);
      difference.forEachChange(it -> apply(it, table));
    }
    assertThat(table).isEqualTo(Map.of("other", "kept"));
  }

  private static void fill(KeyValueFile file, Map<String, String> model, SplittableRandom random)
      throws IOException {
    for (int i = 0; i < 150; i++) {
      KeyValue next =
          value("k" + random.nextInt(200), random.nextInt(4) == 0 ? null : "v" + random.nextInt(2));
      file.add(next);
      apply(next, model);
    }
  }

  private static KeyValue value(String key, String value) {
    return new KeyValue(
        "",
        new Message(
            key.getBytes(UTF_8),
            value == null ? null : value.getBytes(UTF_8),
            List.of(),
            Message.NO_TIMESTAMP));
  }

  private static void apply(KeyValue change, Map<String, String> table) {
    table.compute(
        new String(change.message().key(), UTF_8).toLowerCase(Locale.ROOT),
        (_, _) -> change.deletes() ? null : new String(change.message().value(), UTF_8));
  }
}
