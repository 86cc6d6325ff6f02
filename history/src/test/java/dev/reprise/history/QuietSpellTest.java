package dev.reprise.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two partitions wake one after the other. A trial gives the second its grace, as a real run does.
 */
class QuietSpellTest {
  @TempDir static Path dir;
  private static Recording run;

  /** Counts each second's payments. {@code fix} names a change that alters no result. */
  public static class Counts extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var _ = pipeline.parameter("unused", "");
      String fix = pipeline.parameter("fix", "");
      Flow<Payment> payments =
          pipeline
              .read("in", Payment.class)
              .eventTime(Payment::ts, Duration.ofMillis(fix.equals("lag") ? 500 : 100));
      payments.filter(_ -> false).writeTo("posted");
      payments.filter(_ -> false).writeTo("turnover");
      if (fix.equals("step")) {
        payments =
            payments
                .keyBy(Payment::account)
                .process("check", Long.class, Payment.class, (it, _, out) -> out.emit(it));
      } else if (fix.equals("timed step")) {
        payments =
            payments
                .keyBy(Payment::account)
                .process(
                    "check",
                    Long.class,
                    Payment.class,
                    (it, _, out) -> out.emit(it),
                    (_, _, _) -> {});
      }
      payments
          .keyBy(Payment::account)
          .window(Windows.tumbling(Duration.ofSeconds(1)))
          .lateTo("large")
          .aggregate(
              "count",
              String.class,
              Aggregate.count(),
              (key, window, n) -> key + window.start() + "=" + n)
          .writeTo("running");
    }
  }

  @BeforeAll
  static void record() throws Exception {
    run =
        new Recording(dir, 1)
            .holdingTheClock()
            .use(Counts.class, Map.of("in", dir.resolve("in") + "?follow=true&idle=4s"));
    Files.delete(dir.resolve("in/2.jsonl"));
    pay(0, 0, 5);
    pay(1, 0, 4);
    run.start(2, Set.of("in", "count")).awaitLines(11).awaitIdle("count").commit();
    pay(0, 10, 29);
    run.awaitLines(31).commit();
    pay(1, 10, 29);
    run.awaitLines(51).awaitIdle("in").awaitIdle("count").commit().stop();
  }

  private static void pay(int partition, long fromSecond, long toSecond) throws IOException {
    Files.write(
        dir.resolve("in/" + partition + ".jsonl"),
        payments(partition, fromSecond, toSecond),
        APPEND);
  }

  private static List<String> payments(int partition, long fromSecond, long toSecond)
      throws IOException {
    List<String> lines = new ArrayList<>();
    for (long second = fromSecond; second <= toSecond; second++) {
      lines.add(
          Json.MAPPER.writeValueAsString(
              new Payment(second, "k" + partition, "", second * 1000, 1)));
    }
    return lines;
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lag", "step"})
  void aDeletedFileLeavesItsWatermark(String fix, @TempDir Path own) throws Exception {
    Map<String, String> input = Map.of("in", own.resolve("in") + "?follow=true&idle=never");
    try (var other = new Recording(own, 1).use(Counts.class, input)) {
      Files.write(own.resolve("in/0.jsonl"), payments(0, 0, 9));
      other.start(1, Set.of("in", "count")).commitAfter(20);
      Files.delete(own.resolve("in/0.jsonl"));
      do {
        other.commitAfter(0);
      } while (other.history.snapshots().getFirst().positions().size() > 2);
      Files.delete(own.resolve("in/1.jsonl"));
      Files.delete(own.resolve("in/2.jsonl"));
      while (new Published(other).lines("running").size() < 8) {
        other.commitAfter(0);
      }
      other.stop();

      attempt(other, fix, own.resolve("corrections"));

      assertThat(own.resolve("corrections")).content().isEmpty();
    }
  }

  private static Trial attempt(Recording recorded, String fix, Path corrections) throws Exception {
    return attempt(recorded, fix, 1, corrections);
  }

  private static Trial attempt(Recording recorded, String fix, long from, Path corrections)
      throws Exception {
    return Trial.run(
        recorded.store,
        Recording.NAME,
        new Trial.Subject(null, new Answers().set(Map.of("fix", fix))),
        EpochRange.fromEpoch(from),
        corrections,
        Progress.NONE);
  }

  /** Production's filter left only watermarks, which need not wait for the idle tasks' grace. */
  @Test
  void recordsThatWakeAnIdleInputOnlyInTheFixArePaced(@TempDir Path own) throws Exception {
    Path file = Files.createDirectory(own.resolve("file")).resolve("a.jsonl");
    Files.write(file, payments(0, 0, 0));
    try (var other =
        new Recording(own, 1).holdingTheClock().set(Map.of("a", "quiet 500", "least", "2"))) {
      other.use(Stages.class, Map.of("file", file.getParent() + "?follow=true&idle=50ms"));
      other.start(3, Set.of("in", "file", "a")).awaitEvents(1).awaitIdle("a").commit();
      Files.write(file, payments(0, 1, 20), APPEND);
      other.commitAfter(20).stop();
      var fix = new Trial.Subject(null, new Answers().set(Map.of("least", "0")));
      Path corrections = own.resolve("corrections");
      Trial.run(
          other.store, Recording.NAME, fix, EpochRange.fromEpoch(1), corrections, Progress.NONE);

      // Each payment's timer fires before the next payment, and so counts just one.
      assertThat(new Published(other).corrected(corrections).records("running", Payment.class))
          .filteredOn(it -> it.branch().equals("a"))
          .hasSize(20)
          .allMatch(it -> it.amount() == 1);
    }
  }

  /** The first partition's records wait, until the second wakes in what is already its epoch 4. */
  @Test
  void aPartitionThatWakesBehindItsBarrierStillHoldsTheWatermark(@TempDir Path own)
      throws Exception {
    try (var other = new Recording(own, 1).holdingTheClock().set(Map.of("fix", "timed step"))) {
      other.use(Counts.class, Map.of("in", own.resolve("in") + "?follow=true&idle=2s"));
      Files.delete(own.resolve("in/2.jsonl"));
      Files.write(own.resolve("in/0.jsonl"), payments(0, 0, 0));
      Files.write(own.resolve("in/1.jsonl"), payments(1, 0, 0));
      other.start(2, Set.of("in", "check", "count")).awaitLines(2).awaitIdle("count").commit();
      other.commitAfter(0);
      Files.write(own.resolve("in/0.jsonl"), payments(0, 10, 29), APPEND);
      other.awaitLines(22).inject().pause();
      Files.write(own.resolve("in/1.jsonl"), payments(1, 10, 29), APPEND);
      other.commitInjected().awaitLines(42).awaitIdle("count").commitAfter(0).stop();

      var same = new Trial.Subject(null, new Answers().set(Map.of("unused", "1")));
      for (long from = 1; from <= 4; from++) {
        assertThat(
                Trial.run(
                        other.store,
                        Recording.NAME,
                        same,
                        EpochRange.fromEpoch(from),
                        null,
                        Progress.NONE)
                    .toString())
            .startsWith("identical");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "lag", "step"})
  void aTrialThatBeginsWithinAGraceKeepsIt(String fix, @TempDir Path own) throws Exception {
    attempt(run, fix, 3, own.resolve("corrections"));
    assertThat(own.resolve("corrections")).content().isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"lag", "step", "timed step"})
  void noRecordIsMadeLate(String fix, @TempDir Path own) throws Exception {
    Path corrections = own.resolve("corrections");
    Trial trial = attempt(run, fix, corrections);

    assertThat(trial.toString()).contains("3 epochs");
    assertThat(corrections).content().isEmpty();
  }
}
