package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.search.StoredState;
import dev.reprise.replay.Selection;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Statements;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verdict.Outcome;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lists, maps and windows that have outgrown their key's value replay like any other state. */
@Tag("slow")
class LargeStateTest {
  @TempDir static Path dir;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Statements.class).start(1, Recording.ALL);
    run.feed(1500, 3).commit().feed(1500, 3).commit();
    run.start(2, Recording.ALL).feed(1500, 3).commit();
    run.feed(List.of(new Bank.Payment(4500, "a1", "b1", 4500, Bank.POISON))).awaitCrash().stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Verdict replay(Selection selection, Class<? extends PipelineDefinition> code)
      throws Exception {
    return Replay.run(run.fetch(selection), code == null ? null : Recording.jar(dir, code), null);
  }

  @Test
  void tasksKeysAndCrashesAreIdenticalOnBothSidesOfARescale() throws Exception {
    assertThat(Auditor.audit(run.store, Recording.NAME, _ -> {}).exitCode()).isZero();
    for (Selection selection :
        List.of(
            new Selection.Task("ledger", 2, 2, 0),
            new Selection.Task("turnover", 3, 3, 1),
            new Selection.Key("ledger", 2, 2, "a1"),
            new Selection.Key("ledger", 3, 3, "a2"),
            new Selection.Key("turnover", 2, 2, "busy"),
            new Selection.Output(run.find("{\"id\":4000,\"branch\"").getFirst().id()),
            new Selection.Crash())) {
      Verdict verdict = replay(selection, null);
      assertThat(verdict.verdict()).as("%s", verdict).isEqualTo(Outcome.IDENTICAL);
    }
  }

  @Test
  void aChangeToOneEntryDivergesAtItsEvent() throws Exception {
    Divergence found =
        replay(new Selection.Task("ledger", 2, 2, 0), Statements.Misfiled.class).divergence();
    assertThat(found.kind()).isEqualTo(Divergence.Kind.STATE);
    assertThat(found.input()).startsWith("{\"id\":2000,");
  }

  @Test
  void aSortedMapIsShownInTheOrderOfItsKeys() throws Exception {
    var row = StoredState.open(run.store, Recording.NAME, 3L, null).get("ledger", "a1").getFirst();
    List<JsonNode> entries = row.state().get("latest").valueStream().toList();

    assertThat(entries)
        .hasSizeGreaterThan(100)
        .allMatch(it ->
            it.get("key").decimalValue().unscaledValue().longValue() == -it.get("value").asLong())
        .isSortedAccordingTo(Comparator.comparing(it -> it.get("key").decimalValue()));
  }

  @Test
  void aDifferenceNamesAMapsEntriesByTheirKeys() {
    String state = "{\"state\":{\"m\":[%s{\"key\":\"b\",\"value\":2}]}}";

    assertThat(
            Divergence.fields(state.formatted("{\"key\":\"a\",\"value\":1},"), state.formatted("")))
        .containsExactly(new Divergence.Field("state.m[\"a\"]", "1", null));
  }

  @Test
  void fixedCodeMayAddAFieldButNotChangeItsElements() throws Exception {
    var key = new Selection.Key("ledger", 2, 2, "a1");
    var added = new ByteArrayOutputStream();
    var original = new ByteArrayOutputStream();
    Replay.run(run.fetch(key), null, original);
    Replay.run(run.fetch(key), Recording.jar(dir, Statements.WithAnotherField.class), added);
    assertThat(added.toByteArray()).isNotEmpty().isEqualTo(original.toByteArray());

    Verdict changed = replay(key, Statements.WithOtherElements.class);
    assertThat(changed.verdict()).isEqualTo(Outcome.CANNOT_VERIFY);
    assertThat(changed.toString()).contains("history");
  }
}
