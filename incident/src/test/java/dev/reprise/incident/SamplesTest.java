package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogIndex;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Today's code reads what every release stored. If this fails, mend the code, not the samples. */
@Tag("slow")
class SamplesTest {
  @TempDir Path dir;

  @BeforeAll
  static void addIfAsked() throws Exception {
    String release = System.getProperty("samples.add");
    if (release != null) {
      Sample.record(release);
    }
  }

  static List<String> samples() throws IOException {
    return Sample.names(false);
  }

  static List<String> features() throws IOException {
    return Sample.names(true);
  }

  @ParameterizedTest
  @MethodSource("samples")
  void aReleasesStoreAndBundlesStillReplay(String name) throws Exception {
    Store store = Sample.open(name);
    var manifest = new Manifest(store, Recording.NAME);
    History history = manifest.read();
    assertThat(manifest.summarised()).isPositive();
    assertThat(history.lastEpoch()).isEqualTo(4);
    assertThat(history.holds()).hasSize(1);

    if (name.endsWith("filtered.zip")) {
      assertThat(manifest.capture(history.epoch(3).orElseThrow()).logs())
          .anySatisfy(log ->
              assertThat(LogIndex.decode(Checked.read(store, log.index())).filters()).isNotEmpty());
    }

    Auditor.Summary audit = Auditor.audit(store, Recording.NAME, _ -> {});
    assertThat(audit.exitCode()).as("%s", audit).isZero();
    assertThat(audit.identical()).isEqualTo((3 * 4 + 2) * (long) history.version().width());

    for (var bundle : Sample.BUNDLES.entrySet()) {
      assertThat(printed(fetch(store, bundle.getValue())))
          .as(bundle.getKey())
          .isEqualTo(printed(Sample.bundle(store, bundle.getKey(), dir)));
    }

    // This goes by the log's marks and filters.
    printed(fetch(store, new Selection.Key("ledger", 3, 3, "a3")));
    String line =
        printed(fetch(store, new Selection.Key("branches", 3, 3, "b3"))).lines().toList().getLast();
    List<Finder.Match> found = new ArrayList<>();
    Finder.find(store, Recording.NAME, new Finder.Query(line, null, 1), found::add);
    assertThat(printed(fetch(store, new Selection.Output(found.getFirst().id())))).contains(line);
    var chain = new Selection.Chain(found.getFirst().id(), null, Selection.Chain.Width.LINE);
    assertThat(printed(fetch(store, chain))).contains(line);
  }

  @ParameterizedTest
  @MethodSource("features")
  void eachKindOfOperatorAndInputStillReplays(String name) throws Exception {
    Store store = Sample.open(name);
    History history = new Manifest(store, Recording.NAME).read();
    int atFirst = history.version(1).plan().operators().size();
    int operators = history.version().plan().operators().size();

    Auditor.Summary audit = Auditor.audit(store, Recording.NAME, _ -> {});
    assertThat(audit.exitCode()).as("%s", audit).isZero();
    assertThat(audit.identical()).isEqualTo((long) atFirst + operators);

    List<Path> bundles = Sample.bundles(store, dir);
    assertThat(bundles).hasSize(operators + 1);
    for (Path stored : bundles) {
      assertThat(printed(fetch(store, selectionOf(stored))))
          .as("%s", stored)
          .isEqualTo(printed(stored));
      if (selectionOf(stored) instanceof Selection.Chain told) {
        // The usual depth may be greater than the release's was, and so show earlier lines too.
        var usual = new Selection.Chain(told.id(), null, told.width());
        assertThat(printed(fetch(store, usual)).lines())
            .as("%s, to the usual depth", stored)
            .containsSubsequence(printed(stored).lines().toList());
      }
    }
  }

  /** Release 0.2.0 wrote this epoch of the ledger with its source held to report a backlog. */
  @Test
  void aLogOfManySegmentsAndNoFiltersIsSearchedAndFetchedFrom() throws Exception {
    Store store = Sample.open(Path.of("src/test/resources/backlog/0.2.0.zip"));
    var manifest = new Manifest(store, Recording.NAME);
    var log = manifest.capture(manifest.read().epoch(1).orElseThrow()).logs().getFirst();
    LogIndex index = LogIndex.decode(Checked.read(store, log.index()));
    assertThat(index.filters()).isEmpty();
    assertThat(index.decodeMarks()).hasSizeGreaterThan(4);

    List<String> lines =
        printed(fetch(store, new Selection.Task("ledger", 1, 1, 0))).lines().toList();
    for (int place : List.of(0, lines.size() / 2, lines.size() - 1)) {
      String line = lines.get(place);
      List<Finder.Match> found = new ArrayList<>();
      Finder.find(store, Recording.NAME, new Finder.Query(line, null, 100), found::add);
      assertThat(found).hasSize(Collections.frequency(lines, line));
      assertThat(printed(fetch(store, new Selection.Output(found.getFirst().id())))).contains(line);

      String account = Json.parse(line.getBytes(UTF_8), Bank.Posted.class).account();
      assertThat(printed(fetch(store, new Selection.Key("ledger", 1, 1, account))).lines())
          .containsExactlyElementsOf(
              lines.stream().filter(it -> it.contains('"' + account + '"')).toList());
    }
  }

  static Selection selectionOf(Path stored) throws IOException {
    try (Bundle bundle = Bundle.open(stored)) {
      Contents it = bundle.contents();
      return it.chain() == null
          ? new Selection.Task(it.operator(), it.firstEpoch(), it.lastEpoch(), it.task())
          : new Selection.Chain(
              it.output().id(),
              (int) (it.lastEpoch() - it.firstEpoch()),
              Selection.Chain.Width.CHEAP);
    }
  }

  private Path fetch(Store store, Selection selection) throws CannotVerify {
    Path file = dir.resolve("fetched.bundle");
    BundleFetcher.fetch(store, Recording.NAME, selection, file, Progress.NONE);
    return file;
  }

  private static String printed(Path bundle) {
    var printed = new ByteArrayOutputStream();
    Verdict verdict = Replay.run(bundle, null, printed);
    assertThat(verdict.exitCode()).as("%s", verdict).isZero();
    assertThat(verdict.events()).as("%s", verdict).isPositive();
    return printed.toString(UTF_8);
  }
}
