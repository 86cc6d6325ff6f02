package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.incident.trial.ChangeTally;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.NoChangeHint;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.TravelCards;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.WideChains;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no option, a chain goes back to the event that wrote the state which a line came from. */
@Tag("slow")
class OldCausesTest {
  private static final Set<String> ALL = Set.of("in", "values", "maps", "windows", "bill");

  /** Beyond the near epochs, and then beyond those of which a quiet key's are all taken. */
  private static final int AGE = 385;

  @TempDir static Path dir;
  private static Recording run;
  private static long now;

  @BeforeAll
  static void recordCausesInEpoch4() throws Exception {
    run = new Recording(dir, 1, TravelCards.class).start(1, ALL);
    pay(TravelCards.CAUSE, "expired", "own", -7).commit();
    pay(0, "other", "own", -5).commit();
    payEach(0, "quiet-value quiet-map ignored dropped", -1).commit();
    payEach(TravelCards.CAUSE, "quiet-value quiet-map busy-value busy-map count window", -7);
    payEach(TravelCards.DROPPED, "other dropped", -8);
    payEach(TravelCards.IGNORED, "ignored stateless expired", -8).commit();
    for (int epoch = 0; epoch < AGE; epoch++) {
      if (epoch == 100) {
        run.start(2, ALL);
        pay(0, "quiet-value", "own", 1);
        pay(0, "quiet-map", "another", -3);
      } else if (epoch == 102) {
        run.start(1, ALL);
      }
      payEach(now, "busy-value count window", 1);
      pay(0, "busy-map", "b" + now % 50, -(int) now).commit();
    }
    payEach(
        1, "quiet-value quiet-map busy-value busy-map count expired ignored dropped stateless", 1);
    run.feed(Collections.nCopies(3, new Payment(0, "other", "own", 10_000, -1))).commit();
    while (run.find("\"window\"").isEmpty()) {
      run.commit(); // The last of the three partitions was read after the barrier.
    }
    run.stop();
    run.append(new Entry.Expired(1, 2, Long.MAX_VALUE));
  }

  @AfterAll
  static void close() throws IOException {
    run.close();
  }

  private static Recording payEach(long id, String accounts, int amount) throws IOException {
    for (String account : accounts.split(" ", -1)) {
      pay(id, account, "own", amount);
    }
    return run;
  }

  private static Recording pay(long id, String account, String branch, int amount)
      throws IOException {
    return run.feedLine(
        new String(Json.bytes(new Payment(id, account, branch, now++, amount)), UTF_8));
  }

  private static String lineOf(String account) throws CannotVerify {
    return run.find(account.equals("window") ? "\"window\"" : "\"" + account + "1\"")
        .getFirst()
        .id();
  }

