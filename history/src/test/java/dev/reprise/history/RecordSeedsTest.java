package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a waiting record draws and reads is its own, whatever a fix does to the others. */
@Tag("slow")
class RecordSeedsTest {
  @TempDir static Path dir;
  private static Recording run;

  /** Gives each payment a ticket, a number and the time, and lets the clock move on each time. */
  public static class Tickets extends Bank {
    public record Ticket(long id, String uuid, long number, long clock) {}

    @Override
    public void define(Pipeline pipeline) {
      long dropped = Long.parseLong(pipeline.parameter("dropped", "2"));
      Duration lag = Duration.ofMillis(Long.parseLong(pipeline.parameter("lag", "10")));
      var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, lag);
      List.of("large", "posted", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      payments
          .filter(it -> it.id() != dropped)
          .keyBy(Payment::account)
          .inTimeOrder(_ -> {})
          .process("issue", Long.class, Ticket.class, (it, _, out) -> out.emit(issue(it)))
          .writeTo("running");
    }

    private static Ticket issue(Payment payment) {
      LockSupport.parkNanos(2_000_000);
      return new Ticket(
          payment.id(),
          UUID.randomUUID().toString(),
          new Random().nextLong(),
          System.currentTimeMillis());
    }
  }

  /**
   * Four payments have one time. The second epoch releases them, or the third with a longer lag.
   */
  @BeforeAll
  static void record() throws Exception {
    Path file = Files.createFile(Files.createDirectory(dir.resolve("one")).resolve("a"));
    run =
        new Recording(dir, 1)
            .use(Tickets.class, Map.of("in", file.getParent() + "?follow=true"))
            .start(1, Set.of("in", "issue"));
    long id = 0;
    for (List<Long> times : List.of(List.of(5L, 5L, 5L, 5L), List.of(100L), List.of(1000L))) {
      for (long time : times) {
        var payment = new Bank.Payment(++id, "ann", "", time, 1);
        Files.write(
            file, List.of(Json.MAPPER.writeValueAsString(payment)), StandardOpenOption.APPEND);
      }
      run.awaitLines(id).commit();
    }
    run.stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  @ParameterizedTest
  @CsvSource({"0,1 2 3 4 5", "1,2 3 4 5", "3,1 2 4 5"})
  void aTrialLeavesOtherRecordsTheirTickets(String dropped, String ids, @TempDir Path own)
      throws Exception {
    check(corrected("dropped", dropped, own), ids);
  }

  @Test
  void aRecordThatIsReleasedAnEpochLaterKeepsItsRandomValues(@TempDir Path own) throws Exception {
    assertThat(withoutClocks(corrected("lag", "500", own)))
        .isEqualTo(withoutClocks(new Published(run).lines("running")));
  }

  private static List<String> withoutClocks(List<String> lines) {
    return lines.stream().map(it -> it.substring(0, it.indexOf("clock"))).sorted().toList();
  }

  private static List<String> corrected(String name, String value, Path own) throws Exception {
    var fix = new Trial.Subject(null, new Answers().set(Map.of(name, value)));
    Path corrections = own.resolve("corrections");
    Trial.run(run.store, Recording.NAME, fix, EpochRange.fromEpoch(1), corrections, Progress.NONE);
    return new Published(run).corrected(corrections).lines("running");
  }

  @ParameterizedTest
  @CsvSource({"0,1 2 3 4 5", "1,2 3 4 5"})
  void soDoesAChain(String dropped, String ids) throws Exception {
    String line = run.find("{\"id\":5,").getLast().id();
    Path chain = run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.ALL));
    var printed = new ByteArrayOutputStream();
    Replay.run(chain, null, new Answers().set(Map.of("dropped", dropped)), printed);
    check(printed.toString(StandardCharsets.UTF_8).lines().toList(), ids);
  }

  private static void check(List<String> lines, String ids) throws Exception {
    assertThat(lines.stream().map(it -> it.split("[:,]", -1)[1]))
        .containsExactlyInAnyOrder(ids.split(" ", -1));
    assertThat(lines)
        .filteredOn(it -> !it.startsWith("{\"id\":2,"))
        .isSubsetOf(new Published(run).lines("running"));
  }
}
