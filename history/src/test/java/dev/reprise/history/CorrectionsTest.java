package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.history.Trips.Booked;
import dev.reprise.history.Trips.Pair;
import dev.reprise.history.Trips.Visit;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.verify.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Published output with its corrections is what the fixed code would have written. */
@Tag("slow")
class CorrectionsTest {
  private static final List<Payment> PAYMENTS = new ArrayList<>();

  @TempDir static Path dir;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Trips.class);
    var random = new Random(7);
    for (int parallelism : new int[] {2, 3, 1}) {
      run.start(parallelism, Trips.OPERATORS);
      int before = PAYMENTS.size();
      for (int epoch = 0; epoch < 2; epoch++) {
        for (int batch = 0; batch < 20; batch++) {
          int first = PAYMENTS.size();
          for (int id = first; id < first + 30; id++) {
            PAYMENTS.add(
                new Payment(
                    id,
                    "a" + random.nextInt(40),
                    "",
                    id + random.nextInt(20),
                    random.nextInt(100)));
          }
          run.feed(PAYMENTS.subList(first, PAYMENTS.size()));
          Thread.sleep(3);
        }
        run.awaitLines(PAYMENTS.size() - before).commit();
      }
    }
    run.feed(Collections.nCopies(3, new Payment(0, "end", "", 1_000_000, 50))).commit().stop();
  }

  @AfterAll
  static void close() throws IOException {
    run.close();
  }

  private static Trial attempt(Class<? extends Bank> code, Answers answers, Path corrections)
      throws Exception {
    Path jar = code == null ? null : Recording.jar(Files.createTempDirectory(dir, "code"), code);
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(jar, answers),
        EpochRange.USUAL,
        corrections,
        Progress.NONE);
  }

  /** Returns the branches' lines in their order. */
  private static List<Booked> check(Published output, boolean fixed) throws IOException {
    var model = new TripsModel(PAYMENTS, fixed);
    assertThat(output.records("large", Payment.class))
        .containsExactlyInAnyOrderElementsOf(model.large());
    assertThat(output.records("posted", Pair.class))
        .containsExactlyInAnyOrderElementsOf(model.pairs());
    assertThat(output.records("turnover", Visit.class))
        .containsExactlyInAnyOrderElementsOf(model.visits());
    List<Booked> booked =
        output.records("running", Booked.class).stream()
            .sorted(Comparator.comparing(Booked::branch).thenComparingLong(Booked::number))
            .toList();
    assertThat(booked).hasSizeGreaterThan(100).isEqualTo(model.booked(booked));
    return booked;
  }

  @Test
  void unchangedCodeChangesNothing() throws Exception {
    check(new Published(run), false);
    Path none = dir.resolve("none.jsonl");
    assertThat(attempt(null, new Answers(), none).toString()).startsWith("identical: 7 epochs");
    assertThat(none).isEmptyFile();
    assertThat(
            attempt(Trips.Fixed.class, new Answers().set(Map.of("fixed", "false")), null).verdict())
        .isEqualTo(Verdict.Outcome.IDENTICAL);
  }

  @Test
  void aFixFlowsThroughAJoinSessionsAndRescalesInTheRecordedOrder() throws Exception {
    int objects = run.store.list("", "").size();
    Path file = dir.resolve("fixed.jsonl");
    Trial trial = attempt(Trips.Fixed.class, new Answers(), file);

    assertThat(trial.verdict()).isEqualTo(Verdict.Outcome.DIVERGED);
    assertThat(trial.unverified()).isEmpty();
    List<Booked> fixed = check(new Published(run).corrected(file), true);
    // A session that ends when it did is the same timer, and so has production's place.
    List<List<Object>> before = ends(check(new Published(run), false), false);
    List<List<Object>> after = ends(fixed, true);
    assertThat(after.stream().filter(before::contains))
        .hasSizeGreaterThan(100)
        .containsExactlyElementsOf(before.stream().filter(after::contains).toList());

    Path again = dir.resolve("again.jsonl");
    attempt(Trips.Fixed.class, new Answers(), again);
    assertThat(again).hasSameBinaryContentAs(file);
    assertThat(run.store.list("", "")).hasSize(objects);
  }

  private static List<List<Object>> ends(List<Booked> booked, boolean fixed) {
    Map<List<Object>, Long> ends = new HashMap<>();
    new TripsModel(PAYMENTS, fixed)
        .visits()
        .forEach(it -> ends.put(List.of(it.account(), it.start()), it.end()));
    return booked.stream()
        .map(it ->
            List.<Object>of(it.account(), ends.get(List.<Object>of(it.account(), it.start()))))
        .toList();
  }

  @Test
  void soDoesOneThatMovesTheWatermarks() throws Exception {
    Path file = dir.resolve("patient.jsonl");
    Trial trial = attempt(Trips.FixedAndPatient.class, new Answers(), file);

    assertThat(trial.differences()).contains("the watermark of in differs, first in epoch 1");
    check(new Published(run).corrected(file), true);
  }
}
