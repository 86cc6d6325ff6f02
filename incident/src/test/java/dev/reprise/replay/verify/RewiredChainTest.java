package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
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

  /** Adds up payments to a cap. An upgrade can put "once" on their way. */
  public static final class Capped extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      long cap = Long.parseLong(pipeline.parameter("cap", "50"));
      var all = pipeline.read("in", Payment.class).untimed();
      Flow<Payment> first = Totals.passed(all, "first");
      Totals.passed(
              pipeline.parameter("once", "").isEmpty() ? first : Totals.passed(first, "once"),
              "check")
          .keyBy(Payment::branch)
          .process(
              "total",
              Long.class,
              Running.class,
              (it, sum, out) -> {
                long total = sum.set(sum.orElse(0L) + Math.min(it.amount(), cap));
                out.emit(new Running(it.id(), it.branch(), total));
              })
          .writeTo("running");
      List.of("large", "posted", "turnover").forEach(all.filter(_ -> false)::writeTo);
    }
  }

  /** Prices payments by a table that lacks the rows above a cap, and passes them on. */
  public static final class Priced extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      long cap = Long.parseLong(pipeline.parameter("cap", "50"));
      var all = pipeline.read("in", Payment.class).untimed();
      var rates =
          all.filter(it -> it.account().equals("clerk") && it.amount() < cap)
              .keyBy(Payment::branch)
              .broadcast("rates", Integer.class, (it, _) -> it.amount());
      all.filter(it -> !it.account().equals("clerk"))
          .keyBy(Payment::account)
          .reading(rates)
          .process(
              "check",
              Long.class,
              Running.class,
              (it, _, out) ->
                  out.emit(new Running(it.id(), "", Objects.requireNonNullElse(rates.get("x"), 1))))
          .keyBy(_ -> "x")
          .process(
              "total",
              Long.class,
              Running.class,
              (it, sum, out) ->
                  out.emit(new Running(it.id(), "x", sum.set(sum.orElse(0L) + it.total()))))
          .writeTo("running");
      List.of("large", "posted", "turnover").forEach(all.filter(_ -> false)::writeTo);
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
  void aNewEdgeCannotBeJudgedAndIsNotTakenForATablesChanges() throws Exception {
    var fix = new Answers().set(Map.of("fix", "union"));
    assertThat(Replay.run(chain, null, fix, null).toString())
        .contains("cannot verify", "feeds it from check and in and rates");
    assertThat(Recording.linesOfOwnEvents(chain, null, fix))
        .contains("{\"id\":5,\"branch\":\"x\",\"total\":50}");
  }

  @Test
  void aNewOperatorOnTheWayCannotBeJudged() {
    assertCannotVerify("fix", "between", "once");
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

  @Test
  void theCopiesOfANewRowAreNotTakenForMissingKeys(@TempDir Path other) throws Exception {
    try (var rescaled = new Recording(other, 1, Priced.class).start(1, OPERATORS)) {
      rescaled.feed(List.of(new Payment(1, "clerk", "x", 1, 10))).commitAfter(3);
      rescaled.feed(List.of(new Payment(2, "ann", "x", 2, 1))).commitAfter(3);
      rescaled.start(2, OPERATORS);
      rescaled.feed(List.of(new Payment(3, "clerk", "x", 3, 100))).commitAfter(1);
      rescaled.feed(List.of(new Payment(4, "ann", "x", 4, 1))).commitAfter(3).stop();
      String line = rescaled.find("{\"id\":4,\"branch\":\"x\"").getLast().id();
      Path across = rescaled.fetch(new Selection.Chain(line, null, Selection.Chain.Width.ALL));
      var fix = new Answers().set(Map.of("cap", "500"));
      var printed = new ByteArrayOutputStream();

      assertThat(Replay.run(across, null, fix, printed).toString()).startsWith("diverged");
      assertThat(printed.toString(UTF_8)).contains("{\"id\":4,\"branch\":\"x\",\"total\":110}");
    }
  }

  @Test
  void anOperatorThatAnUpgradeAddedIsNotNew(@TempDir Path other) throws Exception {
    try (var upgraded = new Recording(other, 1, Capped.class)) {
      upgraded.start(1, Set.of("in", "first", "check", "total"));
      upgraded.feed(List.of(new Payment(1, "ann", "x", 1, 10))).commitAfter(4);
      upgraded.restartWith(Map.of("once", "yes"));
      upgraded.start(1, Set.of("in", "first", "once", "check", "total"));
      upgraded.feed(List.of(new Payment(2, "ann", "x", 2, 100))).commitAfter(5).stop();
      String line = upgraded.find("{\"id\":2,\"branch\"").getLast().id();
      Path across = upgraded.fetch(new Selection.Chain(line, null, Selection.Chain.Width.LINE));
      var fix = new Answers().set(Map.of("once", "yes", "cap", "500"));

      assertThat(Replay.run(across, null, fix, null).toString()).startsWith("diverged");
      assertThat(Recording.linesOfOwnEvents(across, null, fix))
          .contains("{\"id\":2,\"branch\":\"x\",\"total\":110}");
    }
  }
}
