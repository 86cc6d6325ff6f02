package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.trial.EventChange;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Fixes;
import dev.reprise.replay.verify.Replay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No record leads back to a line that a source dropped, yet the fix must show downstream. */
class DroppedInputTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static Path fixed;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Fixes.Picky.class).start(2, Recording.ALL);
    run.feed(
            List.of(
                new Bank.Payment(1, "alice", "north", 1, Fixes.FEE),
                new Bank.Payment(2, "bob", "west", 2, Fixes.FEE)))
        .commit();
    run.feed(
            List.of(
                new Bank.Payment(3, "alice", "south", 3, 5),
                new Bank.Payment(4, "carol", "west", 4, 1)))
        .commit()
        .stop();
    fixed = Recording.jar(dir, Bank.class);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Path chain(int payment, Selection.Chain.Width width) throws Exception {
    return run.fetch(
        new Selection.Chain(
            run.find("{\"id\":" + payment + ",\"branch\"").getLast().id(), null, width));
  }

  private static EventChange focus(Path chain) throws CannotVerify {
    assertThat(Replay.run(chain, null, null).exitCode()).isZero();
    return EventChanges.list(chain, fixed, new Answers(), _ -> {}, Progress.NONE).focus();
  }

  @Test
  void aChainHasTheDroppedLines() throws Exception {
    Path chain = chain(3, Selection.Chain.Width.CHEAP);

    // Nothing in this chain shows that the payment which the fix gives bob goes to another branch.
    assertThatThrownBy(() -> focus(chain)).hasMessageContaining("--wide");
    assertThat(focus(chain(3, Selection.Chain.Width.ALL)).toString()).contains("total 5 -> 1559");
    assertThat(Keeper.keep(chain, fixed, project, "alone").scope()).startsWith("1 event of in[0]");
    var options = new Keeper.Options(null, List.of(), null);
    Keeper.Kept kept = Keeper.keep(chain, fixed, project, options, run.wideChains(), Progress.NONE);
    assertThat(kept.scope()).contains("in, ledger, branches");
    assertThat(lastOutput(kept)).endsWith("\"total\":1559}}");
  }

  @Test
  void aWideChainHasKeysThatProductionNeverHeardFrom() throws Exception {
    assertThatThrownBy(() -> focus(chain(4, Selection.Chain.Width.CHEAP)))
        .hasMessageContaining("--wide");

    Path wide = chain(4, Selection.Chain.Width.ALL);
    assertThat(focus(wide).toString()).contains("total 1 -> 778");
    Keeper.Kept kept = Keeper.keep(wide, fixed, project, null);
    assertThat(lastOutput(kept)).endsWith("\"total\":778}}");
  }

  /** Keys by the account and a part that no line has. */
  public static class Regional extends Bank {
    public record Key(String account, String region) {}

    @Override
    public void define(Pipeline pipeline) {
      var payments = pipeline.read("in", Payment.class).untimed();
      List.of("large", "posted", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      payments
          .filter(this::accepts)
          .keyBy(Key.class, it -> new Key(it.account(), "Europe"))
          .process(
              "branches",
              Long.class,
              Running.class,
              (it, sum, out) ->
                  out.emit(
                      new Running(it.id(), it.branch(), sum.set(sum.orElse(0L) + it.amount()))))
          .writeTo("running");
    }
  }

  public static final class PickyRegional extends Regional {
    @Override
    protected boolean accepts(Payment payment) {
      return payment.amount() != 100;
    }
  }

  @Test
  void aLineNeedNotHaveAPartOfTheKeyThatTheCodeAdds(@TempDir Path own) throws Exception {
    try (var regional = new Recording(own, 1, PickyRegional.class).start(2, Recording.ALL)) {
      regional.feed(List.of(new Bank.Payment(1, "alice", "north", 1, 100))).commit();
      regional.feed(List.of(new Bank.Payment(2, "alice", "north", 2, 5))).commit().stop();
      String line = regional.find("{\"id\":2,\"branch\"").getLast().id();
      Path chain = regional.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP));
      Path mended = Recording.jar(own, Regional.class);

      assertThat(EventChanges.list(chain, mended, new Answers(), _ -> {}, Progress.NONE).focus())
          .asString()
          .contains("total 5 -> 105");
    }
  }

  private static String lastOutput(Keeper.Kept kept) throws IOException {
    return Files.readAllLines(Path.of(kept.files().get(2))).stream()
        .filter(it -> it.contains("\"record\":"))
        .toList()
        .getLast();
  }
}
