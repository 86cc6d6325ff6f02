package dev.reprise.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Stage;
import dev.reprise.history.lines.OutputChange;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.sample.Fixes;
import dev.reprise.replay.sample.HotAccounts;
import dev.reprise.replay.sample.Rated;
import dev.reprise.replay.sample.Reworks;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class TrialTest {
  @TempDir Path dir;

  private Trial attempt(Recording run, Class<? extends Bank> code) throws Exception {
    return attempt(run, code, EpochRange.USUAL, new Answers());
  }

  private Trial attempt(
      Recording run, Class<? extends Bank> code, EpochRange range, Answers answers)
      throws Exception {
    Path jar = code == null ? null : Recording.jar(Files.createTempDirectory(dir, "code"), code);
    Files.deleteIfExists(dir.resolve("corrections"));
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(jar, answers),
        range,
        dir.resolve("corrections"),
        Progress.NONE);
  }

  private Published corrected(Recording run) throws IOException {
    return new Published(run).corrected(dir.resolve("corrections"));
  }

  private static Set<String> operators(Bank code) {
    return Dataflow.of(code, Map.of()).stages().stream().map(Stage::name).collect(toSet());
  }

  private static List<Payment> end() {
    return Collections.nCopies(3, new Payment(0, "end", "end", 1_000_000_000, 0));
  }

  @Test
  void anOperatorThatWasNotCapturedIsNotAPass() throws Exception {
    try (var run = new Recording(dir, 1).start(2, Set.of("in", "branches"))) {
      run.feed(200, 20).commit().stop();

      Trial trial = attempt(run, Bank.class);
      assertThat(trial.verdict()).isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
      assertThat(trial.toString()).contains("ledger has no capture in");
      assertThat(attempt(run, Bank.Fixed.class).changes().rows())
          .extracting(OutputChange::operator)
          .containsOnly("branches");
    }
  }

  @Test
  void whatChangesNoLineIsNotAPassAndWhatWasLeftOutIsCounted() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(600, 20).commit().stop();
      Trial same = attempt(run, Bank.class);
      assertThat(same.verdict()).isEqualTo(Verdict.Outcome.IDENTICAL);
      assertThat(same.notes()).isEmpty();

      Trial recounted = attempt(run, Bank.Recounted.class);
      assertThat(recounted.verdict()).isEqualTo(Verdict.Outcome.DIVERGED);
      assertThat(recounted.changes().changed()).isZero();
      assertThat(recounted.differences())
          .containsExactly("the state of ledger differs, first in epoch 1");

      Trial lagging = attempt(run, Reworks.Lagging.class);
      assertThat(lagging.differences()).contains("the watermark of in differs, first in epoch 1");
      assertThat(new Published(run).lines("turnover")).isNotEmpty();
      assertThat(corrected(run).lines("turnover")).as("no window has closed yet").isEmpty();

      Trial wider = attempt(run, Reworks.WithAnotherSource.class);
      assertThat(wider.verdict()).isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
      assertThat(wider.unverified()).singleElement().asString().startsWith("refunds is new");

      Trial thrown = attempt(run, Reworks.Throwing.class);
      assertThat(thrown.verdict()).isEqualTo(Verdict.Outcome.DIVERGED);
      assertThat(thrown.changes().skipped()).isEqualTo(same.changes().events());
      assertThat(thrown.toString()).contains("can't post 10", "left out");
      assertThat(dir.resolve("corrections")).doesNotExist();
    }
  }

  @Test
  void aWrongStateShowsInLaterLinesButNeitherEarlierStateNorAGapIsTakenOnTrust() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, Fixes.FEE))).commit();
      run.use(Bank.Unclosing.class, Map.of()).start(2, Recording.ALL);
      run.feed(List.of(new Payment(2, "a", "b", 2, 5))).commit();
      assertThat(attempt(run, null).verdict()).isEqualTo(Verdict.Outcome.IDENTICAL);
      assertThat(attempt(run, Fixes.Waived.class).toString())
          .contains(
              "ledger to posted: 2 changed (total 2)", "branches to running: 2 changed (total 2)");

      run.append(new Entry.Expired(1, 1, 0));
      Trial trial = attempt(run, Fixes.Waived.class);
      assertThat(trial.verdict()).isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
      assertThat(trial.unverified())
          .singleElement()
          .asString()
          .contains("wrote earlier", "--from-epoch 2");
      assertThat(attempt(run, Fixes.Waived.class, EpochRange.newest(1), new Answers()).toString())
          .startsWith("identical: 1 epoch of bank, from 2 to 2, starting from production's state");
      assertThat(
              attempt(run, Fixes.Waived.class, EpochRange.fromEpoch(1), new Answers()).unverified())
          .containsExactly("of the epochs from 1 on, 1 expired");

      run.start(1, Set.of()).feed(List.of(new Payment(3, "a", "b", 3, Fixes.FEE))).commit().stop();
      assertThat(attempt(run, Fixes.Waived.class, EpochRange.newest(1), new Answers()).verdict())
          .isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
      assertThat(dir.resolve("corrections")).doesNotExist();
    }
  }

  @Test
  void olderEpochsThatWereNotTriedAreCounted() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(10, 2).commit().feed(10, 2).commit().feed(10, 2).commit().stop();

      assertThat(attempt(run, Bank.class).notes()).isEmpty();
      assertThat(attempt(run, Bank.class, EpochRange.newest(1), new Answers()).notes())
          .singleElement()
          .asString()
          .contains("Not tried: 2 older epochs", "--from-epoch 1");
    }
  }

  @Test
  void anotherFormatIsAChangeThoughNoLineShowsIt() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, 1))).commit().stop();

      Trial trial = attempt(run, Reworks.Tabular.class);

      assertThat(trial.verdict()).isEqualTo(Verdict.Outcome.DIVERGED);
      assertThat(trial.differences())
          .singleElement()
          .asString()
          .contains("large has another format");
    }
  }

  @Test
  void recordsMayBeAddedDroppedReaddressedOrRetypedAndOperatorsMayComeAndGo() throws Exception {
    try (var run = new Recording(dir, 1).start(2, Recording.ALL)) {
      run.feed(500, 20).commit().start(3, Recording.ALL).feed(500, 20).commit();
      run.feed(end()).commit().stop();

      attempt(run, Fixes.Mixed.class);
      Map<String, Long> totals = new HashMap<>();
      for (Bank.Posted entry : corrected(run).records("posted", Bank.Posted.class)) {
        totals.merge(entry.branch(), entry.total(), Long::sum);
      }
      assertThat(corrected(run).lines("posted")).anyMatch(it -> it.contains("moved"));
      assertThat(corrected(run).lines("running")).hasSameSizeAs(corrected(run).lines("posted"));
      assertThat(highest(corrected(run))).isEqualTo(totals);

      assertThat(attempt(run, Fixes.Widened.class).changes().rows())
          .extracting(OutputChange::of)
          .contains("running", "turnover");
      assertThat(corrected(run).lines("turnover")).isEmpty();

      attempt(run, Variants.Numbered.class);
      Map<String, Long> counts = new HashMap<>();
      new Published(run)
          .records("posted", Bank.Posted.class)
          .forEach(it -> counts.merge(it.branch(), 1L, Long::sum));
      counts.remove("end");
      assertThat(highest(corrected(run))).isEqualTo(counts);
    }
  }

  private static Map<String, Long> highest(Published output) throws IOException {
    Map<String, Long> totals = new HashMap<>();
    output
        .records("running", Bank.Running.class)
        .forEach(it -> totals.merge(it.branch(), it.total(), Math::max));
    return totals;
  }

  @Test
  void everyKindOfOperatorRunsAsItDidAndAFixToATableReachesItsReaders() throws Exception {
    Set<String> all = operators(new EveryOperator());
    try (var run = new Recording(dir, 1, EveryOperator.class).start(2, all)) {
      run.feed(800, 10).commit().feed(400, 10).commit().start(3, all).feed(800, 10).commit().stop();

      assertThat(attempt(run, EveryOperator.class).toString()).startsWith("identical");
      assertThat(
              attempt(run, EveryOperator.class, EpochRange.fromEpoch(2), new Answers()).toString())
          .startsWith("identical");
      assertThat(attempt(run, EveryOperator.Generous.class).changes().rows())
          .extracting(OutputChange::operator)
          .containsOnly("judge");
      assertThat(limits(corrected(run))).isPositive().isEqualTo(2 * limits(new Published(run)));
    }
  }

  private static long limits(Published output) {
    return output.lines("posted").stream()
        .mapToLong(it -> Trees.of(it).get("all_limits").asLong())
        .sum();
  }

  @Test
  void clocksRandomValuesAndLookupsAreProductionsAndNoAnswerIsGuessed() throws Exception {
    Set<String> all = operators(new Rated());
    try (var run = new Recording(dir, 1, Rated.class).start(2, all)) {
      run.feed(150, 10)
          .awaitLines(150)
          .commit()
          .start(1, all)
          .feed(90, 10)
          .awaitLines(90)
          .commit()
          .stop();
      assertThat(attempt(run, Rated.class).toString()).startsWith("identical");

      Trial curious = attempt(run, Rated.Curious.class);
      assertThat(curious.verdict()).isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
      assertThat(curious.unverified())
          .singleElement()
          .asString()
          .contains("asks rates for {\"account\":\"other\"", "got no answer", "--answers");

      var answers = new Answers();
      answers.add("rates", new Rated.Ask("other", 0, 0), new Rated.Rate(1, 2, 3));
      assertThat(attempt(run, Rated.Curious.class, EpochRange.USUAL, answers).toString())
          .contains("ledger to posted: 1 changed");
    }
  }

  @Test
  void oneOrderedInputMeetsOtherTimersAsIfEachRecordWereReadAlone() throws Exception {
    var random = new Random(3);
    List<Payment> all =
        IntStream.range(0, 40_000)
            .mapToObj(i -> new Payment(i, "a" + random.nextInt(50), "", i, random.nextInt(100)))
            .toList();
    Path file = Files.createDirectory(dir.resolve("file"));
    Files.write(
        file.resolve("a.jsonl"),
        all.stream().map(it -> new String(Json.bytes(it), UTF_8)).toList());
    try (var run = new Recording(dir, 1)) {
      run.use(Variants.Quieting.class, Map.of("file", file.toString()))
          .start(2, Set.of("in", "file", "sums"));
      run.awaitEvents(all.size()).commit().stop();

      for (int[] it : new int[][] {{30, 30, 20}, {60, 0, 20}, {25, 10, 5}, {60, 30, 70}}) {
        attempt(
            run,
            null,
            EpochRange.USUAL,
            new Answers().set(Map.of("quiet", "" + it[0], "least", "" + it[1], "lag", "" + it[2])));
        assertThat(sorted(corrected(run).records("running", Bank.Running.class)))
            .isEqualTo(sorted(sums(all, it[0] + it[2], it[1])));
      }
    }
  }

  private static List<String> sorted(List<Bank.Running> sums) {
    return sums.stream().map(Object::toString).sorted().toList();
  }

  /** Each sum has the time of its last payment as its id, until it ends. */
  private static List<Bank.Running> sums(List<Payment> all, long longestPause, long least) {
    Map<String, Bank.Running> open = new HashMap<>();
    List<Bank.Running> ended = new ArrayList<>();
    for (Payment it : all.stream().filter(it -> it.amount() >= least).toList()) {
      Bank.Running last = open.get(it.account());
      boolean goesOn = last != null && it.ts() - last.id() <= longestPause;
      if (last != null && !goesOn) {
        ended.add(last);
      }
      open.put(
          it.account(),
          new Bank.Running(it.ts(), it.account(), (goesOn ? last.total() : 0) + it.amount()));
    }
    ended.addAll(open.values());
    return ended.stream().map(it -> new Bank.Running(0, it.branch(), it.total())).toList();
  }

  @Test
  void aClockTimerThatProductionDidNotHaveFiresWithoutARecordForItsKey() throws Exception {
    Set<String> all = operators(new Variants.Reminding());
    try (var run = new Recording(dir, 1, Variants.Reminding.class).start(1, all)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, 99))).awaitLines(1);
      Thread.sleep(1100);
      run.commit().feed(List.of(new Payment(2, "c", "b", 2, 1))).commit().stop();

      attempt(run, Variants.RemindingSooner.class);
      assertThat(corrected(run).lines("large")).containsExactly("\"a\"");
    }
  }

  @Test
  void aWindowThatSpreadsItsKeysIsTriedFromAnyEpoch() throws Exception {
    Set<String> all = operators(new HotAccounts());
    try (var run = new Recording(dir, 1, HotAccounts.class).start(2, all)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, 1))).commit();
      run.feed(List.of(new Payment(2, "a", "b", 2, 1))).commit().stop();

      for (var code : Arrays.asList(null, Variants.Recompiled.class)) {
        assertThat(attempt(run, code, EpochRange.fromEpoch(2), new Answers()).toString())
            .startsWith("identical");
      }
    }
  }
}
