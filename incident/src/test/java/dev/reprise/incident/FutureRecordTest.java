package dev.reprise.incident;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Booked;
import dev.reprise.replay.sample.Punctual;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.manifest.Crash;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record with the wrong year stops the pipeline, and its crash bundle throws the same. */
@Tag("slow")
class FutureRecordTest {
  private static final long NOW = System.currentTimeMillis();
  private static final long WRONG = NOW + Duration.ofDays(730).toMillis();

  private static final long HOUR = Duration.ofHours(1).toMillis();

  @TempDir Path dir;

  private static String line(long time) {
    return "{\"id\":1,\"account\":\"a\",\"branch\":\"b\",\"ts\":%d,\"amount\":1}\n".formatted(time);
  }

  /** With eight tasks, the new file goes to one that has no other. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void asTheFirstOfANewFile(int parallelism) throws Exception {
    try (var run = new Recording(dir, 1).start(parallelism, Recording.ALL)) {
      for (int epoch = 0; epoch < 3; epoch++) {
        run.feed(Collections.nCopies(6, new Bank.Payment(1, "a", "b", NOW, 1))).commit();
      }
      Files.writeString(dir.resolve("in").resolve("d"), line(WRONG));
      crashesAgain(run);
    }
  }

  @Test
  void afterAnotherInTheSameRead() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feedLine(line(NOW) + line(WRONG).strip());
      crashesAgain(run);
    }
  }

  @Test
  void asTheFirstOfTheInputIfTheNextGoesBackToThePresent() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feedLine(line(WRONG) + line(NOW).strip());
      crashesAgain(run);
      assertThat(run.history.crashes().getLast().event()).contains("line 1: ", "" + WRONG);
    }
  }

  /** Its first file is the only partition. */
  private Recording withOneFile(int parallelism) throws Exception {
    var run = new Recording(dir, 1);
    Files.delete(dir.resolve("in/1.jsonl"));
    Files.delete(dir.resolve("in/2.jsonl"));
    return run.start(parallelism, Recording.ALL);
  }

  private static String lines(long... times) {
    return LongStream.of(times).mapToObj(FutureRecordTest::line).collect(joining()).strip();
  }

  @ParameterizedTest
  @CsvSource({"1,0.jsonl", "1,d", "8,d"})
  void aWrongZoneInALiveInputIsRefusedBeforeItClosesAnyWindow(int parallelism, String file)
      throws Exception {
    try (var run = withOneFile(parallelism)) {
      while (run.history.snapshots().stream()
          .noneMatch(it -> it.sourceNotes() != null && it.sourceNotes().live())) {
        run.feedLine(lines(System.currentTimeMillis())).commit();
      }
      long wrong = System.currentTimeMillis() + HOUR;
      Files.writeString(dir.resolve("in").resolve(file), line(wrong), CREATE, APPEND);
      crashesAgain(run);
      crashesAgain(run.start(parallelism, Recording.ALL));
      assertThat(run.history.crashes().getLast().event()).contains("" + wrong);
    }
  }

  /** What comes before the wrong records is a backlog, history, or nothing. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9000, -1})
  void aWrongZoneIsRefusedOnceASoundRecordWouldBeLate(int hoursAgo) throws Exception {
    long sound = System.currentTimeMillis() - Math.max(0, hoursAgo) * HOUR;
    long wrong = System.currentTimeMillis() + 9 * HOUR;
    try (var run = withOneFile(1)) {
      run.feedLine((hoursAgo < 0 ? "" : line(sound)) + lines(wrong, wrong + 1, sound + 1));
      crashesAgain(run);
      assertThat(run.history.crashes().getLast().event()).contains("" + wrong);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,0.jsonl", "1,d", "8,d"})
  void aWrongZoneThatWasCommittedMakesNoSoundRecordLate(int parallelism, String file)
      throws Exception {
    long now = System.currentTimeMillis();
    try (var run = withOneFile(parallelism)) {
      run.feedLine(lines(now + 9 * HOUR)).commit().commitAfter(0).commitAfter(0);
      Files.writeString(dir.resolve("in").resolve(file), line(now), CREATE, APPEND);
      run.awaitCrash();
      Crash crash = run.start(parallelism, Recording.ALL).awaitCrash().history.crashes().getLast();
      assertThat(crash.exception()).contains("in the future", file, "--from-epoch");
    }
  }

  /** The times are minutes from now. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-120 -60 0 60 120 180 0", // Simulated time, and a late record.
        "0 4 8 12 16 20 24 0", // The same in small steps.
        "7 7 -30 8", // The node's clock is slow.
        "-9000 -5000 -8000 -100", // History.
        "0 540 -60" // It was late already.
      })
  void timesThatMayBeMeantStopNothing(String minutes) throws Exception {
    long now = System.currentTimeMillis();
    try (var run = withOneFile(1)) {
      for (String each : minutes.split(" ", -1)) {
        run.feedLine(lines(now + Long.parseLong(each) * 60_000)).commit();
      }
      assertThat(run.history.crashes()).isEmpty();
      assertThat(run.history.sourceRecords()).isEqualTo(minutes.split(" ", -1).length);
    }
  }

  /** With eight tasks, "d" goes to one that has no other file. */
  @ParameterizedTest
  @CsvSource({"1,0.jsonl", "1,d", "8,d"})
  void onceItIsCommittedNoRecordOfThePresentIsMadeLate(int parallelism, String file)
      throws Exception {
    try (var run = new Recording(dir, 1)) {
      Files.delete(dir.resolve("in/1.jsonl"));
      Files.delete(dir.resolve("in/2.jsonl"));
      run.start(parallelism, Recording.ALL).feedLine(line(WRONG).strip()).commit();
      run.commitAfter(0).commitAfter(0);
      Files.writeString(dir.resolve("in").resolve(file), line(NOW), CREATE, APPEND);
      run.awaitCrash();
      Crash crash = run.start(parallelism, Recording.ALL).awaitCrash().history.crashes().getLast();
      assertThat(crash.exception()).contains("in the future", file, "--from-epoch");
      assertThat(crash.event()).as("a record for dead-letter to set aside").isNull();
    }
  }

