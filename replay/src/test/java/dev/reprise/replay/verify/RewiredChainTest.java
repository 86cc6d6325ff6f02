package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Recording;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.trial.EventChanges;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fix sends records where production sent none, in a wide chain that crosses a rescale. */
class RewiredChainTest {
  private static final Set<String> OPERATORS = Set.of("in", "check", "rates", "total");

  @TempDir static Path dir;
  private static Recording run;
  private static Path chain;

  /** Adds up payments at their branch's rate, but drops refunds. */
  public static final class Totals extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      String fix = pipeline.parameter("fix", "");
      var all = pipeline.read("in", Payment.class).untimed();
      var payments = all.filter(it -> !it.account().equals("clerk"));
      String refunded = pipeline.parameter("refunded", "");
      Flow<Payment> checked =
          passed(payments.filter(it -> it.amount() > 0 || it.account().equals(refunded)), "check");
      var rates =
          all.filter(it -> it.account().equals("clerk"))
              .keyBy(Payment::branch)
              .broadcast("rates", Integer.class, (it, _) -> it.amount());
      Flow<Payment> counted =
          switch (fix) {
            case "union" -> checked.union(payments.filter(it -> it.amount() < 0));
            case "between" -> passed(checked, "once");
            default -> checked;
          };
      counted
          .keyBy(Payment::branch)
          .reading(rates)
          .process(
              "total",
              Long.class,
              Running.class,
              (it, sum, out) -> {
                long cents = it.amount() * (long) Objects.requireNonNullElse(rates.get("x"), 1);
                out.emit(new Running(it.id(), it.branch(), sum.set(sum.orElse(0L) + cents)));
              })
          .writeTo("running");
      (fix.equals("aside") ? passed(checked, "copy") : checked).writeTo("posted");
      List.of("large", "turnover").forEach(all.filter(_ -> false)::writeTo);
    }

    private static Flow<Payment> passed(Flow<Payment> payments, String name) {
      return payments
          .keyBy(Payment::account)
          .process(name, Long.class, Payment.class, (it, _, out) -> out.emit(it));
    }
  }

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Totals.class).start(1, OPERATORS);
    run.feed(List.of(new Payment(1, "clerk", "x", 1, 10))).commitAfter(3);
    run.feed(List.of(new Payment(2, "ann", "x", 2, 7))).commitAfter(3);
    run.start(2, OPERATORS);
    run.feed(List.of(new Payment(3, "ann", "x", 3, -1), new Payment(4, "bob", "x", 4, -2)))
        .commitAfter(2);
    run.feed(List.of(new Payment(5, "ann", "x", 5, 1))).commitAfter(3).stop();
    String line = run.find("{\"id\":5,\"branch\"").getLast().id();
    chain = run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.ALL));
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static String printed(String parameter, String value) {
    var printed = new ByteArrayOutputStream();
    Replay.run(chain, null, new Answers().set(Map.of(parameter, value)), printed);
    return printed.toString(UTF_8);
  }

  private static void assertCannotVerify(String parameter, String value, String why) {
    var fix = new Answers().set(Map.of(parameter, value));
    Verdict verdict = Replay.run(chain, null, fix, new ByteArrayOutputStream());
    assertThat(verdict.toString()).startsWith("cannot verify").contains(why);
    assertThatThrownBy(() -> EventChanges.list(chain, null, fix, _ -> {}, Progress.NONE))
        .hasMessageContaining(why);
  }

  @Test
  void recordsFromANewInputAreNotTakenForATablesChanges() {
    assertThat(printed("fix", "union")).contains("{\"id\":5,\"branch\":\"x\",\"total\":50}");
  }

  @Test
  void aNewOperatorOnTheWayCannotBeJudged() {
    assertCannotVerify("fix", "between", "once is new");
  }

  @Test
  void aNewOperatorBesideTheWayIsNoObstacle() {
    assertThat(printed("fix", "aside")).contains("{\"id\":5,\"branch\":\"x\",\"total\":80}");
  }

  @Test
  void aKeyThatAWideChainLacksCannotBeJudged() {
    assertCannotVerify("refunded", "bob", "check a record for a key");
  }

  @Test
  void aFurtherRecordForAKeyThatItHasGetsThrough() {
    assertThat(printed("refunded", "ann")).contains("{\"id\":5,\"branch\":\"x\",\"total\":70}");
  }
}
