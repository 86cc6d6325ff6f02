package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Files;
import java.nio.file.Path;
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
  void linesOfTextDoNotTellWhatABinaryFormatWouldHaveRead() throws Exception {
    try (var run = record("json")) {
      assertThatThrownBy(() -> attempt(run, "avro", 1))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("cut into records");
    }
  }
}
