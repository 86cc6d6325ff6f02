package dev.reprise.incident.keep;

import static dev.reprise.api.Aggregate.sum;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A spread key is part of another, where it can't be replaced. */
class HotKeyPseudonymTest {
  private static final long CARD = 4111111111111111L;

  /** Adds {@code extra} to each amount, and spreads every key. */
  public static final class Cards extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      long extra = Long.parseLong(pipeline.parameter("extra", "1"));
      var totals =
          pipeline
              .read("in", Payment.class)
              .eventTime(Payment::ts, ZERO)
              .keyBy(Long.class, Payment::id)
              .window(Windows.tumbling(ofMillis(100)))
              .spreading(_ -> true)
              .aggregate(
                  "count",
                  Running.class,
                  sum((Payment it) -> it.amount() + extra),
                  (card, _, total) -> new Running(card, "all", total));
      totals.writeTo("posted");
      List.of("large", "running", "turnover").forEach(totals.filter(_ -> false)::writeTo);
    }
  }

  @Test
  void aNumberThatIsASpreadKeyIsRefusedAndOtherFieldsAreNot(
      @TempDir Path dir, @TempDir Path project) throws Exception {
    Path chain = chain(dir, 2);

    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> keep(chain, project, "id"))
        .withMessageContaining("can't be replaced");
    assertThat(Path.of(keep(chain, project, "account").files().get(2)))
        .content()
        .doesNotContain("ann smith");
  }

  /** A single task adds nothing up ahead of the window, so the test need not hold a spread key. */
  @Test
  void withOneTaskTheNumberIsReplaced(@TempDir Path dir, @TempDir Path project) throws Exception {
    assertThat(Path.of(keep(chain(dir, 1), project, "id").files().get(2)))
        .content()
        .contains("\"total\":30")
        .doesNotContain(Long.toString(CARD), "count-hot");
  }

  private static Path chain(Path dir, int tasks) throws Exception {
    try (var run =
        new Recording(dir, 1, Cards.class).start(tasks, Set.of("in", "count-hot", "count"))) {
      // Nothing is added up before the first watermark.
      run.feed(Collections.nCopies(3, new Bank.Payment(1, "first", "b", 1, 1))).commit();
      run.feed(Collections.nCopies(3, new Bank.Payment(CARD, "ann smith", "b", 5, 10))).commit();
      run.feed(Collections.nCopies(3, new Bank.Payment(2, "end", "b", 1000, 1)));
      run.awaitLines(9).commit().stop();
      String line = run.find("\"total\":33").getFirst().id();
      return run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP));
    }
  }

  private static Keeper.Kept keep(Path chain, Path project, String field) throws Exception {
    var options = new Keeper.Options(null, List.of(field), null, Map.of("extra", "0"));
    return Keeper.keep(chain, null, project, options, Progress.NONE);
  }
}
