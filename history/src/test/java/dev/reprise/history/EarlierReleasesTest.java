package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.history.lines.OutputChange;
import dev.reprise.incident.Recording;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.sample.Rated;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trials and repairs over the stores that earlier releases left. */
@Tag("slow")
class EarlierReleasesTest {
  @TempDir Path dir;

  private static Store open(String sample) throws IOException {
    return open(Path.of("../incident/src/test/resources/samples", sample));
  }

  private static Store open(Path sample) throws IOException {
    var store = new MemoryStore();
    try (var zip = new ZipInputStream(Files.newInputStream(sample))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        store.put(entry.getName(), ByteBuffer.wrap(zip.readAllBytes()));
      }
    }
    return store;
  }

  private static Trial attempt(String sample, Trial.Subject subject, long from) throws Exception {
    return attempt(open(sample), subject, from);
  }

  private static Trial attempt(Store store, Trial.Subject subject, long from) throws Exception {
    return Trial.run(
        store, Recording.NAME, subject, EpochRange.fromEpoch(from), null, Progress.NONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.2.0/features/operators.zip",
        "0.2.0/features/effects.zip",
        "0.2.0/features/messages-upgraded.zip",
        "0.3.0/features/operators.zip",
        "0.3.0/features/effects.zip",
        "0.3.0/features/lapsing-upgraded.zip"
      })
  void productionsOwnCodeRunsByItsOwnPlanAndRules(String sample) throws Exception {
    for (long from = 1; from <= 2; from++) {
      assertThat(attempt(sample, new Trial.Subject(null, new Answers()), from).toString())
          .startsWith("identical");
    }
  }

  /** There, a branch's copy of an order had lost the tie between a view and its list. */
  @Test
  void productionsOwnCodeHasNoVerdictWhereItRestedOnAnInexactCopy() throws Exception {
    Store store = open(Path.of("../incident/src/test/resources/copies/0.4.0-store.zip"));
    Trial trial =
        Trial.run(store, "p", Trial.Subject.of(null), EpochRange.fromEpoch(1), null, Progress.NONE);

    assertThat(trial.toString()).startsWith("cannot verify").contains("0.4.0's copies");
    assertThat(trial.changes().changed()).isEqualTo(3);
  }

  /** A plan of that release does not say that state expires. */
  @Test
  void stateThatAnOldReleaseLetExpireIsNotTakenForAnUpgrade() throws Exception {
    Trial trial = attempt("0.2.0/parts.zip", new Trial.Subject(null, new Answers()), 2);

    assertThat(trial.epochs()).contains(2L, 3L);
    assertThat(trial.differences()).isEmpty();
  }

  @Test
  void otherCodeRunsByTodaysRulesOrIsNoRepair() throws Exception {
    var other = new Trial.Subject(Recording.jar(dir, EveryOperator.Generous.class), new Answers());

    assertThat(attempt("0.3.0/features/operators.zip", other, 1).notes())
        .anyMatch(it -> it.contains("by this release's rules"));
    try (Store old = open("0.2.0/features/operators.zip")) {
      assertThatExceptionOfType(CannotVerify.class)
          .isThrownBy(() ->
              Repair.run(
                  old,
                  Recording.NAME,
                  other,
                  EpochRange.fromEpoch(1),
                  dir,
                  () -> {},
                  Progress.NONE))
          .withMessageContaining("release 0.2.0");
    }
  }

  @Test
  void otherCodeDrawsTheRandomNumbersThatAnEarlierReleaseDid() throws Exception {
    var same = new Trial.Subject(Recording.jar(dir, Rerated.class), new Answers());

    assertThat(attempt("0.3.0/features/effects.zip", same, 1).changes().rows())
        .extracting(OutputChange::of)
        .doesNotContain("large", "turnover");
  }

  /** Of its three orders, that release made a dead letter of the one that met an outage. */
  @Test
  void aLookupsFailureKeepsItsRuleUnlessItIsAnswered() throws Exception {
    var answers = new Answers().set(Map.of("service", "elsewhere"));
    var subject = new Trial.Subject(null, answers);
    Store outage = open(Path.of("src/test/resources/outage-0.3.0.zip"));
    assertThat(attempt(outage, subject, 1).toString()).startsWith("identical");
    answers.add("schemas", "v1", "order-v1");
    assertThat(attempt(outage, subject, 1).toString())
        .contains(
            "in to out: 0 changed, 1 added, 0 removed", "in to bad: 0 changed, 0 added, 1 removed");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theDriverComesToWhatTheLastReleaseRecorded(long from) throws Exception {
    var same = new Trial.Subject(Recording.jar(dir, Rebuilt.class), new Answers());
    assertThat(attempt("0.4.0/features/operators.zip", same, from).toString())
        .startsWith("identical");
  }

  /** On each of two like nodes, a lookup's client set another zone, which a constant then kept. */
  @Test
  void nodesThatALogDoesNotNameKeepTheirOwnConstants() throws Exception {
    Store store = open(Path.of("src/test/resources/zones-0.4.0.zip"));
    for (var parameters : List.of(Map.<String, String>of(), Map.of("unused", ""))) {
      var subject = new Trial.Subject(null, new Answers().set(parameters));
      assertThat(
              Trial.run(store, "p", subject, EpochRange.fromEpoch(1), null, Progress.NONE)
                  .toString())
          .startsWith("identical");
    }
    assertThat(Auditor.audit(store, "p", _ -> {}).exitCode()).isZero();
  }

  /**
   * The files were read as text, and no line is JSON. Each line says what it has: m for a byte
   * order mark, and r for a carriage return. Some files lack their last line end, and the followed
   * ones grew over several epochs.
   */
  @ParameterizedTest
  @CsvSource({"bounded, 24", "followed, 16"})
  void aDeadLetterHasTheBytesThatAnEarlierReaderDropped(String pipeline, int lines)
      throws Exception {
    List<String> letters = deadLetters(pipeline, "json");
    assertThat(letters)
        .hasSize(lines)
        .allSatisfy(it -> {
          assertThat(it.startsWith("\uFEFF")).isEqualTo(it.contains("m"));
          assertThat(it.endsWith("\r")).isEqualTo(it.contains("r"));
        });
  }

  /** Its file mixes line ends. The first line is a number, and the second is not. */
  @Test
  void onlyADeadLetterThatMayLackSuchBytesIsRefused() throws Exception {
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> deadLetters("mixed", "json"))
        .withMessageContaining("dead letter of line 2");
    assertThat(dir.resolve("json")).doesNotExist();
    assertThat(deadLetters("mixed", "csv")).containsExactly("x");
  }

  @Test
  void aBundleHasThoseBytesOrGivesNoDeadLetter() throws Exception {
    Store store = open(Path.of("src/test/resources/texts-0.4.0.zip"));
    var fix = new Answers().set(Map.of("format", "json"));
    var task = new Selection.Task("in", 1, 1, 0);
    var printed = new ByteArrayOutputStream();
    BundleFetcher.fetch(store, "bounded", task, dir.resolve("bounded"), Progress.NONE);
    assertThat(Replay.run(dir.resolve("bounded"), null, fix, printed).exitCode()).isOne();
    assertThat(printed.toString(StandardCharsets.UTF_8).lines())
        .hasSize(12)
        .allSatisfy(line -> {
          String text = parse(line).path("text").asText();
          assertThat(text.startsWith("\uFEFF")).isEqualTo(text.contains("m"));
          assertThat(text.endsWith("\r")).isEqualTo(text.contains("r"));
        });

    printed.reset();
    BundleFetcher.fetch(store, "mixed", task, dir.resolve("mixed"), Progress.NONE);
    assertThat(Replay.run(dir.resolve("mixed"), null, fix, printed).toString())
        .startsWith("cannot verify")
        .contains("dead letter of line 2");
    assertThat(printed.toString(StandardCharsets.UTF_8)).doesNotContain("text");
  }

  private List<String> deadLetters(String pipeline, String format) throws Exception {
    Store store = open(Path.of("src/test/resources/texts-0.4.0.zip"));
    var fix = new Trial.Subject(null, new Answers().set(Map.of("format", format)));
    Path corrections = dir.resolve(format);
    Trial.run(store, pipeline, fix, EpochRange.fromEpoch(1), corrections, Progress.NONE);
    List<String> letters = new ArrayList<>();
    for (String line : Files.readAllLines(corrections)) {
      if (parse(line).path("output").asText().equals("bad")) {
        letters.add(parse(parse(line).path("line").asText()).path("text").asText());
      }
    }
    return letters;
  }

  private static JsonNode parse(String json) throws IOException {
    return Json.parse(json.getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  /** The same code in another jar. */
  public static final class Rebuilt extends EveryOperator {}

  /** Likewise. */
  public static final class Rerated extends Rated {}
}
