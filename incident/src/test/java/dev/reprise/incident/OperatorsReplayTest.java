package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.audit.Sampler;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Joins, sessions, lateness, timers and broadcast tables replay whole, by key and by output. */
@Tag("slow")
class OperatorsReplayTest {
  private static final String OPERATORS = "dev.reprise.replay.sample.EveryOperator#BY_ACCOUNT";
  private static final Set<String> ALL =
      Stream.concat(Stream.of("in", "own", "limits"), EveryOperator.BY_ACCOUNT.stream())
          .collect(Collectors.toSet());

  @TempDir static Path dir;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, EveryOperator.class).start(2, ALL);
    run.feed(2000, 8).commit().feed(2000, 8).commit();
    run.start(3, ALL).feed(2000, 8).commit();
    run.start(1, ALL).feed(2000, 8).commit().stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Verdict identical(Path bundle) {
    Verdict verdict = Replay.run(bundle, null, null);
    assertThat(verdict.verdict()).as("%s", verdict).isEqualTo(Outcome.IDENTICAL);
    return verdict;
  }

  @Test
  void aSampleOfAnyOperatorRaisesNoFalseAlarm() throws Exception {
    List<Sampler.Sampled> samples = new ArrayList<>();
    for (int epoch = 1; epoch <= 4; epoch++) {
      Sampler.sample(run.store, Recording.NAME, epoch, samples::add);
    }

    assertThat(samples)
        .allMatch(it -> it.divergence() == null && it.skipped() == null && it.events() > 0);
    assertThat(samples).extracting(Sampler.Sampled::operator).containsAll(ALL);
  }

  @Test
  void everyTaskReplaysThroughRescales() throws Exception {
    List<Verdict> verdicts = new ArrayList<>();
    Auditor.Summary summary = Auditor.audit(run.store, Recording.NAME, verdicts::add);

    assertThat(verdicts).allMatch(it -> it.verdict() == Outcome.IDENTICAL);
    assertThat(summary.identical()).isEqualTo(ALL.size() * (2L + 2 + 3 + 1));
    identical(run.fetch(new Selection.Task("judge", 3, 3, 1)));
    identical(run.fetch(new Selection.Key("limits", 1, 4, "busy")));
  }

  @ParameterizedTest
  @FieldSource(OPERATORS)
  void oneKeyReplaysAcrossRescales(String operator) throws Exception {
    assertThat(identical(run.fetch(new Selection.Key(operator, 2, 4, "a3"))).outputs())
        .isPositive();
  }

  @ParameterizedTest
  @FieldSource(OPERATORS)
  void oneOutputReplaysAloneAndWithAllThatLedToIt(String operator) throws Exception {
    String text = operator.equals("judge") ? "all_limits" : "\"by\":\"" + operator;
    String id = run.find(text).stream().filter(it -> it.epoch() == 3).toList().getLast().id();

    assertThat(identical(run.fetch(new Selection.Output(id))).outputs()).isPositive();
    identical(run.fetch(new Selection.Chain(id, 0, Selection.Chain.Width.LINE)));
  }

  @Test
  void aKeptTestHasTheTableAsItsEventSawIt(@TempDir Path project) throws Exception {
    Files.writeString(project.resolve("pom.xml"), "<project/>");
    Finder.Match wrong =
        run.find("all_limits").stream()
            .filter(it -> it.epoch() == 3 && !it.line().contains("-1"))
            .toList()
            .getLast();
    Path fixed = Recording.jar(dir, EveryOperator.Fixed.class);
    Keeper.Kept kept =
        Keeper.keep(run.fetch(new Selection.Output(wrong.id())), fixed, project, "limit");

    Transcript before = Transcript.of(Path.of(kept.files().get(1)), EveryOperator::new);
    assertThat(before.verdict().verdict()).isEqualTo(Outcome.IDENTICAL);
    assertThat(before.outputs()).extracting(Transcript.Output::json).containsExactly(wrong.line());
  }

  /**
   * The table changes all through a long epoch, far ahead of the anchor that the slice starts at.
   */
  @Test
  void aBusyKeysOutputAndACrashHaveTheTableToo(@TempDir Path own) throws Exception {
    try (var busy = new Recording(own, 2, EveryOperator.class).start(1, ALL)) {
      busy.feed(payments(0, 3, "a", 1)).commit();
      for (long id = 10; id < 300_000; id += 30_000) {
        busy.feed(payments(id, 1, "a", 2)).pause().feed(payments(id + 1, 29_999, "a", 50));
      }
      busy.commit();
      Path bundle =
          busy.fetch(
              new Selection.Output(
                  busy.find("{\"id\":299000,\"account\":\"a\",\"limit").getFirst().id()));
      assertThat(identical(bundle).events()).isLessThanOrEqualTo(1000);

      busy.start(4, ALL);
      for (int account = 0; account < 20; account++) {
        busy.feed(payments(400_000 + account, 1, "c" + account, 50));
      }
      assertThat(
              busy.commit().find("\"account\":\"c").stream()
                  .filter(it -> it.operator().equals("judge")))
          .hasSize(20)
          .allMatch(it -> it.line().endsWith("\"all_limits\":23}"));

      busy.feed(payments(500_000, 1, "a", 3)).awaitEvents(1).pause();
      busy.feed(payments(500_001, 1, "a", Bank.POISON)).awaitCrash();
      assertThat(identical(busy.fetch(new Selection.Crash())).detail()).contains("add up to 2");
    }
  }

  /** Too far apart in time to join. */
  private static List<Payment> payments(long first, int count, String account, int amount) {
    return LongStream.range(first, first + count)
        .mapToObj(id -> new Payment(id, account, "b" + id % 7, id * 100, amount))
        .toList();
  }
}
