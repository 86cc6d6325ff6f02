package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.incident.fetch.SeededChains;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import dev.reprise.replay.verify.Replay;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Other code is judged on the events that a narrow chain lacks too, or the replay says it can't be.
 */
class OmittedEventsTest {
  private static final long NEVER = -1;

  /**
   * Passes numbers through two operators, and counts them by their last digit. At each stage, a
   * parameter names a number that also sends a zero.
   */
  public static class Digits extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var none = pipeline.read("in", Payment.class).untimed();
      List.of("large", "posted", "turnover").forEach(none::writeTo);
      long inFile = Long.parseLong(pipeline.parameter("file", "" + NEVER));
      Flow<Long> numbers =
          pipeline
              .read("file", Long.class)
              .untimed()
              .flatMap(Long.class, (it, out) -> sent(it, inFile).forEach(out::emit));
      for (String name : List.of("first", "second")) {
        long extra = Long.parseLong(pipeline.parameter(name, "" + NEVER));
        numbers =
            numbers
                .keyBy(it -> "" + it)
                .process(
                    name,
                    Long.class,
                    Long.class,
                    (it, _, out) -> sent(it, extra).forEach(out::emit));
      }
      long step = Long.parseLong(pipeline.parameter("step", "1"));
      numbers
          .keyBy(it -> "" + it % 10)
          .process(
              "count",
              Long.class,
              Running.class,
              (it, n, out) ->
                  out.emit(new Running(0, "digit " + it % 10, n.set(n.orElse(0L) + step))))
          .writeTo("running");
    }

    private static List<Long> sent(long number, long extra) {
      return number == extra ? List.of(number, 0L) : List.of(number);
    }
  }

  @TempDir Path dir;
  private Recording run;
  private Path chain;

  /** The chain is that of the second number that ends in a zero. */
  @BeforeEach
  void record() throws Exception {
    run = record(dir.resolve("run"));
    String line = run.find("\"digit 0\",\"total\":2").getLast().id();
    chain =
        Files.copy(
            run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP)),
            dir.resolve("narrow"));
  }

  private static Recording record(Path home) throws Exception {
    Path folder = Files.createDirectories(home.resolve("file"));
    Files.write(folder.resolve("a.jsonl"), List.of("7", "10", "13", "20", "27"));
    return new Recording(home, 1)
        .use(Digits.class, Map.of("file", folder.toString()))
        .start(2, Set.of("in", "file", "first", "second", "count"))
        .commitToTheEnd()
        .stop();
  }

  @AfterEach
  void close() throws Exception {
    run.close();
  }

  @Tag("slow")
  @ParameterizedTest
  @ValueSource(strings = {"file", "first", "second"})
  void aRecordFromAnEventOutsideTheChainIsCounted(String stage) throws Exception {
    for (long extra : List.of(7L, 13L, 27L, 99L)) {
      for (long step = 1; step <= 2; step++) {
        var fix = Map.of(stage, "" + extra, "step", "" + step);
        var printed = new ByteArrayOutputStream();
        Replay.Judged judged =
            Recording.judge(chain, new Answers().set(fix), printed, run.wideChains());
        boolean occurs = extra != 99;
        assertThat(judged.verdict().toString())
            .as("%s", fix)
            .startsWith(occurs || step > 1 ? "diverged" : "cannot verify")
            .doesNotContain("The chain lacks");
        assertThat(judged.verdict().toString().contains("a wide chain")).isEqualTo(occurs);
        assertThat(
                printed
                    .toString(StandardCharsets.UTF_8)
                    .lines()
                    .filter(it -> it.contains("digit 0"))
                    .toList()
                    .getLast())
            .endsWith("\"total\":" + step * (occurs ? 3 : 2) + "}");
      }
    }
  }

  @Test
  void withoutTheStoreOtherCodeIsNeverIdentical() {
    assertThat(Replay.run(chain, null, new Answers().set(Map.of("second", "7")), null).toString())
        .startsWith("cannot verify")
        .contains("--store", "--wide");
  }

  @Test
  void aFixOfTheLastOperatorAloneNeedsNoStore() {
    var printed = new ByteArrayOutputStream();
    assertThat(Replay.run(chain, null, new Answers().set(Map.of("step", "2")), printed).toString())
        .startsWith("diverged")
        .doesNotContain("The chain lacks", "and input");
    assertThat(printed.toString(StandardCharsets.UTF_8)).contains("\"digit 0\",\"total\":4");
  }

  /** A real run would count three zeros, and the chain alone gives two. */
  @ParameterizedTest
  @ValueSource(strings = {"file", "first", "second"})
  void linesThatTheOtherEventsMayChangeAreNotPrinted(String stage) {
    var printed = new ByteArrayOutputStream();
    var fix = new Answers().set(Map.of("step", "2", stage, "7"));
    String verdict = Replay.run(chain, null, fix, printed).toString();
    assertThat(printed.size()).isZero();
    assertThat(verdict)
        .contains("lines of count were not printed", "file and first and second", "--wide");
    KnownBug.breaks(() -> assertThat(verdict).startsWith("cannot verify"));
  }

  @Test
  void aRebuiltJarNeedsNoStore() throws Exception {
    assertThat(Replay.run(chain, Recording.jar(dir, Digits.class), null).exitCode()).isZero();
  }

  @Test
  void anotherRunOfTheSameNameIsNoWitness() throws Exception {
    try (Recording other = record(dir.resolve("other"))) {
      var unused = new Answers().set(Map.of("second", "99"));
      assertThat(Recording.judge(chain, unused, null, other.wideChains()).verdict().toString())
          .startsWith("cannot verify")
          // Timing decides in which of the other run's epochs the line is.
          .containsAnyOf("another run", "has no output");
    }
  }

  /** Release 0.6.0 fetched such chains, and the wide one that is fetched now has another seed. */
  @Test
  void aChainWithProductionsSeedIsOfTheSameRun() throws Exception {
    String line = run.find("\"digit 0\",\"total\":2").getLast().id();
    Path seeded = dir.resolve("seeded");
    SeededChains.fetch(
        run.store,
        Recording.NAME,
        new Selection.Chain(line, null, Selection.Chain.Width.CHEAP),
        seeded);

    var unused = new Answers().set(Map.of("second", "99"));
    assertThat(Recording.judge(seeded, unused, null, run.wideChains()).verdict().toString())
        .contains("every event matched")
        .doesNotContain("The chain lacks");
  }
}
