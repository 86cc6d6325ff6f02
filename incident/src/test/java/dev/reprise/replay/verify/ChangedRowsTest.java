package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Prices;
import dev.reprise.replay.sample.Stock;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fix upstream of a broadcast table changes its rows, and their type. */
class ChangedRowsTest {
  private static final Map<String, String> FIX = Map.of("fix", "discount");

  @Test
  void theReaderGetsTheNewRowsAndTheTestHasTheirCause(@TempDir Path dir, @TempDir Path project)
      throws Exception {
    try (var run = new Recording(dir, 1, Prices.class).start(1, Set.of("in", "prices", "bill"))) {
      run.feed(List.of(new Bank.Payment(7, "clerk", "coffee", 0, -300))).commit();
      run.feed(List.of(new Bank.Payment(50, "clerk", "tea", 1, -1000))).commit();
      run.feed(List.of(new Bank.Payment(100, "ann", "tea", 2, 1))).commit().stop();
      Path chain =
          run.fetch(
              new Selection.Chain(
                  run.find("{\"id\":100,").getFirst().id(), null, Selection.Chain.Width.CHEAP));
      String right = "{\"id\":100,\"branch\":\"billed\",\"total\":950}";

      var printed = new ByteArrayOutputStream();
      Replay.run(chain, null, new Answers().set(FIX), printed);
      assertThat(printed.toString(UTF_8)).isEqualTo(right + "\n");

      Keeper.Kept kept =
          Keeper.keep(
              chain, null, project, new Keeper.Options(null, List.of(), null, FIX), Progress.NONE);
      assertThat(Path.of(kept.files().get(2))).content().contains(right);
    }
  }

  @Test
  void rowsThatBuildOnOlderOnesAreConvertedInEveryTask(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Stock.class).start(2, Set.of("in", "stock", "count"))) {
      for (int round = 0; round < 3; round++) {
        long time = round;
        run.feed(
                Stream.of("a", "b", "c", "d", "e", "f")
                    .map(it -> new Bank.Payment(time, "clerk", it, time, 100))
                    .toList())
            .commit();
      }
      run.feed(List.of(new Bank.Payment(100, "ann", "all", 5, 0))).commit().stop();
      Path chain =
          run.fetch(
              new Selection.Chain(
                  run.find("{\"id\":100,").getFirst().id(), 2, Selection.Chain.Width.ALL));

      var printed = new ByteArrayOutputStream();
      Replay.run(chain, null, new Answers().set(FIX), printed);

      assertThat(printed.toString(UTF_8))
          .isEqualTo("{\"id\":100,\"branch\":\"all\",\"total\":1800}\n");
    }
  }
}
