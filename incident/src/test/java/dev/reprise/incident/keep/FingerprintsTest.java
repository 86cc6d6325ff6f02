package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever has a row's hash can check guesses at its values, so a kept test must not have it. */
class FingerprintsTest {
  /** Keeps hashes as a script's folder of changes does. Its bug needs two that are equal. */
  public static final class Changes extends Bank {
    public record Change(String email, long reprise_row) {}

    public record Start(long reprise_row) {}

    @Override
    public void define(Pipeline pipeline) {
      String fix = pipeline.parameter("fix", "");
      StateField<ListState<Start>> starts = StateField.list("starts", Start.class);
      var changes = pipeline.read("in", Change.class).untimed();
      List.of("large", "running", "turnover").forEach(changes.filter(_ -> false)::writeTo);
      changes
          .keyBy(_ -> "all")
          .keeping(starts)
          .process(
              "ledger",
              Change.class,
              String.class,
              (it, state, out) -> {
                var start = new Start(state.set(it).reprise_row());
                out.emit(start.equals(state.get(starts).first()) ? "again" + fix : "new");
                state.get(starts).add(start);
              })
          .writeTo("posted");
    }
  }

  @Test
  void eachGetsAStandInWhereverItIs(@TempDir Path dir, @TempDir Path project) throws Exception {
    List<String> hashes = List.of("-7316554120987345671", "8812345098712346613", "41234987123498");
    String line = "{\"email\":\"erin@example.com\",\"reprise_row\":%s}";
    Path fetched;
    try (var run = new Recording(dir, 1, Changes.class).start(1, Set.of("in", "ledger"))) {
      for (String hash : hashes) {
        run.feedLine(line.formatted(hash));
      }
      run.awaitLines(3).commitAfter(1);
      run.feedLine(line.formatted(hashes.getFirst()));
      run.awaitLines(4).commitAfter(2).stop();
      fetched = run.fetch(new Selection.Key("ledger", 2, 2, "all"));
    }
    var options = new Keeper.Options(null, List.of("email"), null, Map.of("fix", "!"));
    Keeper.Kept kept = Keeper.keep(fetched, null, project, options, Progress.NONE);

    assertThat(shown(fetched)).contains(hashes);
    assertThat(shown(Path.of(kept.files().get(1)))).contains("starts").doesNotContain(hashes);
    assertThat(kept.toString()).doesNotContain(hashes);
  }

  private static String shown(Path bundle) throws Exception {
    var text = new StringBuilder();
    Listing.show(bundle, null, text::append);
    return text.toString();
  }
}
