package dev.reprise.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.formats.SetAside;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a trial makes of timers and operators that only one version of the code has. */
class AddedWorkTest {
  @TempDir static Path dir;
  @TempDir Path own;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run =
        new Recording(dir, 1)
            .set(Map.of(SetAside.parameter("in"), "99 0 0.jsonl"))
            .use(Dues.class, Map.of());
    // With one partition, each timer fires before the first payment that is later.
    Files.delete(dir.resolve("in/1.jsonl"));
    Files.delete(dir.resolve("in/2.jsonl"));
    run.start(1, Set.of("in", "dues", "beats", "daily"));
    for (long n = 1; n <= 6; n++) {
      var payment = new Payment(n, n % 2 == 0 ? "ann" : "bob", "", n * 60_000, 10);
      run.feedLine(new String(Json.bytes(payment), UTF_8));
    }
    // Each payment is an event of four operators, and all but the last has had its notice.
    run.commitAfter(6 * 4 + 5);
    // Clock timers need time to pass, in which these payments set no timer that fires.
    for (long n = 7; n <= 10; n++) {
      Thread.sleep(600);
      run.feedLine(new String(Json.bytes(new Payment(n, "cy", "", 6 * 60_000, 10)), UTF_8));
      run.commitAfter(4);
    }
    run.stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private Trial attempt(String fix) throws Exception {
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(null, new Answers().set(Map.of("fix", fix))),
        EpochRange.fromEpoch(1),
        own.resolve("corrections"),
        Progress.NONE);
  }

  private List<Dues.Notice> corrected() throws IOException {
    return new Published(run)
        .corrected(own.resolve("corrections"))
        .records("running", Dues.Notice.class);
  }

  @Test
  void anEarlierTimerDoesNotTakeTheRandomValuesOfProductions() throws Exception {
    attempt("remind");

    assertThat(Files.readAllLines(own.resolve("corrections")))
        .hasSize(5)
        .allMatch(it -> it.contains("reminder"));
    assertThat(corrected()).extracting(Dues.Notice::id).doesNotHaveDuplicates();
  }

  @Test
  void aTimerThatFiresAgainForTheSameTimeHasRandomValuesOfItsOwn() throws Exception {
    attempt("late");

    assertThat(corrected()).filteredOn(it -> it.kind().equals("late")).hasSizeGreaterThan(2);
    assertThat(corrected()).extracting(Dues.Notice::id).doesNotHaveDuplicates();
  }

  @Test
  void aSeriesOfClockTimersThatOnlyTheFixHasKeepsItsPace() throws Exception {
    attempt("beat");

    List<Long> beats =
        new Published(run).corrected(own.resolve("corrections")).records("turnover", Long.class);
    long first = Collections.min(beats);
    assertThat(beats)
        .hasSizeGreaterThan(10)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, beats.size()).mapToObj(n -> first + n * 50).toList());
  }

  @Test
  void itSaysThatARecordWhichWasSetAsideByHandStaysAside() throws Exception {
    assertThat(attempt("none").toString()).contains("1 record of in", "stays aside");
  }

  @Test
  void anOperatorThatIsNewIsNoPassThoughItHasWrittenNothing() throws Exception {
    assertThat(attempt("second-daily").toString()).startsWith("cannot verify").contains("second");
  }

  @Test
  void anOperatorThatIsGoneIsNoPassThoughItHasWrittenNothing() throws Exception {
    assertThat(attempt("no-daily").toString()).startsWith("cannot verify").contains("daily");
  }
}
