package dev.reprise.incident.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Captures;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.state.Cell;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.PublishedFile;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Epoch 1 has expired; 2 and 3 have two tasks an operator and 4 has three; 5 has only the ledger's
 * capture, 6 is a gap, and 7 has two payments.
 */
@Tag("slow")
class BundleFetcherTest {
  @TempDir static Path dir;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 2).start(2, Recording.ALL);
    run.feed(500, 150).commit().feed(3000, 150).commit().feed(1000, 150).commit();
    run.start(3, Recording.ALL).feed(1000, 150).commit();
    run.start(3, Set.of("ledger")).feed(1000, 150).commit();
    run.start(3, Set.of()).feed(300, 150).commit();
    run.start(1, Recording.ALL).feed(2, 150).commit().stop();
    run.append(new Entry.Expired(1, 1, Long.MAX_VALUE));
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static List<String> printed(Path bundle) {
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(bundle, null, printed);
    assertThat(verdict.exitCode()).as("%s", verdict).isZero();
    return printed.toString(UTF_8).lines().toList();
  }

  @Test
  void capturesSayWhatEachEpochHas() throws Exception {
    List<Captures.Row> rows = Captures.list(run.store, Recording.NAME);
    assertThat(rows)
        .extracting(Captures.Row::status)
        .containsExactly("expired", "listed", "listed", "listed", "listed", "gap", "listed");
    assertThat(rows.get(4).toString()).endsWith("ledger; no branches,in,turnover: shed");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Captures.list(run.store, "bnak"))
        .withMessageContaining("[bank]");
  }

  @Test
  void anyOutputThatIsFoundReplaysToItsOwnLine() throws Exception {
    var random = new Random(3);
    List<Finder.Match> all = run.find("");
    for (String output : List.of("large", "posted", "running", "turnover")) {
      var lines =
          all.stream()
              .filter(it -> it.output().equals(output) && it.status().equals("listed"))
              .toList();
      for (int i = 0; i < 12; i++) {
        Finder.Match match = lines.get(random.nextInt(lines.size()));
        assertThat(run.find(match.line() + "\n")).contains(match);
        assertThat(printed(run.fetch(new Selection.Output(match.id())))).contains(match.line());
      }
    }
  }

  @Test
  void aBusyKeyIsShrunkToTheEventsBeforeTheOutput() throws Exception {
    Finder.Match match =
        run.find("\"branch\":\"busy\",\"total\"").stream()
            .filter(it -> it.epoch() == 2)
            .toList()
            .get(2500);
    Path bundle = run.fetch(new Selection.Output(match.id()));
    assertThat(printed(bundle)).hasSize(SliceFetch.EVENTS_BEFORE_AN_OUTPUT).endsWith(match.line());
    assertThat(Replay.run(bundle, null, null).scope())
        .isEqualTo("1,000 events of key \"busy\" of branches in bank, epoch 2");
  }

  @Test
  void aKeySpansEpochsAttemptsAndARescale() throws Exception {
    for (int account = 0; account < 15; account++) {
      List<String> expected = new ArrayList<>();
      List<Finder.Match> lines = run.find("\"account\":\"a" + account + "\",");
      for (long epoch = 2; epoch <= 5; epoch++) {
        for (Finder.Match match : lines) {
          if (match.epoch() == epoch && match.output().equals("posted")) {
            expected.add(match.line());
          }
        }
      }
      Path bundle = run.fetch(new Selection.Key("ledger", 2, 5, "a" + account));
      assertThat(printed(bundle)).isEqualTo(expected);
      assertThat(cells(bundle)).hasSize(1);
    }
    assertThat(printed(run.fetch(new Selection.Key("turnover", 2, 4, "busy"))))
        .hasSizeGreaterThan(9);
  }

  private static List<Cell> cells(Path file) throws Exception {
    List<Cell> cells = new ArrayList<>();
    try (Bundle bundle = Bundle.open(file)) {
      bundle.forEachCell(cells::add);
    }
    return cells;
  }

  @Test
  void aWholeTaskCarriesOnlyTheStateThatItReads() throws Exception {
    Path bundle = run.fetch(new Selection.Task("branches", 7, 7, 0));
    assertThat(printed(bundle)).isNotEmpty();
    assertThat(cells(bundle)).hasSizeBetween(1, 3); // Of 22.
  }

  @Test
  void aTaskWhoseConsumerWasNotCapturedHasItsOwnOutput() throws Exception {
    assertThat(printed(run.fetch(new Selection.Task("ledger", 5, 5, 2))))
        .isEqualTo(run.output(5, "ledger", 2).lines().toList());
  }

  private static void refused(Selection selection, String... phrases) {
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> run.fetch(selection))
        .withMessageContainingAll(phrases);
  }

  @Test
  void whatWasNotCapturedSaysSoAndOffersTheNearest() throws Exception {
    refused(new Selection.Task("ledger", 1, 2, 0), "epoch 1 of bank has expired", "epoch 2 (");
    refused(
        new Selection.Key("ledger", 5, 7, "a1"), "gap for ledger: shed", "epoch 5 (", "epoch 7 (");
    refused(new Selection.Task("branches", 5, 5, 0), "gap for branches", "epoch 4 (", "epoch 7 (");
    refused(new Selection.Task("ledger", 8, 8, 0), "has not been committed");
    refused(new Selection.Key("ledger", 2, 2, "nobody"), "nothing to replay");
    refused(new Selection.Output("ledger.0.a9.e2.r0.0"), "rolled back");
    refused(new Selection.Crash(), "no retained crash");
    for (Selection wrong :
        List.of(
            new Selection.Task("ledger", 3, 4, 0),
            new Selection.Task("ledger", 2, 2, 2),
            new Selection.Task("legder", 2, 2, 0),
            new Selection.Key("in", 2, 2, "a"),
            new Selection.Output("ledger.0.a1.e2.r0.999999"),
            new Selection.Output("ledger.0.a1.e2.r1.0"),
            new Selection.Output("nonsense"))) {
      assertThatIllegalArgumentException().as("%s", wrong).isThrownBy(() -> run.fetch(wrong));
    }
  }

  @Test
  void findGoesByTimeAndStopsAtItsLimit() throws Exception {
    List<Finder.Match> matches = new ArrayList<>();
    Instant inEpoch3 = Instant.ofEpochMilli(Recording.EPOCH_MILLIS * 5 / 2);
    var summary =
        Finder.find(run.store, "bank", new Finder.Query("busy", inEpoch3, 5), matches::add);
    assertThat(matches).hasSize(5).allMatch(match -> match.epoch() == 3);
    assertThat(summary.limited()).isTrue();

    var inEpoch1 = new Finder.Query("busy", Instant.ofEpochMilli(1000), 5);
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> Finder.find(run.store, "bank", inEpoch1, matches::add))
        .withMessageContainingAll("expired", "epoch 2 (");
  }

  @Test
  void aGapsLinesAreFoundWhereTheyWerePublished() throws Exception {
    List<Finder.Match> before = run.find("closing").stream().filter(it -> it.epoch() == 6).toList();
    var epoch = run.history.epoch(6).orElseThrow();
    List<PublishedFile> files = PublishedFile.of(run.manifest.snapshots(epoch));
    for (PublishedFile file : files) {
      Path folder = Files.createDirectories(dir.resolve(file.output()));
      Files.write(
          folder.resolve(file.name("bank", epoch) + ".jsonl"),
          Checked.read(run.store, file.staged()));
    }
    for (PublishedFile file : files) {
      run.store.delete(file.staged().name());
    }
    assertThat(files).anyMatch(file -> file.parts().size() > 1);
    assertThat(before).isNotEmpty().allMatch(match -> match.status().equals("gap"));
    assertThat(run.find("closing")).containsAll(before);
  }

  @Test
  void anEpochThatExpiresDuringAFetchSaysSoAndLeavesNoFile(@TempDir Path own) throws Exception {
    try (var racing = new Recording(own, 4).start(1, Recording.ALL)) {
      racing.feed(100, 9).commit().feed(100, 9).commit().feed(100, 9).commit().stop();
      Progress expire =
          (_, _, _) -> {
            try {
              racing.append(new Entry.Expired(1, 2, 0));
              for (var object : racing.store.list(Layout.data("bank"), "")) {
                racing.store.delete(object.name());
              }
            } catch (java.io.IOException e) {
              throw new AssertionError(e);
            }
          };
      Path file = Files.createDirectory(own.resolve("out")).resolve("a.bundle");
      var selection = new Selection.Task("ledger", 1, 2, 0);
      assertThatExceptionOfType(CannotVerify.class)
          .isThrownBy(() -> BundleFetcher.fetch(racing.store, "bank", selection, file, expire))
          .withMessageContainingAll("expired while it was being read", "epoch 3 (");
      assertThat(file.getParent()).isEmptyDirectory();
    }
  }

  @Test
  void aCrashReplaysToItsException(@TempDir Path own) throws Exception {
    try (var crashing = new Recording(own, 5).start(2, Recording.ALL)) {
      crashing.feed(100, 3).commit();
      crashing.feed(List.of(new Bank.Payment(100, "a1", "b1", 100, Bank.POISON))).awaitCrash();
      Path bundle = crashing.fetch(new Selection.Crash());
      Verdict verdict = Replay.run(bundle, null, null);
      assertThat(verdict.toString())
          .startsWith("identical: the crash of key \"a1\" of ledger")
          .contains("never committed", "IllegalStateException: can't post 100");
      assertThat(Replay.run(bundle, Recording.jar(own, Bank.Fixed.class), null).divergence().kind())
          .isEqualTo(Divergence.Kind.EXCEPTION);
      assertThat(Keeper.keep(bundle, Recording.jar(own, Bank.Fixed.class), own, null).failure())
          .contains("can't post 100");
    }
  }

  @Test
  void anUndecodableLineReplaysToItsError(@TempDir Path own) throws Exception {
    try (var crashing = new Recording(own, 6).start(1, Recording.ALL)) {
      Path bundle =
          crashing.feedLine("{\"id\":\"seven\"}").awaitCrash().fetch(new Selection.Crash());
      assertThat(Replay.run(bundle, null, null).toString())
          .startsWith("identical")
          .contains("BadLine");
    }
  }

  @Test
  void aSearchHasOneNoteForNeighbouringGaps(@TempDir Path own) throws Exception {
    try (var gaps = new Recording(own, 2).start(1, Set.of())) {
      gaps.feed(50, 10).commit().feed(50, 10).commit().feed(50, 10).commit().stop();
      var summary = Finder.find(gaps.store, "bank", new Finder.Query("{", null, 10_000), _ -> {});
      assertThat(summary.notes()).anyMatch(it -> it.startsWith("epochs 1 to 3 are gaps for"));
    }
  }
}
