package dev.reprise.history;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Entry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table that has upserted the output, and then the corrections, has the fix's last values. */
@Tag("slow")
class KeyedCorrectionsTest {
  /**
   * Says what the bug and the fix each write for an event: keys and values, such as {@code a1 b0}.
   * The value 0 is a tombstone, and takes a route of its own.
   */
  public static final class Script extends Bank {
    public record Step(String group, String bug, String fix) {}

    public record Row(String key, int value) {}

    @Override
    public void define(Pipeline pipeline) {
      boolean fixed = Boolean.parseBoolean(pipeline.parameter("fixed", "false"));
      String output = pipeline.parameter(fixed ? "fixed-output" : "output", "posted");
      var rows =
          pipeline
              .read("in", Step.class)
              .untimed()
              .keyBy(Step::group)
              .process(
                  "ledger",
                  Long.class,
                  Row.class,
                  (step, _, out) -> rows(step, fixed).forEach(out::emit));
      rows.filter(it -> it.value > 0)
          .writeTo(
              output,
              Format.envelope(
                  Format.csv().withoutHeader(), (Row it, Envelope to) -> to.key(it.key)));
      rows.filter(it -> it.value == 0)
          .writeTo(
              output,
              Format.envelope(Format.json(), (Row it, Envelope to) -> to.key(it.key).tombstone()));
      Stream.of("posted", "large", "running", "turnover")
          .filter(it -> !it.equals(output))
          .forEach(rows.filter(_ -> false)::writeTo);
    }

    /** A capital is a key that all groups share, and so all tasks. */
    private static String keyOf(Step step, char letter) {
      return (Character.isUpperCase(letter) ? "" : step.group) + letter;
    }

    static Stream<Row> rows(Step step, boolean fixed) {
      return Stream.of((fixed ? step.fix : step.bug).split(" "))
          .filter(it -> !it.isEmpty())
          .map(it -> new Row(keyOf(step, it.charAt(0)), it.charAt(1) - '0'));
    }
  }

