package dev.reprise.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fix reads an input's files in another format than production did. */
class OtherFormatTest {
  @TempDir Path dir;

  public static final class Moves extends Bank {
    public record Move(String from, String to) {}

    @Override
    public void define(Pipeline pipeline) {
      Format<? super Move> format =
          switch (pipeline.parameter("format", "json")) {
            case "csv" -> Format.csv();
            case "headerless" -> Format.csv().withoutHeader();
            case "semicolons" -> Format.csv().separatedBy(';');
            case "avro" -> Format.avro();
            default -> Format.json();
          };
      var moves = pipeline.read("in", Move.class, format).deadLettersTo("large").untimed();
      moves.writeTo("posted");
      List.of("running", "turnover").forEach(moves.filter(_ -> false)::writeTo);
    }
  }

  /** The second epoch follows a rescale, and has a row of two lines. */
  private Recording record(String format) throws Exception {
    var run = new Recording(dir, 1).set(Map.of("format", format)).use(Moves.class, Map.of());
    run.start(1, Set.of("in")).feedLine("to,from\nb,a").commitAfter(2);
    run.start(2, Set.of("in")).feedLine("\"d\nd\",c").commitAfter(2).stop();
    return run;
  }

  private Trial attempt(Recording run, String format, long from) throws Exception {
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(null, new Answers().set(Map.of("format", format))),
        EpochRange.fromEpoch(from),
        dir.resolve("corrections"),
        Progress.NONE);
  }

  private List<Moves.Move> corrected(Recording run) throws Exception {
    return new Published(run)
        .corrected(dir.resolve("corrections"))
        .records("posted", Moves.Move.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "headerless"})
  void columnsGoByAHeaderThatProductionTookForARecord(String production) throws Exception {
    try (var run = record(production)) {
      attempt(run, "csv", 1);

      assertThat(corrected(run))
          .containsExactlyInAnyOrder(new Moves.Move("a", "b"), new Moves.Move("c", "d\nd"));
      Files.delete(dir.resolve("corrections"));
      assertThatThrownBy(() -> attempt(run, "csv", 2))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("header");
    }
  }

  @Test
  void productionsHeaderIsARecordToCodeThatExpectsNone() throws Exception {
    try (var run = record("csv")) {
      attempt(run, "headerless", 1);

      assertThat(corrected(run))
          .containsExactlyInAnyOrder(
              new Moves.Move("to", "from"), new Moves.Move("b", "a"), new Moves.Move("d\nd", "c"));
    }
  }

  @Test
  void aRowThatProductionCutInPiecesIsJoinedAcrossEpochs() throws Exception {
    try (var run = start("csv", 1)) {
      run.feedLine("to;from\r\nb;\"x\r\ny").commitAfter(3);
      assertThatThrownBy(() -> attempt(run, "semicolons", 1)).hasMessageContaining("inside a row");
      run.start(2, Set.of("in")).feedLine("z\"\r\nbad\r\nd;c").commitAfter(3).stop();
      attempt(run, "semicolons", 1);
      assertThat(corrected(run))
          .containsExactly(new Moves.Move("x\r\ny\nz", "b"), new Moves.Move("c", "d"));
      assertThat(new Published(run).corrected(dir.resolve("corrections")).lines("large"))
          .singleElement()
          .asString()
          .contains("\"position\":5");
    }
  }

  @Test
  void eachFileThatCameLaterHasItsOwnHeader() throws Exception {
    try (var run = start("headerless", 2)) {
      Files.writeString(dir.resolve("in/a.csv"), "from,to\n");
      Files.writeString(dir.resolve("in/b.csv"), "to,from\n");
      run.commitAfter(2);
      Files.writeString(dir.resolve("in/a.csv"), "x,y\n", StandardOpenOption.APPEND);
      Files.writeString(dir.resolve("in/b.csv"), "y,x\n", StandardOpenOption.APPEND);
      run.commitAfter(2).stop();
      attempt(run, "csv", 1);
      assertThat(corrected(run)).hasSize(2).containsOnly(new Moves.Move("x", "y"));
    }
  }

  @Test
  void aRowThatRepeatedAFalseHeaderIsARecord() throws Exception {
    try (var run = start("csv", 1)) {
      run.feedLine("from,to\nc,d\nfrom,to").commitAfter(3).stop();
      attempt(run, "headerless", 1);
      assertThat(corrected(run)).hasSize(3);
    }
  }

  @Test
  void aHeaderIsKnownFromBeforeTheUpgradeThatIgnoredIt() throws Exception {
    try (var run = start("csv", 1)) {
      run.feedLine("to,from\nb,a").commitAfter(2);
      run.restartWith(Map.of("format", "headerless")).start(1, Set.of("in"));
      run.feedLine("b,a").commitAfter(1).stop();
      attempt(run, "csv", 1);
      assertThat(corrected(run)).hasSize(2).containsOnly(new Moves.Move("a", "b"));
    }
  }

  @Test
  void aReplayReadsANewHeaderOrSaysThatItHasNone() throws Exception {
    try (var run = start("headerless", 1)) {
      run.feedLine("to,from\nb,a").commitAfter(2).feedLine("d,c").commitAfter(1).stop();
      var fix = new Answers().set(Map.of("format", "csv"));
      var printed = new ByteArrayOutputStream();
      assertThat(
              Replay.run(run.fetch(new Selection.Task("in", 1, 2, 0)), null, fix, printed)
                  .toString())
          .startsWith("diverged");
      assertThat(printed.toString(UTF_8).lines())
          .containsExactly("{\"from\":\"a\",\"to\":\"b\"}", "{\"from\":\"c\",\"to\":\"d\"}");
      assertThat(
              Replay.run(run.fetch(new Selection.Task("in", 2, 2, 0)), null, fix, null).toString())
          .startsWith("cannot verify")
          .contains("header");
    }
  }

  @Test
  void aReplayOfSomeLinesGivesTheDeadLettersThatARealRunWould() throws Exception {
    try (var run = start("headerless", 1)) {
      run.feedLine("a,b\r\nc,d\ne,f\r\ng,h").commitAfter(4).stop();
      var fix = new Answers().set(Map.of("format", "json"));
      for (String text : List.of("a,b\\r", "c,d", "e,f\\r", "g,h")) {
        String id = run.find("\"from\":\"" + text.charAt(0)).getFirst().id();
        for (Selection some :
            List.of(
                new Selection.Output(id),
                new Selection.Chain(id, null, Selection.Chain.Width.CHEAP))) {
          var printed = new ByteArrayOutputStream();
          assertThat(Replay.run(run.fetch(some), null, fix, printed).toString())
              .startsWith("diverged");
          assertThat(printed.toString(UTF_8)).contains("\"text\":\"" + text + '"');
        }
      }
    }
  }

  private Recording start(String format, int parallelism) throws Exception {
    return new Recording(dir, 1)
        .set(Map.of("format", format))
        .use(Moves.class, Map.of())
        .start(parallelism, Set.of("in"));
  }

  @Test
  void linesOfTextDoNotTellWhatABinaryFormatWouldHaveRead() throws Exception {
    try (var run = record("json")) {
      assertThatThrownBy(() -> attempt(run, "avro", 1))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("cut into records");
    }
  }
}
