package dev.reprise.incident;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain without --wide gives what a real run of a fix would, or says that it can't. */
class NarrowChainTest {
  @TempDir Path dir;

  /** Counts by a key whose text no line has, and perhaps then counts all of those results. */
  public static class Counts extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var none = pipeline.read("in", Payment.class).untimed();
      List.of("large", "posted", "turnover").forEach(none::writeTo);
      long least = Long.parseLong(pipeline.parameter("least", "10"));
      long keys = Long.parseLong(pipeline.parameter("keys", "2"));
      var numbers = pipeline.read("file", Long.class).untimed().filter(it -> it >= least);
      long shown = Long.parseLong(pipeline.parameter("shown", "100"));
      Flow<Long> counts = count(numbers.keyBy(it -> "key " + it % keys), "count", shown);
      (pipeline.parameter("twice").equals("true")
              ? count(counts.keyBy(_ -> "all"), "again", Long.MAX_VALUE)
              : counts)
          .map(Running.class, it -> new Running(0, "", it))
          .writeTo("running");
    }

    /** Sends nothing for a number above {@code shown}. */
    private static Flow<Long> count(KeyedFlow<String, Long> flow, String name, long shown) {
      return flow.process(
          name,
          Long.class,
          Long.class,
          (number, n, out) -> {
            long count = n.set(n.orElse(0L) + 1);
            if (number <= shown) {
              out.emit(count);
            }
          });
    }
  }

  @Test
  void itHasTheDroppedLinesOfAKeyThatTheCodeMakes() throws Exception {
    try (Recording run = record(false, LongStream.of(2, 3, 4, 11, 10, 12))) {
      assertThat(replay(run, Selection.Chain.Width.CHEAP, "least", "0"))
          .contains("diverged", "the replay gave an extra output", "cannot verify the lines");
      assertThat(replay(run, Selection.Chain.Width.ALL, "least", "0")).endsWith("\"total\":4}");
    }
  }

  @Test
  void onlyAWideOneJudgesAnotherKeyFunction() throws Exception {
    try (Recording run = record(false, LongStream.of(15, 10, 12))) {
      assertThat(replay(run, Selection.Chain.Width.CHEAP, "keys", "3"))
          .contains(
              "key: production \"key 0\", replay \"key 1\"",
              "lacks the events of file that sent its keys nothing",
              "cannot verify the lines",
              "--wide");
      assertThat(replay(run, Selection.Chain.Width.ALL, "keys", "3")).endsWith("\"total\":2}");
    }
  }

  @Test
  void oneThatStartsFromStateJudgesNoOtherKeyFunction() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("file"));
    Files.writeString(folder.resolve("a.jsonl"), "10\n");
    try (Recording run =
        new Recording(dir, 1)
            .set(Map.of("twice", "false"))
            .use(Counts.class, Map.of("file", folder + "?follow=true"))
            .start(1, Set.of("in", "file", "count"))
            .commitAfter(2)) {
      Files.writeString(folder.resolve("a.jsonl"), "16\n", StandardOpenOption.APPEND);
      Path chain = chain(run.commitAfter(2).stop(), 0, Selection.Chain.Width.CHEAP);
      assertThat(Replay.run(chain, null, new Answers().set(Map.of("keys", "3")), null).toString())
          .startsWith("cannot verify")
          .contains("another key", "--wide");
    }
  }

  @Test
  void onlyAWideOneJudgesRecordsThatComeBackThroughAnotherKey() throws Exception {
    try (Recording run = record(true, LongStream.of(3, 10, 12))) {
      assertThat(replay(run, Selection.Chain.Width.CHEAP, "least", "0"))
          .contains("cannot verify", "could come back");
      assertThat(replay(run, Selection.Chain.Width.ALL, "least", "0")).endsWith("\"total\":3}");
    }
  }

  /** The sample of the dropped lines has twos, and not the four. */
  @Test
  void withTooManyDroppedLinesItJudgesNoCodeThatMayLetThemThrough() throws Exception {
    var lines =
        LongStream.concat(LongStream.generate(() -> 2).limit(50_000), LongStream.of(4, 10, 12));
    try (Recording run = record(false, lines)) {
      for (String least : List.of("0", "3")) {
        assertThat(replay(run, Selection.Chain.Width.CHEAP, "least", least))
            .contains("cannot verify", "--wide");
      }
      assertThat(replay(run, Selection.Chain.Width.ALL, "least", "3")).endsWith("\"total\":3}");
    }
  }

  @Test
  void itHasTheKeysThatSentNothing() throws Exception {
    try (Recording run = record(true, LongStream.of(101, 10, 12))) {
      assertThat(replay(run, Selection.Chain.Width.CHEAP, "shown", "200")).endsWith("\"total\":3}");
    }
  }

  /** The chain has the even key, so it shows that a fix lets 150 through, but not 101. */
  @Test
  void withTooManyEventsItJudgesNoCodeThatMayMakeOtherKeysSend() throws Exception {
    var lines =
        LongStream.concat(
            LongStream.generate(() -> 999).limit(10_000), LongStream.of(101, 150, 10, 12));
    try (Recording run = record(true, lines)) {
      for (String shown : List.of("120", "200")) {
        assertThat(replay(run, Selection.Chain.Width.CHEAP, "shown", shown))
            .contains(
                "lacks the events of count and file that sent its keys nothing",
                "cannot verify the lines",
                "--wide");
      }
      try (Bundle chain = Bundle.open(chain(run, null, Selection.Chain.Width.CHEAP))) {
        assertThat(requireNonNull(chain.contents().chain()).limits())
            .anyMatch(it -> it.contains("other keys of count"));
      }
      assertThat(replay(run, Selection.Chain.Width.ALL, "shown", "200")).endsWith("\"total\":4}");
    }
  }

  /**
   * Release 0.4.0 recorded an operator that gives each order a random ticket, in time order. Orders
   * 2 and 3 have one key and time, and only order 2 has an amount below 1.
   */
  @Test
  void itRefusesToGiveADroppedRecordsRandomValuesToAnother() {
    Path chain = Path.of("src/test/resources/tickets/0.4.0.bundle");
    assertThat(Replay.run(chain, null, new Answers().set(Map.of("least", "-1")), null).toString())
        .contains("every event matched")
        .doesNotContain("random values");
    assertThat(Replay.run(chain, null, new Answers().set(Map.of("least", "1")), null).toString())
        .contains("cannot verify", "shared its random values");
    assertThat(Replay.run(chain, null, new Answers().set(Map.of("least", "9")), null).verdict())
        .isEqualTo(Verdict.Outcome.DIVERGED);
  }

  /** Its two nodes had each kept in a constant the zone that a lookup's client set there. */
  @Test
  void eachPartHasItsOwnNodesConstants() {
    Path chain = Path.of("src/test/resources/zones/0.4.0.bundle");
    assertThat(Replay.run(chain, null, null).toString()).startsWith("identical");
  }

  private Recording record(boolean twice, LongStream lines) throws Exception {
    Path folder = Files.createDirectory(dir.resolve("file"));
    Files.write(folder.resolve("a.jsonl"), lines.mapToObj(Long::toString).toList());
    return new Recording(dir, 1)
        .set(Map.of("twice", String.valueOf(twice)))
        .use(Counts.class, Map.of("file", folder.toString()))
        .start(1, twice ? Set.of("in", "file", "count", "again") : Set.of("in", "file", "count"))
        .commitToTheEnd()
        .stop();
  }

  private static Path chain(Recording run, @Nullable Integer epochs, Selection.Chain.Width width)
      throws Exception {
    return run.fetch(new Selection.Chain(run.find("\"total\":2").getLast().id(), epochs, width));
  }

  /** The last line of a fix, on the chain of production's second count, or else the verdict. */
  private static String replay(
      Recording run, Selection.Chain.Width width, String name, String value) throws Exception {
    Path chain = chain(run, null, width);
    assertThat(Replay.run(chain, null, null).exitCode()).isZero();
    var fix = new Answers().set(Map.of(name, value));
    Verdict verdict = Replay.run(chain, null, fix, null);
    return verdict.verdict() == Verdict.Outcome.DIVERGED
            && EventChanges.list(chain, null, fix, _ -> {}, Progress.NONE).unverified().isEmpty()
        ? Recording.linesOfOwnEvents(chain, null, fix).lines().toList().getLast()
        : verdict.toString();
  }
}
