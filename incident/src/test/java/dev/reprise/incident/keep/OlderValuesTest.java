package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values that no event of a kept test has under the field's name. */
class OlderValuesTest {
  /**
   * Keeps each account's card. The fix is another {@code limit}, and a negative one reads larger
   * amounts.
   */
  public static final class Wallets extends Bank {
    public record Action(String account, Optional<Long> card, int amount) {}

    public record Wide(String account, Optional<Long> card, long amount) {}

    @Override
    public void define(Pipeline pipeline) {
      long limit = Long.parseLong(pipeline.parameter("limit", "500"));
      Flow<Wide> actions =
          limit < 0
              ? pipeline.read("in", Wide.class).deadLettersTo("large").untimed()
              : pipeline
                  .read("in", Action.class)
                  .deadLettersTo("large")
                  .untimed()
                  .map(Wide.class, it -> new Wide(it.account(), it.card(), it.amount()));
      List.of("running", "turnover").forEach(actions.filter(_ -> false)::writeTo);
      actions
          .keyBy(Wide::account)
          .process(
              "pay",
              Long.class,
              Boolean.class,
              (it, state, out) -> {
                it.card().ifPresent(state::set);
                out.emit(it.amount() > limit);
              })
          .writeTo("posted");
    }
  }

  @TempDir Path dir;
  @TempDir Path project;

  private Keeper.Kept keep(String operator, String limit) throws Exception {
    try (var run = new Recording(dir, 1, Wallets.class).start(1, Set.of("in", "pay"))) {
      run.feedLine("{\"account\":\"u1\",\"card\":4000111122223333,\"amount\":0}").commit();
      run.feedLine(
          """
          {"account":"u2","card":4000555566667777,"amount":0}
          {"account":"u1","amount":500}
          {"account":"u3","card":4000888899990000,"amo
          {"account":"u4","card":4000121212121212,"amount":5000000000}\
          """);
      Path task = run.commit().stop().fetch(new Selection.Task(operator, 2, 2, 0));
      return Keeper.keep(
          task,
          null,
          project,
          new Keeper.Options(null, List.of("card"), null, Map.of("limit", limit)),
          Progress.NONE);
    }
  }

  @Test
  void aNumberIsReplacedWhereOnlyADroppedEventShowsThatOneIsStored() throws Exception {
    var shown = new StringBuilder();
    Listing.show(Path.of(keep("pay", "499").files().get(1)), null, shown::append);

    assertThat(shown).contains("u1").doesNotContain("4000111122223333");
  }

  @Test
  void aLineThatCannotBeReadCannotBeHidden() {
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> keep("in", "-1"))
        .withMessageContaining("neither version can read");
  }
}
