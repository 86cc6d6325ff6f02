package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Alarms;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept test fails on the bug as JUnit compares it, and on the easiest wrong fixes. */
class SoundnessTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Alarms.class);
    Files.delete(dir.resolve("in/1.jsonl")); // An empty partition would hold the watermark.
    Files.delete(dir.resolve("in/2.jsonl"));
    run.start(1, Set.of("in", "watch", "page"));
    pay(1, "s1", "north", 1_000, 150);
    pay(2, "s2", "north", 1_100, 180);
    pay(3, "s1", "north", 1_200, 20);
    pay(4, "s1", "north", 1_300, 100);
    pay(5, "s3", "south", 1_400, 100);
    run.commit();
    pay(6, "s9", "east", 12_000, 0);
    run.commit();
    pay(7, "s9", "east", 21_500, 0);
    run.commit().stop();
  }

  private static void pay(long id, String account, String branch, long ts, int heat)
      throws IOException {
    run.feedLine(new String(Json.bytes(new Bank.Payment(id, account, branch, ts, heat)), UTF_8));
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Path chain(String line) throws Exception {
    return run.fetch(
        new Selection.Chain(run.find(line).getFirst().id(), null, Selection.Chain.Width.CHEAP));
  }

  private Keeper.Kept keep(Path fetched, String fix) throws CannotVerify {
    return Keeper.keep(
        fetched,
        null,
        project,
        new Keeper.Options(null, List.of(), null, Map.of("fix", fix)),
        Progress.NONE);
  }

  private static Optional<String> failure(Keeper.Kept kept, String fix) throws Exception {
    return Transcript.of(
            Path.of(kept.files().get(1)),
            new Answers().set(Map.of("fix", fix)).givenTo(Alarms::new),
            kept.causes())
        .differenceFrom(Files.readAllLines(Path.of(kept.files().get(2))), false);
  }

  @Test
  void aFieldThatTheFixRemovedIsNotTakenForOneThatWasGained() throws Exception {
    Keeper.Kept kept = keep(chain("{\"id\":3,\"account\""), "receipt");

    assertThat(failure(kept, "receipt")).isEmpty();
    assertThat(failure(kept, "")).get().asString().contains("record.account");
    assertThat(failure(kept, "careless")).get().asString().contains("record.payer.account");
  }

  @Test
  void anotherHeaderOrFormatDivergesAndIsKept() throws Exception {
    Path task = run.fetch(new Selection.Task("in", 1, 1, 0));
    for (String fix : List.of("header", "avro")) {
      assertThat(Replay.run(task, null, new Answers().set(Map.of("fix", fix)), null).toString())
          .contains("diverged", "another format", "CSV with the header credit,debit");
    }

    Keeper.Kept kept = keep(task, "header");
    assertThat(failure(kept, "header")).isEmpty();
    assertThat(failure(kept, "")).get().asString().contains("debit,credit");
  }

  @Test
  void theOperatorThatDropsARecordMustRightlySendAnother() throws Exception {
    Keeper.Kept kept = keep(chain("{\"id\":4,\"branch\":\"paged\""), "limit");

    assertThat(failure(kept, "limit")).isEmpty();
    assertThat(failure(kept, "")).isPresent();
    assertThat(failure(kept, "no-alarm")).isPresent();
    assertThat(failure(kept, "limit,notes-in-avro")).get().asString().contains("Avro");
  }

  @Test
  void aRightLineOnAnotherRouteIsNoWitness() throws Exception {
    Path key = run.fetch(new Selection.Key("watch", 1, 1, "s3"));

    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> keep(key, "limit"))
        .withMessageContaining("watch has no output to page");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aTimerThatTheFixMovesLaterFiresInTheTestWhereverTheBundleEnds(int lastEpoch)
      throws Exception {
    Keeper.Kept kept = keep(run.fetch(new Selection.Key("watch", 1, lastEpoch, "s2")), "patience");

    assertThat(Path.of(kept.files().get(2))).content().contains("\"at\":21100");
    assertThat(failure(kept, "patience")).isEmpty();
    assertThat(failure(kept, "")).isPresent();
    assertThat(failure(kept, "patience,no-report")).isPresent();
  }

  @Test
  void aTestOfAvroFailsOnANewFieldAndNamesIt() throws Exception {
    Keeper.Kept kept = keep(run.fetch(new Selection.Task("in", 1, 1, 0)), "avro");

    assertThat(failure(kept, "")).isPresent();
    assertThat(failure(kept, "avro")).isEmpty();
    assertThat(failure(kept, "avro,wider").orElseThrow()).contains("record.currency");
  }
}