  /** Each number's timer writes its group's key. The fix leaves out the group's latest. */
  public static final class Alarms extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      boolean fixed = Boolean.parseBoolean(pipeline.parameter("fixed", "false"));
      var rows =
          pipeline
              .read("in", Integer.class)
              .eventTime(it -> it, Duration.ofSeconds(1))
              .filter(it -> it < 100)
              .keyBy(Integer.class, it -> it)
              .process(
                  "ledger",
                  Long.class,
                  Script.Row.class,
                  (it, state, _) -> state.wakeAt(it),
                  (it, _, out) -> {
                    if (!fixed || it % 10 < 9) {
                      out.emit(new Script.Row("g" + it / 10, it % 10));
                    }
                  });
      rows.writeTo(
          "posted",
          Format.envelope(
              Format.csv().withoutHeader(), (Script.Row it, Envelope to) -> to.key(it.key)));
      Stream.of("large", "running", "turnover").forEach(rows.filter(_ -> false)::writeTo);
    }
  }

  @TempDir Path dir;
  private final List<List<Script.Step>> epochs = new ArrayList<>();
  private List<JsonNode> corrections;

  private void commit(Recording run, List<Script.Step> steps) throws Exception {
    epochs.add(steps);
    run.feedLine(
            steps.stream().map(it -> Json.MAPPER.valueToTree(it).toString()).collect(joining("\n")))
        .commitAfter(2L * steps.size());
  }

  /** Records an epoch for each pair of what the bug and the fix write. */
  private Recording record(String... bugAndFix) throws Exception {
    var run = new Recording(dir, 1, Script.class).start(1, Set.of("in", "ledger"));
    for (int i = 0; i < bugAndFix.length; i += 2) {
      commit(run, List.of(new Script.Step("", bugAndFix[i], bugAndFix[i + 1])));
    }
    return run.stop();
  }

  private Trial attempt(Recording run, int from) throws Exception {
    Path file = dir.resolve("corrections-" + from);
    Trial trial =
        Trial.run(
            run.store,
            Recording.NAME,
            new Trial.Subject(null, new Answers().set(Map.of("fixed", "true"))),
            EpochRange.fromEpoch(from),
            file,
            Progress.NONE);
    corrections =
        Json.MAPPER
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(Files.readAllBytes(file))
            .readAll();
    return trial;
  }

  /** All that is written if the fix takes over as this epoch begins. */
  private List<Script.Row> written(int fixedFrom) {
    return IntStream.range(0, epochs.size())
        .mapToObj(i -> epochs.get(i).stream().flatMap(it -> Script.rows(it, i + 1 >= fixedFrom)))
        .flatMap(Function.identity())
        .toList();
  }

  private static Script.Row row(JsonNode correction) {
    String line = correction.get("line").asText("0");
    return new Script.Row(correction.get("key").asText(), line.charAt(line.length() - 1) - '0');
  }

  private List<JsonNode> only(String action) {
    return corrections.stream().filter(it -> it.get("action").asText().equals(action)).toList();
  }

  private static Map<String, Integer> upserted(List<Script.Row> rows, List<JsonNode> then) {
    Map<String, Integer> table = new HashMap<>();
    Stream.concat(rows.stream(), then.stream().map(KeyedCorrectionsTest::row))
        .forEach(it -> table.compute(it.key(), (_, _) -> it.value() == 0 ? null : it.value()));
    return table;
  }

  private void check(int from) {
    List<Script.Row> published = written(Integer.MAX_VALUE);
    Map<String, Integer> right = upserted(written(from), List.of());
    List<JsonNode> last = only("add").stream().filter(it -> !it.has("superseded")).toList();
    assertThat(upserted(published, only("add"))).isEqualTo(right);
    assertThat(upserted(published, last.reversed())).isEqualTo(right);
    assertThat(last).extracting(it -> it.get("key")).doesNotHaveDuplicates();
    assertThat(corrections).extracting(it -> it.get("id")).doesNotHaveDuplicates();

    List<Script.Row> lines = new ArrayList<>(published);
    only("withdraw").forEach(it -> assertThat(lines.remove(row(it))).isTrue());
    only("add").forEach(it -> lines.add(row(it)));
    assertThat(lines.stream().filter(it -> it.value() > 0))
        .containsExactlyInAnyOrderElementsOf(
            written(from).stream().filter(it -> it.value() > 0).toList());
  }

  @ParameterizedTest
  @CsvSource({"1, ab", "2, ab", "3, ab", "4, ABCDEFGHIJKLMNOPQRSTUVWXYZ", "5, abABC"})
  void anyFixLeavesAnUpsertedTableRight(int seed, String keys) throws Exception {
    var random = new Random(seed);
    try (var run = new Recording(dir, 1, Script.class)) {
      for (int epoch = 0; epoch < 4; epoch++) {
        if (epoch % 2 == 0) {
          run.start((keys.contains("A") ? 2 : 1) + random.nextInt(3), Set.of("in", "ledger"));
        }
        List<Script.Step> steps = new ArrayList<>();
        while (steps.size() < 300) {
          String bug = writes(random, keys);
          steps.add(
              new Script.Step(
                  "g" + random.nextInt(200),
                  bug,
                  random.nextBoolean() ? bug : writes(random, keys)));
        }
        commit(run, steps);
      }
      run.stop();
      for (int from = 1; from <= 4; from++) {
        assertThat(attempt(run, from).unverified()).isEmpty();
        check(from);
      }
    }
  }

  private static String writes(Random random, String keys) {
    return Stream.generate(() ->
            "" + keys.charAt(keys.length() - 1 - random.nextInt(keys.length())) + random.nextInt(3))
        .limit(random.nextInt(4))
        .collect(joining(" "));
  }

  @Test
  void aKeyThatSeveralTasksWroteBeforeTheRangeGetsBackTheValueThatWon() throws Exception {
    try (var run = new Recording(dir, 1, Script.class).start(3, Set.of("in", "ledger"))) {
      var random = new Random(1);
      List<Script.Step> first = new ArrayList<>();
      while (first.size() < 300) {
        String both = writes(random, "ABCDEFGH");
        first.add(new Script.Step("g" + random.nextInt(200), both, both));
      }
      commit(run, first);
      commit(run, List.of(new Script.Step("", "A9 B9 C9 D9 E9 F9 G9 H9", "")));
      assertThat(attempt(run.stop(), 2).unverified()).isEmpty();
      check(2);
    }
  }

  @Test
  void ofSeveralTasksTimersTheLatestGivesAKeysValue() throws Exception {
    Path file = Files.createDirectory(dir.resolve("numbers")).resolve("a");
    Files.write(file, IntStream.range(0, 100).mapToObj(it -> "" + (99 - it)).toList());
    try (var run = new Recording(dir, 1)) {
      run.use(Alarms.class, Map.of("in", file.getParent() + "?follow=true&idle=never"))
          .start(3, Set.of("in", "ledger"))
          .awaitEvents(200);
      Files.writeString(file, "5000\n", StandardOpenOption.APPEND);
      run.awaitEvents(301).commitAfter(0).stop();

      assertThat(attempt(run, 1).unverified()).isEmpty();
      assertThat(upserted(List.of(), only("add")).values()).hasSize(10).containsOnly(8);
    }
  }

  @Test
  void valuesThatChangePlacesAreCorrected() throws Exception {
    try (var run = record("a1", "a2", "a2", "a1")) {
      assertThat(attempt(run, 1).changes().changed()).isEqualTo(2);
      check(1);
    }
  }

  @Test
  void aLongLastLineIsWrittenWhole() throws Exception {
    try (var run = new Recording(dir, 1, Script.class).start(1, Set.of("in", "ledger"))) {
      commit(run, List.of(new Script.Step("g".repeat(5000), "a1 a2", "a2 a2")));
      attempt(run.stop(), 1);
      check(1);
    }
  }

  @Test
  void anotherOrderAmongRoutesDiverges() throws Exception {
    try (var run = record("a1 a0", "a0 a1")) {
      assertThat(attempt(run, 1).verdict()).isEqualTo(Verdict.Outcome.DIVERGED);
      check(1);
    }
  }

  @Test
  void theSameSequenceFromOtherEventsNeedsNoCorrection() throws Exception {
    try (var run = record("a1 a2", "a1", "", "a2")) {
      assertThat(attempt(run, 1).changes().changed()).isZero();
      assertThat(corrections).isEmpty();
    }
  }

  @Test
  void outputsThatShareAPlaceShareTheirKeys() throws Exception {
    try (var run = record("a1 b1 c1", "a1 b2")) {
      run.restartWith(Map.of("output", "large", "fixed-output", "large"))
          .writing("large", dir.resolve("posted").toString())
          .start(1, Set.of("in", "ledger"));
      commit(run, List.of(new Script.Step("", "a2 b3 c3", "b3 c3")));
      run.stop();
      for (int from = 1; from <= 2; from++) {
        attempt(run, from);
        check(from);
      }
    }
  }

  @Test
  void outputsInTwoPlacesKeepTheirKeysApart() throws Exception {
    try (var run = record("a1", "a1")) {
      run.restartWith(Map.of("output", "large", "fixed-output", "large"))
          .start(1, Set.of("in", "ledger"));
      commit(run, List.of(new Script.Step("", "a2", "")));
      attempt(run.stop(), 2);
      assertThat(only("add"))
          .map(KeyedCorrectionsTest::row)
          .containsExactly(new Script.Row("a", 0));
    }
  }

  /** In epoch 3, {@code large} takes the place of {@code posted}, which moves to a new one. */
  private Recording recordATakeover() throws Exception {
    var run = record("a1 b1", "a1 b1");
    run.restartWith(Map.of("output", "large", "fixed-output", "large"))
        .start(1, Set.of("in", "ledger"));
    commit(run, List.of(new Script.Step("", "b0 c2", "b0 c2")));
    run.restartWith(Map.of("output", "large", "fixed-output", "large"))
        .writing("large", dir.resolve("posted").toString())
        .writing("posted", dir.resolve("elsewhere").toString())
        .start(1, Set.of("in", "ledger"));
    commit(run, List.of(new Script.Step("", "a3 b3 c3", "")));
    return run.stop();
  }

  @Test
  void anOutputThatTookOverAPlaceGetsTheValuesThatWereThere() throws Exception {
    try (var run = recordATakeover()) {
      assertThat(attempt(run, 3).unverified()).isEmpty();
      assertThat(only("add"))
          .allMatch(it -> it.get("output").asText().equals("large"))
          .map(KeyedCorrectionsTest::row)
          .containsExactlyInAnyOrder(
              new Script.Row("a", 1), new Script.Row("b", 1), new Script.Row("c", 0));
    }
  }

  @Test
  void keysAreNotCorrectedAcrossATakeover() throws Exception {
    try (var run = recordATakeover()) {
      assertThatThrownBy(() -> attempt(run, 1))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("--from-epoch 3");
      assertThat(dir.resolve("corrections-1")).doesNotExist();
    }
  }

  @Test
  void anOutputThatMovedToANewPlaceKeepsItsKeys() throws Exception {
    try (var run = record("a1 b1", "a1 b2")) {
      run.restartWith(Map.of())
          .writing("posted", dir.resolve("elsewhere").toString())
          .start(1, Set.of("in", "ledger"));
      commit(run, List.of(new Script.Step("", "a2 c2", "")));
      run.stop();
      for (int from = 1; from <= 2; from++) {
        attempt(run, from);
        check(from);
      }
    }
  }

  @Test
  void aFixThatRenamesAnOutputDeletesNoKeyThatItWrites() throws Exception {
    try (var run = new Recording(dir, 1, Script.class)) {
      run.restartWith(Map.of("fixed-output", "large")).start(1, Set.of("in", "ledger"));
      commit(run, List.of(new Script.Step("", "", "a1")));
      commit(run, List.of(new Script.Step("", "a2 b2", "a2")));
      attempt(run.stop(), 1);
      assertThat(upserted(written(Integer.MAX_VALUE), only("add"))).isEqualTo(Map.of("a", 2));
    }
  }

  @Test
  void aValueThatHasExpiredIsNotGuessed() throws Exception {
    try (var run = record("a1", "a1", "b1", "b1", "a2 b2", "")) {
      run.append(new Entry.Expired(1, 1, 0));
      assertThat(attempt(run, 3).unverified())
          .singleElement()
          .asString()
          .contains("1 key of posted");
      assertThat(only("add"))
          .map(KeyedCorrectionsTest::row)
          .containsExactly(new Script.Row("b", 1));
      assertThat(corrections)
          .filteredOn(it -> it.has("lastValueUnknown"))
          .map(KeyedCorrectionsTest::row)
          .containsExactly(new Script.Row("a", 2));
    }
  }

  @Test
  void anEarlierGapThatPublishedNothingHidesNoValue() throws Exception {
    try (var run = new Recording(dir, 1, Script.class)) {
      commit(run.start(1, Set.of("in", "ledger")), List.of(new Script.Step("", "", "")));
      run.stop();
      run.append(
          new Entry.EpochCommitted(1, 2, 0, run.history.snapshots()),
          new Entry.Gap(2, Map.of("in", "lost", "ledger", "lost")),
          new Entry.Published(2));
      commit(run.start(1, Set.of("in", "ledger")), List.of(new Script.Step("", "a1", "")));

      assertThat(attempt(run.stop(), 3).unverified()).isEmpty();
      assertThat(only("add")).singleElement().matches(it -> it.has("undoes"));
    }
  }
}
