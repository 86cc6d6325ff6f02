package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.Origin;
import dev.reprise.effects.code.Reloaded;
import dev.reprise.incident.Recording;
import dev.reprise.incident.show.Listing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Reviews;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A kept test holds no value that has a pseudonym, and no random value of an event that it lacks.
 */
class LeaksTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    Path claims = Files.createDirectory(dir.resolve("claims"));
    Files.write(
        claims.resolve("a.csv"),
        List.of(
            "team,email,cents,phone",
            "sales,one@example.com,500,0770011",
            "sales,two@example.com,-200,0770022"));
    run = new Recording(dir, 1).use(Reviews.class, Map.of("claims", claims.toString()));
    run.start(
        1,
        Set.of(
            "in", "approvers", "notify", "history", "split", "limits", "rank", "cards", "claims"));
    pay(0, "team", "approver@example.com", -3000);
    pay(1, "team", "first@example.com", 10);
    run.commit();
    pay(2, "other", "second@example.com", 10);
    pay(3, "team", "third@example.com", 1000);
    pay(4, "again", "first@example.com", 20);
    run.commit().stop();
  }

  private static void pay(long id, String account, String address, int amount) throws IOException {
    run.feedLine(new String(Json.bytes(new Bank.Payment(id, account, address, 0, amount)), UTF_8));
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private Keeper.Kept keep(Selection what, String fix, String... hidden) throws Exception {
    return Keeper.keep(
        run.fetch(what),
        null,
        project,
        new Keeper.Options(null, List.of(hidden), null, Map.of("fix", fix)),
        Progress.NONE);
  }

  private static String all(Keeper.Kept kept) throws Exception {
    var text = new StringBuilder(Files.readString(Path.of(kept.files().get(2))));
    Listing.show(Path.of(kept.files().get(1)), null, text::append);
    return text.toString();
  }

  private static String field(String line, String name) throws CannotVerify {
    return Trees.of(run.find(line).getFirst().line()).get(name).asText();
  }

  @Test
  void aTablesRowAndAStateFromBeforeTheBundleGetPseudonyms() throws Exception {
    Keeper.Kept kept = keep(new Selection.Key("notify", 2, 2, "team"), "large", "branch", "token");

    assertThat(all(kept))
        .contains("\"allowed\":true")
        .doesNotContain("example.com", field("{\"id\":3,", "token"));
  }

  @Test
  void aRowOfCsvThatTheBugDroppedGetsThemInEveryColumn() throws Exception {
    Keeper.Kept kept = keep(new Selection.Task("claims", 1, 1, 0), "refunds", "email", "phone");

    assertThat(all(kept)).contains("-200").doesNotContain("example.com", "07700");
  }

  @Test
  void theKeysOfAMapThatIsNamedGetThem() throws Exception {
    Keeper.Kept kept = keep(new Selection.Key("split", 2, 2, "other"), "split", "shares");

    assertThat(all(kept)).contains("shares").doesNotContain("second");
  }

  @Test
  void olderKeysGetThemWhereOneKeyIsSeenToBeTheField() throws Exception {
    Keeper.Kept kept = keep(new Selection.Key("rank", 2, 2, "again"), "rank", "branch");

    assertThat(all(kept)).contains("limits").doesNotContain("approver@", "first@");
  }

  @Test
  void keysThatTheirTypeOrTheCodeFixesStay() throws Exception {
    Keeper.Kept kept = keep(new Selection.Key("cards", 2, 2, "cards"), "cards", "days", "contact");

    assertThat(all(kept)).contains("MONDAY", "email").doesNotContain("512345", "example.com");
  }

  @Test
  void aKeyThatOnlyTheFixSpellsStaysToo(@TempDir Path built) throws Exception {
    Path fetched = run.fetch(new Selection.Key("split", 2, 2, "other"));
    Path fix = built.resolve("fix.jar");
    try (Bundle bundle = Bundle.open(fetched)) {
      Files.write(fix, bundle.code());
    }
    try (FileSystem jar = FileSystems.newFileSystem(fix)) {
      Files.write(
          jar.getPath("Spelt.class"),
          ClassFile.of()
              .build(ClassDesc.of("Spelt"), it -> it.constantPool().stringEntry("second")));
    }
    var shown = new StringBuilder();
    try (Bundle bundle = Bundle.open(fetched);
        var scratch = new Scratch()) {
      Supplier<PipelineDefinition> code = Reviews::new;
      Path disguised =
          Pseudonymiser.of(
                  List.of(fetched),
                  bundle,
                  fix,
                  List.of("shares"),
                  new UserData(List.of(code), scratch))
              .apply(fetched, code);
      Listing.show(disguised, null, shown::append);
    }

    assertThat(shown.toString()).contains("\"second\":");
  }

  @Test
  void aMapThatOnlyTheOutputHasLeavesNoKeyInSilence() {
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> keep(new Selection.Key("cards", 2, 2, "cards"), "cards", "payees"))
        .withMessageContaining("can't be replaced");
  }

  @Test
  void valuesInAListThatCannotBeReplacedAreRefused() {
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> keep(new Selection.Key("history", 2, 2, "team"), "count", "branch"))
        .withMessageContaining("can't be replaced");
  }

  @Test
  void theSeedIsGoneAndTheTestsOwnEventKeepsItsValues() throws Exception {
    var task = new Selection.Task("notify", 2, 2, 0);
    Keeper.Kept kept = keep(task, "large");

    Origin production = origin(run.fetch(task));
    Origin test = origin(Path.of(kept.files().get(1)));
    assertThat(List.of(test.seedHigh(), test.seedLow()))
        .doesNotContain(production.seedHigh(), production.seedLow());
    assertThat(test.drawn()).extracting(Origin.Drawn::event).containsExactly(1L, 1L);
    assertThat(all(kept)).contains(field("{\"id\":3,", "token"), field("{\"id\":3,", "code"));
    assertThat(
            Transcript.of(Path.of(kept.files().get(1)), Reloaded.of(Reviews.class))
                .verdict()
                .exitCode())
        .isZero();
  }

  @Test
  void aBundleOfSomeEventsHasTheirValuesAndNotTheSeed() throws Exception {
    Origin production = origin(run.fetch(new Selection.Task("notify", 2, 2, 0)));
    String line = run.find("{\"id\":3,\"to\"").getFirst().id();

    for (Selection some :
        List.of(
            new Selection.Key("notify", 2, 2, "team"),
            new Selection.Output(line),
            new Selection.Chain(line, null, Selection.Chain.Width.CHEAP))) {
      Path file = run.fetch(some);
      assertThat(Replay.run(file, null, null).exitCode()).as("%s", some).isZero();
      try (Bundle bundle = Bundle.open(file);
          var scratch = new Scratch();
          ChainParts parts = ChainParts.of(bundle, scratch)) {
        for (Bundle part : parts.all()) {
          assertThat(part.anyFrame(it -> new String(it, UTF_8).contains("" + production.seedLow())))
              .as("%s", some)
              .isFalse();
        }
      }
    }
    assertThat(origin(run.fetch(new Selection.Key("notify", 2, 2, "team"))).drawn())
        .extracting(Origin.Drawn::event)
        .containsExactly(1L, 1L);
  }

  private static Origin origin(Path file) throws IOException {
    try (Bundle bundle = Bundle.open(file);
        Tape tape = bundle.tape()) {
      return ((Frame.Opening) tape.next()).header().origin();
    }
  }

  @Test
  void noCursorKeepsItsNoteWhichMayQuoteARecord() throws Exception {
    Path fetched = run.fetch(new Selection.Task("in", 2, 2, 0));
    try (var scratch = new Scratch()) {
      assertThat(cursorNotes(fetched)).isNotEmpty();
      assertThat(
              cursorNotes(Pseudonymiser.apply(fetched, List.of("branch"), Reviews::new, scratch)))
          .isEmpty();
    }
  }

  private static List<String> cursorNotes(Path file) throws Exception {
    try (Bundle bundle = Bundle.open(file);
        Tape tape = bundle.tape()) {
      return ((Frame.Opening) tape.next())
          .header().positions().stream()
              .map(it -> it.note())
              .filter(it -> it != null && !it.isEmpty())
              .toList();
    }
  }
}
