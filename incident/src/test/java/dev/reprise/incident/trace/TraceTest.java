package dev.reprise.incident.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.show.Breakpoint;
import dev.reprise.incident.show.Listing;
import dev.reprise.incident.trial.ChangeTally;
import dev.reprise.incident.trial.EventChange;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Fixes;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An account is wrongly charged in epoch 1, which first shows in a branch's total in epoch 11. */
@Tag("slow")
class TraceTest {
  private static final String ALICE = "alice-7";

  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static Finder.Match wrong;
  private static Path chain;
  private static Path wide;
  private static Path waived;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL);
    run.feed(List.of(new Bank.Payment(1, ALICE, "north", 1, Fixes.FEE))).commit();
    for (int epoch = 2; epoch <= 10; epoch++) {
      run.feed(List.of(new Bank.Payment(epoch, "bob", "north", epoch, 10))).commit();
    }
    run.feed(List.of(new Bank.Payment(11, ALICE, "south", 11, 5))).commit();
    for (int id = 12; id < 15; id++) {
      run.feed(List.of(new Bank.Payment(id, "carol", "south", 1000, 1)));
    }
    run.commit().stop();
    wrong = run.find("{\"id\":11,\"branch\"").getLast();
    chain = run.fetch(chainOf(wrong.id()));
    wide = run.fetch(new Selection.Chain(wrong.id(), null, Selection.Chain.Width.ALL));
    waived = Recording.jar(dir, Fixes.Waived.class);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Selection chainOf(String id) {
    return new Selection.Chain(id, null, Selection.Chain.Width.CHEAP);
  }

  private static Lineage trace(String id) throws Exception {
    return Lineage.of(run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.LINE)));
  }

  private static List<Finder.Match> find(Map<String, String> fields, String key, boolean inputs)
      throws CannotVerify {
    List<Finder.Match> matches = new ArrayList<>();
    Finder.find(
        run.store,
        Recording.NAME,
        new Finder.Query("", fields, key, inputs, null, Span.ALL, 100),
        matches::add);
    return matches;
  }

  @Test
  void goesBackToTheSourceAndNamesTheEventThatWroteTheState() throws Exception {
    Lineage lineage = trace(wrong.id());

    assertThat(lineage.causes())
        .extracting(it -> it.event().operator())
        .containsExactly("branches", "ledger", "in");
    assertThat(lineage.causes().getFirst().event().outputs().getFirst().json())
        .isEqualTo(wrong.line());
    assertThat(lineage.causes().getLast().event().input()).contains("\"id\":11,");
    Lineage.Write write = lineage.causes().get(1).stateFrom().getFirst();
    assertThat(write.event().epoch()).isEqualTo(1);
    assertThat(write.fields()).contains("total none -> 777");
    assertThat(lineage.notes()).isEmpty();
  }

  @Test
  void followsATimerToTheEventThatSetIt() throws Exception {
    Lineage lineage = trace(run.find("\"bob\",\"branch\":\"head office\"").getFirst().id());

    assertThat(lineage.causes())
        .extracting(it -> it.event().kind())
        .containsExactly("timer", "record", "line");
    assertThat(lineage.causes())
        .extracting(it -> it.event().epoch())
        .containsExactly(12L, 10L, 10L);
    assertThat(lineage.toString()).contains("That timer was set by");
  }

  @Test
  void findsInputsAndKeysAndFollowsAnInputOnwards() throws Exception {
    assertThat(find(Map.of("id", "11", "entry", "closing"), null, false))
        .singleElement()
        .extracting(Finder.Match::output)
        .isEqualTo("posted");
    assertThat(find(Map.of("id", "1"), null, false))
        .allMatch(it -> it.line().startsWith("{\"id\":1,"))
        .hasSize(5);
    assertThat(find(Map.of(), ALICE, false))
        .extracting(Finder.Match::epoch)
        .containsExactly(12L, 11L, 1L);
    List<Finder.Match> lines = find(Map.of("account", ALICE), null, true);
    assertThat(lines)
        .extracting(Finder.Match::output)
        .containsExactly("ledger,turnover", "large,ledger,turnover");

    assertThat(trace(lines.getFirst().id()).consequences())
        .extracting(NarratedEvent::operator)
        .containsExactlyInAnyOrder("ledger", "branches", "branches", "turnover");
  }

  @Test
  void aFixUpstreamAndTenEpochsBackShowsInTheChainAndNotInTheOutputsOwnBundle() throws Exception {
    assertThat(Replay.run(run.fetch(new Selection.Output(wrong.id())), waived, null).exitCode())
        .isZero();
    assertThat(Replay.run(chain, null, null).exitCode()).isZero();

    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(chain, waived, printed);
    assertThat(verdict.divergence().epoch()).isEqualTo(1);
    assertThat(verdict.divergence().fields())
        .containsExactly(new Divergence.Field("state.total", "777", "0"));
    assertThat(wrong.line()).endsWith("\"total\":1559}");
    assertThat(printed.toString(UTF_8)).contains("\"amount\":777").doesNotContain("total");
    assertThat(Recording.linesOfOwnEvents(chain, waived, new Answers()))
        .endsWith("{\"id\":11,\"branch\":\"south\",\"total\":5}\n");

    List<EventChange> changes = new ArrayList<>();
    ChangeTally tally = EventChanges.list(wide, waived, new Answers(), changes::add, Progress.NONE);
    assertThat(changes)
        .extracting(EventChange::operator)
        .containsExactly("ledger", "ledger", "branches", "branches");
    assertThat(EventChanges.list(chain, waived, new Answers(), _ -> {}, Progress.NONE).line())
        .isEqualTo(ChangeTally.Line.UNVERIFIED);
    assertThat(tally.focus().toString())
        .contains(
            "changed input: total 782 -> 5",
            "changed to running: total 1559 -> 5",
            "changed state: state 1559 -> 5");
  }

  @Test
  void theKeptTestHasOnlyTheCauseAndItsPath() throws Exception {
    Keeper.Kept kept = Keeper.keep(wide, waived, project, "fee");

    Path bundle = Path.of(kept.files().get(1));
    assertThat(kept.scope()).isEqualTo("4 events of ledger, branches in bank, epochs 1..11");
    assertThat(Transcript.of(bundle, Fixes.Waived::new, kept.causes()).lines(false))
        .isEqualTo(Files.readAllLines(Path.of(kept.files().get(2))));
    Transcript before = Transcript.of(bundle, Bank::new);
    assertThat(before.verdict().exitCode()).isZero();
    assertThat(before.outputs().getLast().json()).isEqualTo(wrong.line());
  }

  @Test
  void pseudonymsAreConsistentAndLeaveNoTrace() throws Exception {
    Keeper.Kept kept =
        Keeper.keep(
            wide,
            waived,
            project,
            new Keeper.Options("fee", List.of("account", "branch"), null),
            Progress.NONE);

    Path bundle = Path.of(kept.files().get(1));
    List<JsonNode> shown = new ArrayList<>();
    Listing.show(bundle, null, shown::add);
    String approved = Files.readString(Path.of(kept.files().get(2)));
    assertThat(shown + approved + Files.readString(Path.of(kept.files().getFirst())))
        .doesNotContain(ALICE, "south", "north");
    assertThat(shown.stream().flatMap(it -> Trees.fields(it, "account").stream()).distinct())
        .singleElement()
        .asString()
        .matches("\"[a-z]{5}-\\d\"");
    assertThat(approved).contains("\"total\":5}}\n");
    assertThat(kept.toString()).contains("The values of account, branch are pseudonyms.");
    assertThat(Transcript.of(bundle, Bank::new).verdict().exitCode()).isZero();
    assertThat(Transcript.of(bundle, Bank::new).outputs().getLast().json()).endsWith("1559}");
  }

  @Test
  void pseudonymsThatHideTheBugOrNameNothingAreRefused() throws Exception {
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() ->
            Keeper.keep(
                chain,
                Recording.jar(dir, Fixes.ByName.class),
                project,
                new Keeper.Options(null, List.of("account"), null),
                Progress.NONE))
        .withMessageContaining("depends on those values");
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            Keeper.keep(
                chain,
                waived,
                project,
                new Keeper.Options(null, List.of("acount"), null),
                Progress.NONE))
        .withMessageContaining("acount");
    assertThat(project).isEmptyDirectory();
  }

  @Test
  void aChainReplaysAfterItsRecordsGainAField() throws Exception {
    assertThat(Transcript.of(chain, Fixes.Widened::new).outputs().getLast().json())
        .endsWith("\"total\":1561}");
  }

  @Test
  void aChainSaysWhereItStops() throws Exception {
    Path shallow = run.fetch(new Selection.Chain(wrong.id(), 3, Selection.Chain.Width.LINE));

    assertThat(Lineage.of(shallow).notes())
        .singleElement()
        .asString()
        .contains("after epoch 7", "--epochs");
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> Keeper.keep(shallow, waived, project, null))
        .withMessageContaining("--epochs");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> run.fetch(chainOf("ledger.0.a1.e1.n99")))
        .withMessageContaining("has no event");
  }

  @Test
  void showNeedsNoWorkingCode() throws Exception {
    Path broken = project.resolve("broken.bundle");
    try (Bundle bundle = Bundle.open(chain)) {
      bundle.copyTo(broken, "not a jar".getBytes(UTF_8));
    }
    List<JsonNode> shown = new ArrayList<>();
    Listing.show(broken, ALICE, shown::add);

    assertThat(
            shown.stream()
                .filter(it -> it.has("event"))
                .map(it -> it.at("/input/amount").intValue()))
        .containsExactly(777, 5);
  }

  @Test
  void aBreakpointPausesJustBeforeItsEvent() throws Exception {
    List<String> paused = new ArrayList<>();
    Breakpoint.run(chain, null, new Answers(), "", paused::add);
    assertThat(paused).containsExactly(trace(wrong.id()).causes().getFirst().event().id());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Breakpoint.run(chain, null, new Answers(), "999", paused::add));
  }
}
