package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Hoard;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.state.Cell;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoardTest {
  @TempDir Path dir;

  private static String printed(Path bundle) {
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(bundle, null, printed);
    assertThat(verdict.exitCode()).as("%s", verdict).isZero();
    return printed.toString(UTF_8);
  }

  @Test
  void listsAndWindowsThatAreKeptInPartsAreSlicedShrunkAndAudited() throws Exception {
    try (var run = new Recording(dir, 1, Hoard.class).start(1, Recording.ALL)) {
      run.feed(4000, 5).commit().feed(4000, 5).commit().stop();
      for (String operator : List.of("branches", "turnover")) {
        String output = run.output(2, operator, 0);
        assertThat(printed(run.fetch(new Selection.Task(operator, 2, 2, 0)))).isEqualTo(output);
        List<String> busy = output.lines().filter(line -> line.contains("busy")).toList();
        Path key = run.fetch(new Selection.Key(operator, 2, 2, "busy"));
        List<JsonNode> shown = new ArrayList<>();
        Listing.show(key, null, shown::add);
        assertThat(shown.toString()).doesNotContain("entries_of_type");
        assertThat(printed(key).lines()).isEqualTo(busy);

        Path shrunk = run.fetch(new Selection.Output(run.find(busy.getLast()).getFirst().id()));
        assertThat(printed(shrunk)).contains(busy.getLast());
        List<Cell> cells = new ArrayList<>();
        try (Bundle bundle = Bundle.open(shrunk)) {
          bundle.forEachCell(cells::add);
          assertThat(bundle.contents().scope()).contains(" events of key");
        }
        assertThat(cells.getFirst().parts()).as(operator).isNotEmpty();
      }
      assertThat(Auditor.audit(run.store, Recording.NAME, _ -> {}).exitCode()).isZero();
    }
  }

  @Test
  void aKeptTestSeesAChangeToStateAloneDeepInALongList() throws Exception {
    try (var run = new Recording(dir, 3, Hoard.class).start(1, Recording.ALL)) {
      run.feed(2000, 5).commit().feed(200, 5).commit().stop();
      Path key = run.fetch(new Selection.Key("branches", 2, 2, "busy"));
      Transcript before = Transcript.of(key, Hoard::new);
      Transcript after = Transcript.of(key, Hoard.Evened::new);
      assertThat(after.outputs()).isNotEmpty().isEqualTo(before.outputs());
      assertThat(after.lines(true)).isNotEqualTo(before.lines(true));

      Path project = Files.createDirectory(dir.resolve("project"));
      Keeper.Kept kept = Keeper.keep(key, Recording.jar(dir, Hoard.Evened.class), project, null);
      Path small = Path.of(kept.files().get(1));
      assertThat(Files.readAllLines(Path.of(kept.files().get(2))))
          .isEqualTo(Transcript.of(small, Hoard.Evened::new, kept.causes()).lines(true))
          .isNotEqualTo(Transcript.of(small, Hoard::new, kept.causes()).lines(true));
    }
  }

  @Test
  void aTimerThatThrowsReplaysToItsException() throws Exception {
    try (var run = new Recording(dir, 2, Hoard.class).start(1, Recording.ALL)) {
      run.feed(List.of(new Bank.Payment(0, "x", "b", 0, Bank.POISON))).feed(300, 5).awaitCrash();
      assertThat(Replay.run(run.fetch(new Selection.Crash()), null, null).toString())
          .startsWith("identical")
          .contains("the timer of x");
    }
  }
}
