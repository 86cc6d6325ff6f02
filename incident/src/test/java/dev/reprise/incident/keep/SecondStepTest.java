package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Recounts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The corrected line depends on too many events for a small test to hold them all. */
@Tag("slow")
class SecondStepTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static Path charging;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(1, Recording.ALL);
    run.feed(
            IntStream.range(0, 1100)
                .mapToObj(id -> new Bank.Payment(id, "alice-7", "busy", id, 5))
                .toList())
        .commit()
        .stop();
    charging = Recording.jar(dir, Recounts.Charging.class);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  /** The id of one of the branch's lines in an output. Each payment gives two. */
  private static String line(String output, int index) throws CannotVerify {
    return run.find("\"branch\":\"busy\"").stream()
        .filter(it -> it.output().equals(output))
        .toList()
        .get(index)
        .id();
  }

  /** As {@code reprise replay --code} shows it. */
  private static String corrected(Path fetched, Path fix) throws CannotVerify {
    return EventChanges.list(fetched, fix, new Answers(), _ -> {}, Progress.NONE)
        .focus()
        .items()
        .stream()
        .filter(it -> List.of("posted", "running").contains(it.of()))
        .findFirst()
        .orElseThrow()
        .replay();
  }

  /** Returns what the second step approves. */
  private static String assertSmallAndPassing(Keeper.Kept kept, Path fix) throws Exception {
    assertThat(kept.bytes()).isLessThan(50_000);
    Path approved = Path.of(kept.files().get(4));
    try (PipelineCode code = PipelineCode.load(fix)) {
      assertThat(Transcript.of(Path.of(kept.files().get(3)), code).lines(false))
          .isEqualTo(Files.readAllLines(approved));
    }
    assertThat(Path.of(kept.files().getFirst()))
        .content()
        .containsSubsequence(".withStateAfter(", ".line.bundle", ".line.approved.jsonl");
    return Files.readString(approved);
  }

  @Test
  void itStartsFromAStateOfTheFixsOwnType() throws Exception {
    Path fetched = run.fetch(new Selection.Output(line("posted", 200)));
    Keeper.Kept kept = Keeper.keep(fetched, charging, project, null);

    assertThat(assertSmallAndPassing(kept, charging)).contains(corrected(fetched, charging));
    List<String> shown = new ArrayList<>();
    Listing.show(Path.of(kept.files().get(3)), null, it -> shown.add(it.toString()));
    assertThat(String.join("\n", shown)).contains("\"charges\":100", "from the fix's state");
  }

  @Test
  void itReadsTheRecordThatAFixUpstreamSends() throws Exception {
    Path fetched =
        run.fetch(new Selection.Chain(line("running", 200), null, Selection.Chain.Width.CHEAP));
    Keeper.Kept kept = Keeper.keep(fetched, charging, project, null);

    assertThat(assertSmallAndPassing(kept, charging)).contains(corrected(fetched, charging));
  }

  @Test
  void itGetsTheSamePseudonymsAsTheFirstStep() throws Exception {
    var options = new Keeper.Options(null, List.of("account"), null);
    Path fetched = run.fetch(new Selection.Output(line("posted", 200)));
    Keeper.Kept kept = Keeper.keep(fetched, charging, project, options, Progress.NONE);

    String standIn = kept.scope().split("\"", -1)[1];
    assertThat(assertSmallAndPassing(kept, charging))
        .contains(corrected(fetched, charging).replace("alice-7", standIn));
    List<String> shown = new ArrayList<>();
    Listing.show(Path.of(kept.files().get(3)), null, it -> shown.add(it.toString()));
    shown.add(Files.readString(Path.of(kept.files().get(4))));
    assertThat(shown).noneMatch(it -> it.contains("alice-7"));
  }

  @Test
  void whereTheStateIsNotEnoughAllEventsStayUpToALimit() throws Exception {
    Path fix = Recording.jar(dir, Recounts.Remembering.class);
    Path far =
        run.fetch(new Selection.Chain(line("running", 2100), null, Selection.Chain.Width.CHEAP));
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> Keeper.keep(far, fix, project, null))
        .withMessageContainingAll("2000 events or fewer", "Incident.file");
    assertThat(project).isEmptyDirectory();

    Path near = run.fetch(new Selection.Output(line("running", 99)));
    Keeper.Kept kept = Keeper.keep(near, fix, project, null);
    assertThat(kept.scope()).startsWith("100 events");
    assertThat(kept.files()).hasSize(3);
    assertThat(Path.of(kept.files().get(2))).content().contains(corrected(near, fix));
  }
}
