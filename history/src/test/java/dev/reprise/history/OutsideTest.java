package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.verify.Replay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trial gives code what production's outside gave it, and makes nothing up. */
class OutsideTest {
  @TempDir static Path dir;
  @TempDir Path own;
  private static Recording run;
  private static long began;

  /** The pipeline is down when its clock timers fall due, and for over a second after that. */
  @BeforeAll
  static void record() throws Exception {
    began = System.currentTimeMillis();
    Set<String> all = Set.of("in", "bill");
    run = new Recording(dir, 1, Invoices.class).start(1, all);
    run.feed(List.of(new Payment(1, "ann", "", 0, 10), new Payment(2, "bob", "", 0, 20)))
        .awaitLines(2)
        .commit()
        .stop();
    Thread.sleep(2100);
    run.start(1, all).feed(List.of(new Payment(3, "cy", "", 0, 30))).awaitLines(1).commit().stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private Trial attempt(Answers answers) throws Exception {
    Files.deleteIfExists(own.resolve("corrections"));
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(null, answers),
        EpochRange.fromEpoch(1),
        own.resolve("corrections"),
        Progress.NONE);
  }

  private static Answers fix(String what) {
    return new Answers().set(Map.of("fix", what));
  }

  private Published corrected() throws IOException {
    return new Published(run).corrected(own.resolve("corrections"));
  }

  @Test
  void aFieldThatNoRecordedAnswerHasIsUnknownUntilItIsGiven() throws Exception {
    assertThat(attempt(fix("discount")).toString())
        .startsWith("cannot verify")
        .contains("no field discount");
    Path bundle = run.fetch(new Selection.Task("in", 1, 1, 0));
    assertThat(Replay.run(bundle, null, fix("discount"), null).toString())
        .contains("the field discount");
    assertThat(Replay.run(bundle, null, fix("discount").takingOlderAnswers(), null).exitCode())
        .isZero();

    Answers given = fix("discount");
    given.add("terms", "all", new Invoices.FullTerms("A", Optional.of(5L)));
    attempt(given);
    assertThat(corrected().lines("turnover")).containsExactlyInAnyOrder("5", "15", "25");
  }

  @Test
  void theJdkAndConstantsHaveProductionsZoneWhateverThisMachines() throws Exception {
    TimeZone here = TimeZone.getDefault();
    var elsewhere =
        TimeZone.getTimeZone(here.getOffset(0) < 0 ? "Asia/Tokyo" : "America/Anchorage");
    TimeZone.setDefault(elsewhere);
    try {
      assertThat(attempt(new Answers()).toString()).startsWith("identical");
      assertThat(TimeZone.getDefault()).isEqualTo(elsewhere);
    } finally {
      TimeZone.setDefault(here);
    }
  }

  @Test
  void aClockTimerThatProductionFiredLateIsStillProductions() throws Exception {
    attempt(fix("ann"));

    assertThat(Files.readAllLines(own.resolve("corrections")))
        .hasSize(2)
        .allMatch(it -> it.contains("ann"));
  }

  @Test
  void aNewOperatorHasTheRecordedClock() throws Exception {
    attempt(fix("stamp"));

    assertThat(corrected().records("posted", Long.class))
        .hasSize(3)
        .allMatch(it -> began <= it && it <= System.currentTimeMillis());
  }
}
