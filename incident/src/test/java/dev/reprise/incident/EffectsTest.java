package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.reprise.effects.code.Reloaded;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.fetch.Trimmer;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import dev.reprise.replay.sample.Rated;
import dev.reprise.replay.sample.Rated.Note;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verdict.Outcome;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clock, random values and lookups, from a worker's logs to each kind of bundle. */
@Tag("slow")
class EffectsTest {
  private static final int PAYMENTS = 1503;

  private static final Set<String> ALL =
      Set.of("in", "ledger", "branches", "turnover", "reminders");

  @TempDir static Path dir;
  private static Recording recording;
  private static long started;

  @BeforeAll
  static void record() throws Exception {
    started = System.currentTimeMillis();
    recording = new Recording(dir, 1, Rated.class).start(1, ALL);
    recording.feed(
        List.of(
            new Payment(0, "slow", "b", 0, Rated.HANGS),
            new Payment(1, "refused", "b", 0, Rated.REFUSED),
            new Payment(2, "plain", "b", 0, 1)));
    recording.feed(1000, 200).awaitLines(1003).commit();
    recording.feed(500, 400).awaitLines(PAYMENTS).commit().stop();
  }

  @AfterAll
  static void close() throws IOException {
    recording.close();
  }

  private static <T> List<T> output(String operator, Class<T> type) throws IOException {
    List<T> all = new ArrayList<>();
    for (String line :
        (recording.output(1, operator, 0) + recording.output(2, operator, 0)).lines().toList()) {
      all.add(Json.parse(line.getBytes(UTF_8), type));
    }
    return all;
  }

  private static List<Note> posted() throws IOException {
    return output("ledger", Note.class).stream().filter(note -> note.id() >= 0).toList();
  }

  private static void assertIdentical(Verdict verdict) {
    assertEquals(Outcome.IDENTICAL, verdict.verdict(), verdict.toString());
  }

  @Test
  void everyTaskReplays() throws Exception {
    var summary = Auditor.audit(recording.store, Recording.NAME, EffectsTest::assertIdentical);
    assertEquals(10, summary.identical());
  }

  @Test
  void oneKeyReplaysAloneAndFromTheMiddle() throws Exception {
    for (String operator : List.of("ledger", "branches", "reminders")) {
      for (int account = 0; account < 5; account++) {
        Path file = recording.fetch(new Selection.Key(operator, 1, 2, "a" + account));
        assertIdentical(Replay.run(file, null, null));

        Path trimmed = dir.resolve(operator + account + ".bundle");
        try (var bundle = Bundle.open(file);
            var scratch = new Scratch()) {
          Trimmer.trim(bundle, Reloaded.of(Rated::new), scratch, 1, 3, bundle.code(), trimmed);
        }
        assertIdentical(Replay.run(trimmed, null, null));
      }
    }
  }

  @Test
  void callsOverlapUpToTheLimitAndEachKeyKeepsItsOrder() throws Exception {
    List<Note> posted = posted();
    int most = posted.stream().mapToInt(Note::overlap).max().orElseThrow();

    assertEquals(PAYMENTS, posted.size());
    // A call that has timed out may outlive its place by a moment.
    assertTrue(most > 8 && most <= 40, most + " calls at once");
    for (List<Note> ofKey : posted.stream().collect(groupingBy(Note::account)).values()) {
      assertEquals(
          IntStream.range(0, ofKey.size()).boxed().toList(),
          ofKey.stream().map(Note::payments).toList());
    }
  }

  @Test
  void timersLookUpTogetherAndFewCallsAreWasted() throws Exception {
    List<Note> all = output("ledger", Note.class);
    int calls = all.stream().mapToInt(Note::calls).max().orElseThrow();

    assertTrue(all.stream().anyMatch(note -> note.id() < 0 && note.overlap() > 1));
    assertTrue(calls <= all.size() * 11 / 10, calls + " calls for " + all.size() + " events");
  }

