package dev.reprise.connect.rewind;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
      difference.compare(sides, TableDifference.Keys.ANY);
      difference.forEachChange(it -> apply(it, table));
      assertThat(table).isEqualTo(wanted);
      assertThat(difference.changes()).isEqualTo(difference.differing()).isEqualTo(differing);
    }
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
      difference.compare(sides, TableDifference.Keys.RESPELT);
      difference.forEachChange(it -> apply(it, table));
    }
    assertThat(table).isEqualTo(Map.of("b", "right"));
  }

  @Test
  void aStepBackLeavesTheKeysThatItsEpochsDidNotWrite() throws IOException {
    Map<String, String> table = new HashMap<>(Map.of("own", "undone", "other", "kept"));
    try (var sides = new TableDifference.Sides();
        var difference = new TableDifference(1)) {
      sides.held().add(value("own", "undone"));
      sides.held().add(value("other", "kept"));
      sides.undone().add(value("own", "undone"));
      difference.compare(sides, TableDifference.Keys.UNDONE);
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
