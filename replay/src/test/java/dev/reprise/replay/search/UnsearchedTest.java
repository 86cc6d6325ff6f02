package dev.reprise.replay.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.formats.Compression;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.HeldRange;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Recording;
import dev.reprise.replay.Span;
import dev.reprise.replay.describe.CsvTrees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Epoch 1 has expired and been deleted, 2 is listed, 3 is a gap that was swept, and 4 is listed.
 */
class UnsearchedTest {
  private static final long HOUR = Recording.EPOCH_MILLIS;

  @TempDir static Path dir;
  private static Recording run;
  private static List<Finder.Match> inGap;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL);
    run.feed(List.of(pay(1, "early"))).commit().feed(List.of(pay(2, "kept"))).commit();
    run.start(2, Set.of()).feed(List.of(pay(3, "shed"), pay(4, "shed"))).commit();
    run.start(2, Recording.ALL).feed(List.of(pay(5, "kept"))).commit().stop();
    inGap = run.find("\"shed\"");
    publish(run, 3);
    run.append(new Entry.Expired(1, 1, 0));
    run.append(new Entry.Collected(List.of(1L, 3L)));
  }

  private static void publish(Recording run, long epoch) throws Exception {
    publish(run, epoch, run.dir);
  }

  private static void publish(Recording run, long epoch, Path root) throws Exception {
    Epoch gap = run.history.epoch(epoch).orElseThrow();
    for (TaskSnapshot task : run.manifest.snapshots(gap)) {
      for (int place = 0; place < task.staged().size(); place++) {
        StagedPart part = task.staged().get(place);
        Compression as =
            part.output().equals(Recording.COMPRESSED) ? Compression.ZSTD : Compression.NONE;
        ByteBuffer file = as.apply(ByteBuffer.wrap(run.store.read(part.object().name())));
        Files.write(
            Files.createDirectories(root.resolve(part.output()))
                .resolve(Layout.published(Recording.NAME, gap, task, place) + as.extension()),
            Arrays.copyOf(file.array(), file.limit()));
      }
    }
  }

  private static Bank.Payment pay(long id, String account) {
    return new Bank.Payment(id, account, "b", id, 1);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Span during(long epoch) {
    return new Span(epoch * HOUR - HOUR / 2, 1000);
  }

  private static Finder.Summary find(String text, boolean inputs, Span span) throws CannotVerify {
    var query = new Finder.Query(text, Map.of(), null, inputs, null, span, 100);
    return Finder.find(run.store, Recording.NAME, query, _ -> {});
  }

  private static KeyHistory history(String key, Span span) throws CannotVerify {
    var query = new KeyHistory.Query("ledger", key, span, 9);
    return KeyHistory.read(run.store, Recording.NAME, query, Progress.NONE);
  }

  @Test
  void aSweptGapsLinesKeepTheirIdsAndAreUnknownOnceAReaderTakesThem() throws Exception {
    assertThat(inGap).hasSize(4);
    assertThat(dir.resolve(Recording.COMPRESSED)).isDirectoryContaining("glob:**.jsonl.zst");
    assertThat(run.find("\"shed\"")).containsExactlyInAnyOrderElementsOf(inGap);
    assertThat(find("nobody", false, during(3)).complete()).isTrue();

    Path taken = Files.move(dir.resolve("posted"), dir.resolve("taken"));
    try {
      Finder.Summary summary = find("\"shed\"", false, during(3));
      assertThat(summary.complete()).isFalse();
      assertThat(summary.toString()).startsWith("Cannot tell").contains("a gap's output", "(3)");
    } finally {
      Files.move(taken, dir.resolve("posted"), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @Test
  void whatHasExpiredOrWasNotCapturedIsUnknownAndNotAbsent() throws Exception {
    for (boolean inputs : List.of(false, true)) {
      Finder.Summary summary = find("early", inputs, Span.ALL);
      assertThat(summary.complete()).isFalse();
      assertThat(summary.toString()).contains("expired: epoch 1.").doesNotContain("0 matches");
      assertThat(find("early", inputs, during(2))).hasToString("0 matches in 1 epoch");
    }
    assertThat(find("shed", true, during(3)).complete()).isFalse();
    assertThat(history("early", Span.ALL).absence()).startsWith("Cannot tell");
    assertThat(history("early", Span.ALL).notes()).anyMatch(it -> it.contains("expired: epoch 1"));
    assertThat(history("shed", during(3)).complete()).isFalse();
    assertThat(history("early", during(2)).absence()).isEqualTo("No event has this key.");
  }

  @Test
  void recordsWhoseFieldsOrTextCannotBeSeenAreUnknown() {
    var byField = new SearchTerms("", Map.of("id", "1"));
    var byText = new SearchTerms("1", Map.of());
    assertThat(byField.cannotRead(new Encoding.Csv(',', "id"), true)).contains("CSV");
    assertThat(byText.cannotRead(new Encoding.Csv(',', "id"), true)).isNull();
    assertThat(byText.cannotRead(new Encoding.Avro("\"long\"", null), true)).contains("binary");
    assertThat(byText.cannotRead(new Encoding.Avro("\"long\"", null), false)).isNull();
    assertThat(byField.cannotRead(null, true)).isNull();
  }

  @Test
  void aHoldKnowsWhatItIsTooLateFor() {
    assertThat(HeldRange.of(run.history, 0, HOUR / 2).isEmpty()).as("expired").isTrue();
    assertThat(HeldRange.of(run.history, 2 * HOUR + 1, 3 * HOUR - 1).isEmpty()).as("gap").isTrue();
    HeldRange partly = HeldRange.of(run.history, 0, 2 * HOUR - 1);
    assertThat(partly.isWhole() || partly.isEmpty()).isFalse();
    assertThat(partly)
        .hasToString("The range has 1 capture. Already expired, and not held: epoch 1.");
    assertThat(HeldRange.of(run.history, HOUR + 1, 4 * HOUR).isWhole()).isTrue();
    assertThat(HeldRange.of(run.history, 5 * HOUR, 6 * HOUR).isWhole()).as("to come").isTrue();
  }

  @Test
  void epochsThatExpiredBetweenAKeysEventsAreNamed(@TempDir Path own) throws Exception {
    try (var purged = new Recording(own, 1).start(1, Recording.ALL)) {
      for (int id = 1; id <= 4; id++) {
        purged.feed(List.of(pay(id, "kept"))).commit();
      }
      purged.stop().append(new Entry.Expired(3, 3, 0));
      var query = new KeyHistory.Query("ledger", "kept", Span.ALL, 2);
      KeyHistory history = KeyHistory.read(purged.store, Recording.NAME, query, Progress.NONE);

      assertThat(history.earlier()).isTrue();
      assertThat(history.notes()).anyMatch(it -> it.contains("expired: epoch 3"));
    }
  }

  @Test
  void aSweptGapsLineIsFoundOnceThoughOutputsShareItsFolder(@TempDir Path own) throws Exception {
    try (var shared = new Recording(own, 1)) {
      Path folder = Files.createDirectory(own.resolve("posted"));
      Files.createSymbolicLink(own.resolve("large"), folder);
      shared.start(1, Set.of()).feed(List.of(pay(1, "once"))).commit();
      shared.feed(List.of(pay(2, "other"))).commit().stop();
      List<Finder.Match> before = shared.find("\"once\"");
      publish(shared, 1);
      shared.append(new Entry.Collected(List.of(1L)));

      assertThat(before).isNotEmpty();
      assertThat(shared.find("\"once\"")).containsExactlyInAnyOrderElementsOf(before);
    }
  }

  /** Adds a version whose outputs go under {@code root}, and redirects attempt 1 there. */
  private static void redirect(Recording run, String root) throws Exception {
    Submission was = run.history.version().submission();
    Map<String, String> urls = new TreeMap<>();
    Map<String, Long> attempts = new TreeMap<>();
    for (String output : was.outputs().keySet()) {
      urls.put(
          output,
          root + "/" + output + (output.equals(Recording.COMPRESSED) ? "?compression=zstd" : ""));
      attempts.put(output, 1L);
    }
    var next =
        new Submission(
            was.name(),
            was.code(),
            was.parameters(),
            was.inputs(),
            urls,
            was.epochMillis(),
            was.capture(),
            was.retention(),
            attempts,
            was.id(),
            was.family());
    long attempt = run.history.attempt() + 1;
    run.append(
        new Entry.Upgraded("redirect " + attempt, next, run.history.version().plan()),
        new Entry.AttemptStarted(attempt, List.of("node"), "test"));
  }

  /** Epochs 1 to 3 are gaps, with a payment each. */
  private static List<Finder.Match> threeGaps(Recording run) throws Exception {
    run.start(1, Set.of());
    for (int id = 1; id <= 4; id++) {
      run.feed(List.of(pay(id, id < 4 ? "moved" : "last"))).commit();
    }
    List<Finder.Match> lines = run.stop().find("\"moved\"");
    assertThat(lines).hasSize(6);
    return lines;
  }

  private static Finder.Summary findMoved(Recording run, List<Finder.Match> found)
      throws Exception {
    var query = new Finder.Query("\"moved\"", Map.of(), null, false, null, Span.ALL, 100);
    return Finder.find(run.store, Recording.NAME, query, found::add);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGapsLineIsFoundOnceWhereverARedirectLeftIt(boolean collected, @TempDir Path own)
      throws Exception {
    try (var moved = new Recording(own, 1)) {
      List<Finder.Match> before = threeGaps(moved);
      publish(moved, 1, own);
      publish(moved, 2, own);
      for (int epoch = 2; epoch <= 3; epoch++) {
        publish(moved, epoch, own.resolve("rescued"));
      }
      redirect(moved, own.resolve("rescued").toString());
      redirect(moved, own.resolve("newest").toString());
      if (collected) {
        moved.append(new Entry.Collected(List.of(1L, 2L, 3L)));
      } else {
        for (long epoch = 1; epoch <= 3; epoch++) {
          for (TaskSnapshot task :
              moved.manifest.snapshots(moved.history.epoch(epoch).orElseThrow())) {
            for (StagedPart part : task.staged()) {
              moved.store.delete(part.object().name());
            }
          }
        }
      }

      List<Finder.Match> found = new ArrayList<>();
      assertThat(findMoved(moved, found).complete()).isTrue();
      assertThat(found)
          .map(Finder.Match::id)
          .containsExactlyInAnyOrderElementsOf(before.stream().map(Finder.Match::id).toList());
    }
  }

  @Test
  void aFolderThatWasGivenUpAndIsBrokenHidesNoOther(@TempDir Path own) throws Exception {
    try (var moved = new Recording(own, 1)) {
      threeGaps(moved);
      publish(moved, 3, own.resolve("rescued"));
      redirect(moved, "gone://bucket");
      redirect(
          moved, Files.createSymbolicLink(own.resolve("loop"), own.resolve("loop")).toString());
      redirect(moved, own.resolve("rescued").toString());
      moved.append(new Entry.Collected(List.of(1L, 2L, 3L)));

      List<Finder.Match> found = new ArrayList<>();
      assertThat(findMoved(moved, found).complete()).isFalse();
      assertThat(found).hasSize(2).allMatch(it -> it.epoch() == 3);
    }
  }

  /** A restored store uses its epochs' numbers again, and so the names of their files. */
  @Test
  void theFilesOfALostHistoryDoNotPassForALaterEpochs(@TempDir Path own) throws Exception {
    try (var restored = new Recording(own, 1)) {
      threeGaps(restored);
      long lost = restored.history.epoch(1).orElseThrow().commitMillis() + 1;
      for (int epoch = 1; epoch <= 3; epoch++) {
        publish(restored, epoch, own);
      }
      for (String output : restored.history.version().submission().outputs().keySet()) {
        Path marks =
            own.resolve(output).resolve(".reprise").resolve(Recording.NAME).resolve(output);
        Files.writeString(
            Files.createDirectories(marks).resolve(".0000000003"),
            "{\"committedMillis\":%d,\"madeMillis\":0,\"tickets\":{}}".formatted(lost));
      }
      redirect(restored, own.resolve("rescued").toString());
      restored.append(new Entry.Collected(List.of(1L, 2L, 3L)));

      List<Finder.Match> found = new ArrayList<>();
      assertThat(findMoved(restored, found).complete()).isFalse();
      assertThat(found).hasSize(2).allMatch(it -> it.epoch() == 1);
    }
  }

  @Test
  void aTextInJsonIsNoNumberButACellOfCsvMayBe() {
    var terms = new SearchTerms("", Map.of("version", "1.10"));
    assertThat(terms.matches("{\"version\":\"1.1\"}")).isFalse();
    assertThat(terms.matches("{\"version\":\"1.10\"}")).isTrue();
    assertThat(terms.matches("{\"version\":1.1}")).isTrue();
    assertThat(terms.matches("1.1", new CsvTrees(',', "version")::of)).isTrue();
    assertThat(new SearchTerms("", Map.of("n", "\"7\"")).matches("{\"n\":7}")).isFalse();
  }

  @Test
  void aTimeBeforeAnyEpochIsRefusedWithoutADistance(@TempDir Path own) throws Exception {
    try (var young = new Recording(own, 1).start(1, Recording.ALL)) {
      var query = new KeyHistory.Query("ledger", "a", new Span(0L, 1_000_000 * HOUR), 9);
      assertThatThrownBy(() -> KeyHistory.read(young.store, Recording.NAME, query, Progress.NONE))
          .hasMessageContaining("has no epoch")
          .hasMessageNotContaining("minutes");
    }
  }
}