  @Test
  void failuresAndTimeoutsReachTheCode() throws Exception {
    List<String> rates =
        posted().stream().filter(it -> it.id() < 2).map(Note::rate).sorted().toList();
    assertEquals(
        List.of(
            "false the lookup rates failed on try 1: java.lang.IllegalStateException: refused",
            "true the lookup rates failed on try 1: no answer in 15000 ms"),
        rates);
  }

  @Test
  void theCacheAsksOnceAndASliceOfItsHitsStillReplays() throws Exception {
    List<Running> busy =
        output("in", Running.class).stream().filter(it -> it.branch().startsWith("busy")).toList();
    assertEquals(1, busy.stream().map(Running::total).distinct().count());

    String id = recording.find(busy.getLast().branch()).getFirst().id();
    assertIdentical(Replay.run(recording.fetch(new Selection.Output(id)), null, null));
  }

  @Test
  void theClockIsTrueAndRandomValuesDoNotRepeat() throws Exception {
    List<Note> all = output("ledger", Note.class);
    List<Long> times = all.stream().map(Note::at).toList();

    assertEquals(times.stream().sorted().toList(), times);
    assertTrue(times.getFirst() >= started && times.getLast() <= System.currentTimeMillis());
    assertEquals(all.size(), all.stream().map(Note::uuid).distinct().count());
  }

  @Test
  void aQuestionThatProductionNeverAskedIsNotGuessedButCanBeAnswered() throws Exception {
    Path file = recording.fetch(new Selection.Key("ledger", 1, 1, "plain"));
    var code = Reloaded.of(Rated.Curious::new);

    Divergence divergence = Transcript.of(file, code).verdict().divergence();
    assertEquals(Divergence.Kind.UNRECORDED, divergence.kind());
    assertEquals(
        "asked rates for {\"account\":\"other\",\"payments\":0,\"amount\":0}",
        divergence.replay().text());
    assertTrue(divergence.production().text().contains("\"plain\""));

    var answers = new Answers();
    answers.add("rates", new Rated.Ask("other", 0, 0), new Rated.Rate(42, 0, 0));
    Transcript answered = Transcript.of(file, answers.givenTo(code));
    assertNull(answered.thrown());
    assertTrue(answered.outputs().getFirst().json().contains("\"rate\":\"42\""));
  }

  @Test
  void aCrashBundleHasItsEventsReadings(@TempDir Path own) throws Exception {
    try (var crashing = new Recording(own, 2, Rated.class).start(1, ALL)) {
      crashing.feed(50, 10).pause().feed(List.of(new Payment(50, "a1", "b", 50, Rated.FATAL)));
      Path file = crashing.awaitCrash().stop().fetch(new Selection.Crash());

      // The exception's message has the time, a UUID and the answer.
      assertIdentical(Replay.run(file, null, null));
    }
  }

  @Test
  void clockTimersOfQuietKeysFireOnceAcrossARescaleAndNeverEarly(@TempDir Path own)
      throws Exception {
    int wait = 1500;
    List<Payment> payments =
        IntStream.range(0, 200)
            .mapToObj(id -> new Payment(id, "a" + id / 2, "b", id, wait))
            .toList();
    List<Rated.Reminder> fired = new ArrayList<>();
    long start = System.currentTimeMillis();
    try (var run = new Recording(own, 3, Rated.class).start(1, ALL)) {
      run.feed(payments).commit().start(3, ALL);
      for (int epoch = 1;
          fired.size() < payments.size() && System.currentTimeMillis() < start + 300_000;
          epoch++) {
        for (int task = 0; task < (epoch == 1 ? 1 : 3); task++) {
          for (String line : run.output(epoch, "reminders", task).lines().toList()) {
            fired.add(Json.parse(line.getBytes(UTF_8), Rated.Reminder.class));
          }
        }
        run.feedLine("").commit();
      }
      run.stop();
      Auditor.audit(run.store, Recording.NAME, EffectsTest::assertIdentical);
    }

    assertEquals(
        payments.stream().map(Payment::id).toList(),
        fired.stream().map(Rated.Reminder::id).sorted().toList());
    assertTrue(fired.stream().allMatch(it -> it.at() >= start + wait));
  }
}