  /** The record of the present goes to a task that has not read the wrong one. */
  @ParameterizedTest
  @CsvSource({"in/0.jsonl,wrong", "live/a,wrong", "in/0.jsonl,meant"})
  void norIsOneWithSeveralInputs(String file, String future) throws Exception {
    try (var run = afterAFutureTimeIn(file, future)) {
      Files.writeString(dir.resolve("in/d"), line(NOW));
      run.awaitCrash();
      Crash crash = run.start(8, Set.of("in")).awaitCrash().history.crashes().getLast();
      assertThat(crash.exception()).contains("in the future", "of d from");
    }
  }

  @Test
  void anotherInputsFutureTimesMayBeMeant() throws Exception {
    try (var run = afterAFutureTimeIn("live/a", "meant")) {
      Files.writeString(dir.resolve("in/d"), line(NOW));
      commitFirstLineOfD(run);
    }
  }

  @ParameterizedTest
  @CsvSource({"in/0.jsonl,harmless", "live/a,harmless", "live/a,beside"})
  void aWatermarkThatNothingGoesByStopsNothing(String file, String future) throws Exception {
    try (var run = afterAFutureTimeIn(file, future)) {
      Files.writeString(dir.resolve("in/d"), line(NOW));
      commitFirstLineOfD(run);
      assertThat(run.history.crashes()).isEmpty();
    }
  }

  @Test
  void codeThatReadsTheWatermarkGoesByIt() throws Exception {
    try (var run = afterAFutureTimeIn(Punctual.class, "in/0.jsonl", "harmless")) {
      Files.writeString(dir.resolve("in/d"), line(NOW));
      assertThat(run.awaitCrash().history.crashes().getLast().exception())
          .contains("in the future");
    }
  }

  private Recording afterAFutureTimeIn(String file, String future) throws Exception {
    return afterAFutureTimeIn(Booked.class, file, future);
  }

  private Recording afterAFutureTimeIn(Class<? extends Booked> code, String file, String future)
      throws Exception {
    var run = new Recording(dir, 1).set(Map.of("future", future));
    Files.delete(dir.resolve("in/1.jsonl"));
    Files.delete(dir.resolve("in/2.jsonl"));
    Files.createFile(Files.createDirectory(dir.resolve("live")).resolve("a"));
    Files.writeString(dir.resolve(file), line(WRONG));
    String url = "?follow=true&idle=20ms";
    run.use(code, Map.of("in", dir.resolve("in") + url, "live", dir.resolve("live") + url))
        .start(8, Set.of("in"));
    do {
      run.commitAfter(0);
    } while (run.history.snapshots().stream()
        .anyMatch(it -> it.operator().equals("ledger") && it.watermark() < WRONG - 1));
    return run.commitAfter(0).commitAfter(0);
  }

  private static void commitFirstLineOfD(Recording run) throws Exception {
    while (run.history.snapshots().stream()
        .flatMap(task -> task.positions().stream())
        .noneMatch(at -> "d".equals(at.name()) && at.lines() == 1)) {
      run.commitAfter(0);
    }
  }

  @Test
  void madeUpDataInTheFutureMayHaveLateRecords() throws Exception {
    try (var run = new Recording(dir, 1)) {
      Files.delete(dir.resolve("in/1.jsonl"));
      Files.delete(dir.resolve("in/2.jsonl"));
      run.start(1, Recording.ALL).feedLine(line(WRONG).strip()).commit();
      run.feedLine(
          line(WRONG + 1) + line(WRONG - Duration.ofDays(30).toMillis()) + line(0).strip());
      run.awaitLines(4).commitAfter(0);
      assertThat(run.history.snapshots().stream().flatMap(task -> task.positions().stream()))
          .anyMatch(at -> at.lines() == 4);
    }
  }

  @Test
  void aNewFileFollowsItsOwnInputAndNotAnother() throws Exception {
    Path live = Files.createDirectory(dir.resolve("live"));
    Files.writeString(live.resolve("a"), line(NOW));
    try (var run = new Recording(dir, 1)) {
      run.use(Booked.class, Map.of("live", live + "?follow=true"))
          .start(8, Set.of("in", "live", "ledger"));
      for (int epoch = 0; epoch < 3; epoch++) {
        run.feed(Collections.nCopies(6, new Bank.Payment(1, "a", "b", WRONG, 1))).commit();
      }
      Files.writeString(dir.resolve("in").resolve("d"), line(WRONG + 1));
      commitFirstLineOfD(run);
    }
  }

  private static void crashesAgain(Recording run) throws Exception {
    Verdict verdict = Replay.run(run.awaitCrash().fetch(new Selection.Crash()), null, null);
    assertThat(verdict.verdict()).as("%s", verdict).isEqualTo(Verdict.Outcome.IDENTICAL);
    assertThat(verdict.toString()).contains("is in the future");
  }
}
