package dev.reprise.incident.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.sample.Awkward;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tools for an incident say "no" only of what is not there, and show what is. */
class AwkwardValuesTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Awkward.class);
    Files.delete(dir.resolve("in/1.jsonl")); // An empty partition would hold the watermark.
    Files.delete(dir.resolve("in/2.jsonl"));
    run.start(2, operators());
    run.feedLine("\uFEFF" + payment(1, "q", "Mill Lane\nLeeds", 1_000, 1000));
    run.feedLine(payment(2, "\"q\"", "\uD83D\uDE00", 1_000, 1_200_000_000));
    run.feedLine(payment(3, "hub", "b", 1_000, 1250));
    run.feedLine(payment(4, "hub", "b", 1_000, 1));
    run.feedLine(payment(5, "q", "b", 900_000, 1)).commit();
    run.feedLine(payment(6, "other", "b", 1_602_000, 1)).commit();
    run.set(Map.of("name", "newest")).use(Awkward.class, Map.of()).start(3, operators("newest"));
    run.feedLine(payment(7, "hub", "b", 1_602_000, 1)).commit().stop();
  }

  private static Set<String> operators(String... more) {
    Set<String> all = new HashSet<>(List.of("in", "tokens", "days", "days-hot", "ordered"));
    all.addAll(more.length == 0 ? List.of("last") : List.of(more));
    return all;
  }

  private static String payment(long id, String account, String text, long ts, int amount) {
    return new String(Json.bytes(new Bank.Payment(id, account, text, ts, amount)), UTF_8);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static List<String> find(
      String text, Map<String, String> fields, String key, boolean inputs, String operator)
      throws CannotVerify {
    List<String> outputs = new ArrayList<>();
    Finder.find(
        run.store,
        Recording.NAME,
        new Finder.Query(text, fields, key, inputs, operator, Span.ALL, 100),
        it -> outputs.add(it.output()));
    return outputs;
  }

  private static List<String> state(long epoch, String operator, String key) throws Exception {
    return StoredState.open(run.store, Recording.NAME, epoch, null).get(operator, key).stream()
        .map(Object::toString)
        .toList();
  }

  private static KeyHistory history(String operator, String key) throws CannotVerify {
    return KeyHistory.read(
        run.store,
        Recording.NAME,
        new KeyHistory.Query(operator, key, Span.ALL, 99),
        Progress.NONE);
  }

  @Test
  void aRowWithALineFeedAndALineWithAByteOrderMarkAreFound() throws Exception {
    assertThat(find("HG1GB", Map.of(), null, false, null))
        .containsExactlyInAnyOrder("large", "running");
    assertThat(find("", Map.of("id", "1"), null, true, null)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10", "1e1", "12.50", "12000000", "12000000.0", "0.010"})
  void aNumberIsFoundHoweverItIsSpelt(String euros) throws Exception {
    assertThat(find("", Map.of("euros", euros), null, false, null)).contains("large", "running");
  }

  @Test
  void aFieldOfPlainTextIsUnknown() throws Exception {
    var query = new Finder.Query("", Map.of("user", "hub"), null, false, null, Span.ALL, 100);

    assertThat(Finder.find(run.store, Recording.NAME, query, _ -> {}).toString())
        .startsWith("Cannot tell");
  }

  @Test
  void aSpreadKeyHasItsRecordsAndTotalsAcrossARescale() throws Exception {
    assertThat(find("\"id\":7", Map.of(), "hub", false, "days")).isNotEmpty();
    assertThat(history("days", "hub").toString()).contains("\"id\":3", "\"id\":4", "\"id\":7");
    assertThat(state(3, "days", "hub")).anyMatch(it -> it.startsWith("days-hot \"hub\": "));
  }

  @Test
  void textInQuotesIsEitherKeyAndAnOperatorThatHasGoneCanBeSearched() throws Exception {
    assertThat(state(1, "last", "\"q\"")).hasSize(2);
    assertThat(history("last", "\"q\"").events()).hasSize(3);
    assertThat(history("last", "\u00a0q\u200b").events()).hasSize(2);
    assertThat(find("", Map.of(), "q", false, "last")).hasSize(2);
  }

  @Test
  void aStateIsShownAsTheCodeWouldFindIt() throws Exception {
    assertThat(state(1, "last", "\"q\"").getLast()).contains("\"flow\":-0.0", "\\ud83d");
    assertThat(state(1, "tokens", "q").getFirst()).contains("token1", "token5");
    assertThat(state(2, "tokens", "q").getFirst()).contains("token5").doesNotContain("token1");
    assertThat(state(2, "tokens", "hub")).isEmpty();
  }

  @Test
  void aTraceNamesEveryRecordThatWaitedForATime() throws Exception {
    String id = run.find("{\"id\":4,\"branch\":\"ordered\"").getFirst().id();
    Lineage lineage =
        Lineage.of(run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.LINE)));

    assertThat(lineage.causes().get(1).event().input()).contains("\"id\":4");
    assertThat(lineage.causes().get(1).alternatives()).hasSize(1);
  }

  @Test
  void aChangeOfStateIsNoChangeOfTheLineAndHalfASurrogateIsApproved() throws Exception {
    var query = new Finder.Query("2", Map.of(), null, false, "last", Span.ALL, 1);
    List<String> ids = new ArrayList<>();
    Finder.find(run.store, Recording.NAME, query, it -> ids.add(it.id()));
    Path fetched = run.fetch(new Selection.Output(ids.getFirst()));
    Map<String, String> fix = Map.of("fix", "count");

    assertThat(
            EventChanges.list(fetched, null, new Answers().set(fix), _ -> {}, Progress.NONE)
                .toString())
        .contains("It does not change " + ids.getFirst());
    Keeper.Kept kept =
        Keeper.keep(
            fetched, null, project, new Keeper.Options(null, List.of(), null, fix), Progress.NONE);
    assertThat(Path.of(kept.files().get(2))).content().doesNotContain("?");
  }
}
