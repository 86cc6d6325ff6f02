package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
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
      Flow<Long> counts = count(numbers.keyBy(it -> "key " + it % keys), "count");
      (pipeline.parameter("twice").equals("true")
              ? count(counts.keyBy(_ -> "all"), "again")
              : counts)
          .map(Running.class, it -> new Running(0, "", it))
          .writeTo("running");
    }

    private static Flow<Long> count(KeyedFlow<String, Long> flow, String name) {
      return flow.process(
          name, Long.class, Long.class, (_, n, out) -> out.emit(n.set(n.orElse(0L) + 1)));
    }
  }

  @Test
  void itHasTheDroppedLinesOfAKeyThatTheCodeMakes() throws Exception {
    try (Recording run = record(false, LongStream.of(2, 3, 4, 11, 10, 12))) {
      assertThat(replay(run, Selection.Chain.Width.CHEAP, "least", "0")).endsWith("\"total\":4}");
    }
  }

  @Test
  void onlyAWideOneJudgesAnotherKeyFunction() throws Exception {
    try (Recording run = record(false, LongStream.of(15, 10, 12))) {
      assertThat(replay(run, Selection.Chain.Width.CHEAP, "keys", "3"))
          .contains("cannot verify", "another key", "--wide");
      assertThat(replay(run, Selection.Chain.Width.ALL, "keys", "3")).endsWith("\"total\":2}");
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

  /** The last line of a fix, on the chain of production's second count, or else the verdict. */
  private static String replay(
      Recording run, Selection.Chain.Width width, String name, String value) throws Exception {
    Path chain =
        run.fetch(new Selection.Chain(run.find("\"total\":2").getLast().id(), null, width));
    assertThat(Replay.run(chain, null, null).exitCode()).isZero();
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(chain, null, new Answers().set(Map.of(name, value)), printed);
    return verdict.verdict() == Verdict.Outcome.DIVERGED
        ? printed.toString(StandardCharsets.UTF_8).lines().toList().getLast()
        : verdict.toString();
  }
}
