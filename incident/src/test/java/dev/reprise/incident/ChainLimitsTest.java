package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.keep.Keeper;
import dev.reprise.replay.Answers;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Selection.Chain.Width;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.TravelCards;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain has no more than its own keys, and claims nothing beyond what it has. */
class ChainLimitsTest {
  private static final Set<String> ALL = Set.of("in", "values", "maps", "windows", "bill");

  @TempDir Path dir;

  private static Recording pay(Recording run, long id, String account, int amount)
      throws Exception {
    return run.feedLine(new String(Json.bytes(new Payment(id, account, "own", 1, amount)), UTF_8));
  }

  private static Path chain(Recording run, String text, @Nullable Integer epochs, Width width)
      throws Exception {
    return run.fetch(new Selection.Chain(run.find(text).getFirst().id(), epochs, width));
  }

  private Keeper.Kept keep(Path chain) throws Exception {
    var options = new Keeper.Options(null, List.of(), null, Map.of("fix", "cause"));
    return Keeper.keep(chain, null, Files.createTempDirectory(dir, ""), options, Progress.NONE);
  }

  @Test
  void aBundleOfOneWindowNamesNoOtherKeyWhoseTimerFiredWithIt() throws Exception {
    try (var run = new Recording(dir, 1, TravelCards.class)) {
      run.feed(
          IntStream.range(100, 400)
              .mapToObj(it -> new Payment(it, "window" + it, "", 1, 1))
              .toList());
      run.feed(Collections.nCopies(3, new Payment(0, "end", "", 20_000, -1)));
      run.start(1, ALL).commitAfter(2 * 303 + 300).stop();
      for (String key : List.of("window100", "window250")) {
        String id = run.find(key).getFirst().id();
        for (Selection selection :
            List.of(new Selection.Output(id), new Selection.Chain(id, null, Width.OWN))) {
          Path file = run.fetch(selection);
          assertThat(windowsNamedIn(file)).containsExactly(key);
          assertThat(Replay.run(file, null, null).exitCode()).isZero();
        }
      }
    }
  }

  private static Set<String> windowsNamedIn(Path file) throws Exception {
    Set<String> found = new TreeSet<>();
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch();
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Bundle part : parts.all()) {
        part.anyFrame(frame -> {
          Pattern.compile("window\\d{3}")
              .matcher(new String(frame, ISO_8859_1))
              .results()
              .forEach(it -> found.add(it.group()));
          return false;
        });
      }
    }
    return found;
  }

  /** The event in the gap is ignored in production, and so leaves the state as it was. */
  @Test
  void aCauseBeforeAGapIsTestedByItsStateAndItsLineIsNotApproved() throws Exception {
    try (var run = new Recording(dir, 1, TravelCards.class).start(1, ALL)) {
      pay(run, TravelCards.CAUSE, "ann", -7).commit().start(1, Set.of());
      pay(run, TravelCards.IGNORED, "ann", -8).commit().start(1, ALL);
      pay(run, 1, "ann", 1).commit().stop();

      Keeper.Kept kept = keep(chain(run, "ann1", null, Width.OWN));
      assertThat(Path.of(kept.files().get(2)))
          .content()
          .contains("\"fare\":7,")
          .doesNotContain("ann1");
      assertThat(kept.toString()).contains("The test does not have bill.");
    }
  }

  @Test
  void aLineBehindAFixIsApprovedOnlyIfTheChainHasAllThatLeadsToIt() throws Exception {
    try (var run = new Recording(dir, 1, TravelCards.class).start(1, ALL)) {
      pay(run, TravelCards.CAUSE, "ann", -7).commit();
      pay(run, 0, "bob", -5).commit();
      pay(run, 1, "ann", 1).commit().stop();

      Keeper.Kept narrow = keep(chain(run, "ann1", null, Width.OWN));
      assertThat(Path.of(narrow.files().get(2))).content().doesNotContain("posted");
      assertThat(narrow.toString()).contains("cannot verify what follows in bill", "--wide");
      assertThat(Path.of(keep(chain(run, "ann1", null, Width.ALL)).files().get(2)))
          .content()
          .contains("\"posted\",\"record\":{\"id\":1,\"branch\":\"ann1\",\"total\":7}");
    }
  }

  /** The whole task's cells are only those of the keys that had an event in production. */
  @Test
  void aWideChainDoesNotTakeAKeyThatHadNoEventForOneWithNoState() throws Exception {
    try (var run = new Recording(dir, 1, TravelCards.class).start(1, ALL)) {
      pay(run, 0, "bob", -5).commit();
      pay(run, TravelCards.DROPPED, "bob", 1).awaitLines(1);
      pay(run, 1, "ann", 1).commitAfter(4).stop();

      var fix = new Answers().set(Map.of("fix", "dropped"));
      assertThat(Replay.run(chain(run, "ann1", 0, Width.ALL), null, fix, null).toString())
          .contains("cannot verify", "whose state the chain therefore lacks");
    }
  }

  public static void main(String[] args) {
    var fix = new Answers().set(Map.of("fix", "cause"));
    System.out.println(Replay.run(Path.of(args[1]), null, fix, OutputStream.nullOutputStream()));
  }

  @Tag("slow")
  @Test
  void anEpochThatIsTooLargeToSpliceIsRefusedBeforeItFillsTheHeap() throws Exception {
    Path wide;
    try (var run = new Recording(dir, 1, TravelCards.class)) {
      run.feed(Collections.nCopies(150_000, new Payment(TravelCards.CAUSE, "ann", "", 1, -7)));
      run.start(1, ALL).awaitEvents(300_000);
      pay(run, 1, "ann", 1).commitAfter(300_003).stop();
      wide = chain(run, "ann1", null, Width.ALL);
    }
    assertThat(SmallHeap.run(ChainLimitsTest.class, dir, wide.toString()))
        .contains("cannot verify", "too many events");
  }
}