  private static Path chain(String id) throws Exception {
    return run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.OWN));
  }

  private static Path everyEpochOf(String account) throws Exception {
    return run.fetch(new Selection.Chain(lineOf(account), AGE + 2, Selection.Chain.Width.OWN));
  }

  private static Lineage trace(String id) throws Exception {
    return Lineage.of(run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.LINE)));
  }

  private static Answers fixing(String what) {
    return new Answers().set(Map.of("fix", what));
  }

  /** The fixes are before the last operator, so its lines need the store. */
  private static ChangeTally changes(Path chain, String fix) throws Exception {
    try (var scratch = new Scratch()) {
      Path whole = Replay.complete(chain, null, fixing(fix), run.wideChains(), scratch).bundle();
      return EventChanges.list(whole, null, fixing(fix), _ -> {}, Progress.NONE);
    }
  }

  private static Contents contents(Path file) throws IOException {
    try (Bundle bundle = Bundle.open(file)) {
      return bundle.contents();
    }
  }

  private static int mostEpochsOfAPart(Path chain) throws IOException {
    int most = 0;
    try (Bundle bundle = Bundle.open(chain);
        var scratch = new Scratch();
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Bundle part : parts.all()) {
        int epochs = 0;
        try (Tape tape = part.tape()) {
          for (Frame frame; (frame = tape.next()) != null; ) {
            epochs += frame instanceof Frame.Opening ? 1 : 0;
          }
        }
        most = Math.max(most, epochs);
      }
    }
    return most;
  }

  /** Asserts that production's code replays it, and that the fix changes its line. */
  private static Path chainWithTheCause(String account) throws Exception {
    Path chain = chain(lineOf(account));
    assertThat(Replay.run(chain, null, null).verdict()).isEqualTo(Verdict.Outcome.IDENTICAL);
    ChangeTally alone = EventChanges.list(chain, null, fixing("cause"), _ -> {}, Progress.NONE);
    assertThat(alone.rows()).anyMatch(it -> it.of().equals("bill") || it.of().equals("turnover"));
    assertThat(changes(chain, "cause").line()).isEqualTo(ChangeTally.Line.CHANGED);
    return chain;
  }

  private static void assertTracedAndKept(String account, Path chain) throws Exception {
    assertThat(trace(lineOf(account)).branches())
        .singleElement()
        .satisfies(
            it -> assertThat(it.causes().getLast().event().input()).startsWith("{\"id\":-1,"));
    var options = new Keeper.Options(null, List.of(), null, Map.of("fix", "cause"));
    Keeper.Kept kept =
        Keeper.keep(chain, null, Files.createTempDirectory(dir, "project"), options, Progress.NONE);
    assertThat(kept.todo()).noneMatch(it -> it.contains("right fix"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"quiet-value", "quiet-map"})
  void aQuietKeyHasEveryChangeOfItsStateAndNoOtherKeysLine(String account) throws Exception {
    Path chain = chainWithTheCause(account);
    assertTracedAndKept(account, chain);
    assertThat(contents(chain).edits()).isNull();
    assertThat(mostEpochsOfAPart(chain)).isLessThan(Selection.Chain.USUAL_EPOCHS + 20);
    assertThat(BundleFetcher.Fetched.of(chain, contents(chain)).toString())
        .contains("It took 2 keys, 5 records and 4 input lines.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"busy-value", "busy-map"})
  void aBusyKeyHasAllItsEventsSinceTheCauseAndNoStateThatProductionLacked(String account)
      throws Exception {
    Path chain = chainWithTheCause(account);
    assertTracedAndKept(account, chain);
    assertThat(contents(chain).events()).isGreaterThan(2 * AGE);
    assertThat(contents(chain).edits()).isNull();
    assertThat(Recording.judge(chain, fixing("nothing"), null, WideChains.NONE))
        .returns(Verdict.Outcome.CANNOT_VERIFY, it -> it.verdict().verdict())
        .returns(true, Replay.Judged::changesNothingOfItsOwn);
  }

  @Test
  void aLineThatNeedsAllOfABusyKeysEventsGetsThem() throws Exception {
    assertThat(contents(chainWithTheCause("window")).events()).isEqualTo(2 * (AGE + 1) + 1);
    assertThat(trace(lineOf("count")).toString())
        .contains("line:   {\"id\":-1,", (AGE + 1) + " events changed this state");
  }

  @Test
  void oneWrongEntryIsOneChange() throws Exception {
    Path chain =
        run.fetch(new Selection.Chain(lineOf("busy-map"), AGE + 1, Selection.Chain.Width.OWN));
    ChangeTally tally = EventChanges.list(chain, null, fixing("cause"), _ -> {}, Progress.NONE);
    assertThat(tally.changed()).isEqualTo(2);
    assertThat(tally.carried()).isEqualTo(AGE);
    assertThat(tally.toString()).contains("maps (state): 1 changed", "bill are unverified");
  }

  @Test
  void aCauseThatHasExpiredIsSaidToBeOlderThanTheCaptures() throws Exception {
    assertThat(trace(lineOf("expired")).notes())
        .anyMatch(it -> it.contains("older than the captures"))
        .anyMatch(it -> it.contains("epoch 2, which has expired"));
    assertThat(NoChangeHint.of(chain(lineOf("expired"))))
        .contains("goes back 120 epochs", "older than the captures");
    var options = new Keeper.Options(null, List.of(), null, Map.of("fix", "ignored"));
    Path project = Files.createTempDirectory(dir, "project");
    assertThat(Keeper.keep(everyEpochOf("expired"), null, project, options, Progress.NONE).todo())
        .anyMatch(it -> it.startsWith("Review") && it.contains("older than the captures"));
    assertThat(trace(lineOf("quiet-map")).notes()).noneMatch(it -> it.contains("expired"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "quiet-value"})
  void otherCodeIsNeverIdenticalOnAChain(String account) throws Exception {
    Path chain = chain(lineOf(account));
    Replay.Judged judged = Recording.judge(chain, fixing("nothing"), null, run.wideChains());
    assertThat(judged.verdict().exitCode()).isEqualTo(3);
    assertThat(judged.verdict().detail()).contains("every event matched", "try");
    assertThat(judged.changesNothingOfItsOwn()).isTrue();

    Path asked = run.fetch(new Selection.Chain(lineOf(account), 5, Selection.Chain.Width.OWN));
    assertThat(Recording.judge(asked, fixing("nothing"), null, run.wideChains()).verdict())
        .returns(Verdict.Outcome.CANNOT_VERIFY, Verdict::verdict);
  }

  @Test
  void aFixOfAnIgnoredEventBeforeTheChainIsNotIdentical() throws Exception {
    Path chain = chain(lineOf("stateless"));
    assertThat(Recording.judge(chain, fixing("ignored"), null, run.wideChains()).verdict())
        .returns(Verdict.Outcome.CANNOT_VERIFY, Verdict::verdict);
    assertThat(NoChangeHint.of(chain)).contains("--epochs " + (AGE + 2) + " -o");

    assertThat(changes(everyEpochOf("stateless"), "ignored").line())
        .isEqualTo(ChangeTally.Line.CHANGED);
  }

  @Test
  void aDefaultChainHasAnOldEventOfItsKeyThatLeftNoTrace() throws Exception {
    assertThat(changes(chain(lineOf("ignored")), "ignored").line())
        .isEqualTo(ChangeTally.Line.CHANGED);
  }

  @Test
  void anOldLineThatWasDroppedIsFoundInTheStore() throws Exception {
    Path chain = chain(lineOf("dropped"));
    assertThat(contents(chain).events()).isEqualTo(5);
    assertThat(NoChangeHint.of(chain)).contains("--epochs " + (AGE + 2) + " -o");
    assertThat(changes(chain, "dropped").line()).isEqualTo(ChangeTally.Line.CHANGED);
  }
}
