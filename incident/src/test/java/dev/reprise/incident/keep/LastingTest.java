package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Tariffs;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kept tests hold little, and outlive changes of configuration and of names. */
class LastingTest {
  private static final Map<String, String> FIX = Map.of("surcharge", "7");

  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static String line;

  /** Thirty branches get fees, alice pays at each in turn, and then again at the third. */
  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Tariffs.class).start(2, Set.of("in", "fees", "charge"));
    run.feed(
            IntStream.range(0, 30)
                .mapToObj(i -> new Bank.Payment(i, "clerk" + i, "b" + i, i, -1 - i))
                .toList())
        .commit();
    run.feed(List.of(new Bank.Payment(100, "alice", "b2", 100, 55))).commit();
    run.feed(
            IntStream.range(3, 30)
                .mapToObj(i -> new Bank.Payment(200 + i, "alice", "b" + i, 200, i))
                .toList())
        .commit();
    run.feed(List.of(new Bank.Payment(300, "alice", "b2", 300, 1))).commit().stop();
    line = run.find("\"id\":300").getFirst().id();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private Keeper.Kept keep() throws Exception {
    var options = new Keeper.Options(null, List.of(), null, FIX);
    return Keeper.keep(
        run.fetch(new Selection.Output(line)), null, project, options, Progress.NONE);
  }

  @Test
  void aFixOfConfigurationIsReplayedAndKept() throws Exception {
    Path fetched = run.fetch(new Selection.Output(line));
    assertThat(Replay.run(fetched, null, new Answers().set(FIX), null).verdict())
        .isEqualTo(Verdict.Outcome.DIVERGED);
    assertThat(
            Replay.run(fetched, null, new Answers().set(Map.of("surchrge", "7")), null).toString())
        .contains("cannot verify", "'surcharge'");

    Keeper.Kept kept = keep();
    assertThat(Path.of(kept.files().getFirst())).content().contains(".set(\"surcharge\", \"7\")");
    assertThat(Path.of(kept.files().get(2))).content().contains("\"fee\":10");
  }

  @Test
  void onlyTheRowsThatWereReadAreKeptAndNestedFieldsAreNamed() throws Exception {
    Keeper.Kept kept = keep();
    assertThat(kept.productionData().getFirst())
        .contains(
            "payments, last.branch, last.id, firsts", "1 row of the table fees", "cents, setBy")
        .doesNotContain("_next_part");
    List<String> shown = new ArrayList<>();
    Listing.show(Path.of(kept.files().get(1)), null, it -> shown.add(it.toString()));
    assertThat(String.join("\n", shown)).doesNotContain("clerk1", "clerk3");
  }

  @Test
  void aKeptTestOutlivesNewNamesForItsOperators() throws Exception {
    Keeper.Kept kept = keep();
    var renamed = new Answers().set(FIX).givenTo(Tariffs.Renamed::new);
    assertThat(Transcript.of(Path.of(kept.files().get(1)), renamed).lines(false))
        .isEqualTo(Files.readAllLines(Path.of(kept.files().get(2))));

    Path chain = run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP));
    assertThat(Replay.run(chain, Recording.jar(dir, Tariffs.Renamed.class), null).detail())
        .startsWith("this code reads new-in in place of in");
  }

  @Test
  void aTraceNamesTheOldWriteOfTheEntryThatTheLineCameFrom() throws Exception {
    Lineage lineage =
        Lineage.of(run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.LINE)));
    List<Lineage.Write> writes = lineage.causes().getFirst().stateFrom();
    assertThat(writes.getLast().fields()).containsExactly("firsts[\"b2\"] none -> 55");
    assertThat(writes.getLast().event().epoch()).isEqualTo(2);
    assertThat(writes).hasSize(2);
    assertThat(lineage.toString())
        .contains("value.last.id")
        .doesNotContain("_next_part", "_wake", "elements");

    Lineage near = Lineage.of(run.fetch(new Selection.Chain(line, 1, Selection.Chain.Width.LINE)));
    assertThat(near.causes().getFirst().olderState()).containsExactly("firsts[\"b2\"]");
  }
}
