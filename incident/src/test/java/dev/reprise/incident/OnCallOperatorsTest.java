package dev.reprise.incident;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.keep.Pseudonymiser;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.incident.search.KeyHistory;
import dev.reprise.incident.show.Listing;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.incident.trial.EventChange;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.sample.Rated;
import dev.reprise.replay.verify.NarratedEvent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The on-call commands work on joins, sessions, sets of timers, broadcast tables and lookups. */
@Tag("slow")
class OnCallOperatorsTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    var all = Stream.concat(Stream.of("in", "own", "limits"), EveryOperator.BY_ACCOUNT.stream());
    run = new Recording(dir, 1, EveryOperator.class).start(2, all.collect(toSet()));
    run.feed(800, 8).commit().feed(800, 8).commit().stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static String lastOf(String operator) throws CannotVerify {
    return run.find("").stream()
        .filter(
            it -> it.operator().equals(operator) && it.epoch() == 2 && !it.line().contains("-1"))
        .toList()
        .getLast()
        .id();
  }

  @ParameterizedTest
  @FieldSource("dev.reprise.replay.sample.EveryOperator#BY_ACCOUNT")
  void eachOperatorIsTracedShownAndUnchangedByItsOwnCode(String operator) throws Exception {
    KeyHistory history =
        KeyHistory.read(
            run.store,
            Recording.NAME,
            new KeyHistory.Query(operator, "a3", Span.ALL, 30),
            Progress.NONE);
    assertThat(history.events())
        .hasSize(30)
        .allMatch(it -> it.key().equals("\"a3\"") && it.after() != null);
    assertThat(history.toString()).doesNotContain("entries_of_type");

    Path chain =
        run.fetch(new Selection.Chain(lastOf(operator), null, Selection.Chain.Width.CHEAP));
    Lineage lineage = Lineage.of(chain);
    assertThat(lineage.notes()).isEmpty();
    assertThat(lineage.causes().getLast().event().kind()).isEqualTo("line");
    assertThat(
            EventChanges.list(
                    chain, dir.resolve("EveryOperator.jar"), new Answers(), _ -> {}, Progress.NONE)
                .changed())
        .isZero();
    List<JsonNode> shown = new ArrayList<>();
    Listing.show(chain, null, shown::add);
    assertThat(shown.stream().filter(it -> it.has("event")))
        .hasSize(shown.getFirst().get("events").intValue());
  }

  @Test
  void aJoinsRecordsAndASetOfTimersAreSpeltOut() throws Exception {
    assertThat(statesOf("interval", "left"))
        .anyMatch(it -> it.at("/0/account").asText().equals("a3"));
    assertThat(statesOf("timers", "due"))
        .anyMatch(it -> it.at("/0/id").isNumber() && it.at("/0/time").asLong() > 900);
  }

  private static List<JsonNode> statesOf(String operator, String field) throws CannotVerify {
    var query = new KeyHistory.Query(operator, "a3", Span.ALL, 200);
    return KeyHistory.read(run.store, Recording.NAME, query, Progress.NONE).events().stream()
        .map(it -> Trees.of(it.after()).at("/state/" + field))
        .toList();
  }

  @Test
  void aFixToWhatFeedsATableReachesItsReaders() throws Exception {
    Path fixed = Recording.jar(dir, EveryOperator.Generous.class);
    Path chain = run.fetch(new Selection.Chain(lastOf("judge"), null, Selection.Chain.Width.CHEAP));

    EventChange.Item line =
        EventChanges.list(chain, fixed, new Answers(), _ -> {}, Progress.NONE)
            .focus()
            .items()
            .getFirst();
    assertThat(Trees.of(line.replay()).get("all_limits").asLong())
        .isEqualTo(2 * Trees.of(line.production()).get("all_limits").asLong());
    Keeper.Kept kept = Keeper.keep(chain, fixed, project, null);
    assertThat(kept.bytes()).isLessThan(50_000);
    assertThat(Path.of(kept.files().getLast())).content().contains(line.replay());
  }

  @Test
  void aReaderOfATableTakesPseudonyms() throws Exception {
    Path chain = run.fetch(new Selection.Chain(lastOf("judge"), null, Selection.Chain.Width.CHEAP));
    var options = new Keeper.Options(null, List.of("account"), null);
    Keeper.Kept kept =
        Keeper.keep(
            chain, Recording.jar(dir, EveryOperator.Fixed.class), project, options, Progress.NONE);

    assertThat(kept.toString()).contains("pseudonyms for account", "of the table limits");
    assertThat(Transcript.of(Path.of(kept.files().get(1)), EveryOperator::new).verdict().exitCode())
        .isZero();
  }

  @Test
  void lookupsAreShownAndAFixsAnswersAreKept(@TempDir Path own) throws Exception {
    try (var rated = new Recording(own, 1, Rated.class).start(1, Recording.ALL)) {
      rated.feed(List.of(new Bank.Payment(2, "plain", "b", 0, 1))).commit().stop();
      NarratedEvent event =
          KeyHistory.read(
                  rated.store,
                  Recording.NAME,
                  new KeyHistory.Query("ledger", "plain", Span.ALL, 9),
                  Progress.NONE)
              .events()
              .getFirst();
      assertThat(event.lookups())
          .singleElement()
          .asString()
          .startsWith("rates for {\"account\":\"plain\"")
          .contains(" gave ");

      Path chain = rated.fetch(new Selection.Chain(event.id(), null, Selection.Chain.Width.CHEAP));
      Path curious = Recording.jar(own, Rated.Curious.class);
      assertThatExceptionOfType(CannotVerify.class)
          .isThrownBy(() -> Keeper.keep(chain, curious, project, null))
          .withMessageContaining("--answers");
      Path answers =
          Files.writeString(
              own.resolve("answers"),
              """
              {"lookup":"rates","question":{"account":"other","payments":0,"amount":0},"answer":{"nanos":42,"overlap":0,"calls":0}}
              """);
      Keeper.Kept kept =
          Keeper.keep(
              chain,
              curious,
              project,
              new Keeper.Options("asks", List.of(), answers),
              Progress.NONE);
      assertThat(Path.of(kept.files().getFirst()))
          .content()
          .contains(".answeringFrom(\"incidents/asks.answers.jsonl\")");
      assertThat(Path.of(kept.files().get(2))).content().contains("\"rate\":\"42\"");

      try (Bundle plain = Bundle.open(chain);
          var scratch = new Scratch();
          var code = Code.of(plain, scratch)) {
        plain.copyTo(own.resolve("bare"), null);
        Path disguised =
            Pseudonymiser.apply(own.resolve("bare"), List.of("account"), code, scratch);
        assertThat(Transcript.of(disguised, code).verdict().exitCode()).isZero();
      }
    }
  }
}
