package dev.reprise.incident.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.formats.Compression;
import dev.reprise.incident.Recording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.HeldRange;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Span;
import dev.reprise.replay.describe.CsvTrees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.PublishedFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    Epoch gap = run.history.epoch(epoch).orElseThrow();
    for (PublishedFile part : PublishedFile.of(run.manifest.snapshots(gap))) {
      Compression as =
          part.output().equals(Recording.COMPRESSED) ? Compression.ZSTD : Compression.NONE;
      ByteBuffer file = as.apply(ByteBuffer.wrap(Checked.read(run.store, part.staged())));
      Files.write(
          Files.createDirectories(run.dir.resolve(part.output()))
              .resolve(part.name(Recording.NAME, gap) + ".jsonl" + as.extension()),
          Arrays.copyOf(file.array(), file.limit()));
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
  void aFileOfTheSameEpochInAnotherHistoryIsNotTheGaps() throws Exception {
    Path other =
        dir.resolve("posted")
            .resolve(
                Layout.published(Recording.NAME, 2, "0123456789ab", 3, "ledger", 0, 0) + ".jsonl");
    Files.writeString(other, "{\"account\":\"lost\"}\n");
    try {
      assertThat(run.find("\"lost\"")).isEmpty();
      assertThat(find("\"lost\"", false, during(3)).complete()).isTrue();
    } finally {
      Files.delete(other);
    }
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
