package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Stage;
import dev.reprise.incident.Recording;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Selection.Chain.Width;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds trials of generated changes to generated pipelines to a fresh run of the changed code. Each
 * seed chooses the operators, the change, the input, the parallelism, and where production restarts
 * or is rescaled. For more seeds, give {@code -Dgenerated-changes=200}.
 */
@Tag("slow")
class GeneratedChangesTest {
  private static final int LINES = 1_500;

  /** Their results don't depend on the order in which punctual records arrive. */
  private static final List<String> BY_TIME =
      List.of("none", "step", "window 25", "window 60", "spread 25", "session 9", "sorted");

  private static final List<String> BY_ORDER =
      List.of(
          "thin 3",
          "thin 5",
          "quiet 15",
          "quiet 40",
          "lapsing 20",
          "pairs 20",
          "inner 9",
          "shared 25",
          "last 25");

  /** What the input is like, which decides the operators that give the same in any real run. */
  private enum Input {
    ONE_ORDERED_FILE,
    FILES_WITHIN_THE_LAG,
    FILES_WITH_LATE_RECORDS
  }

  @TempDir Path dir;
  private SplittableRandom random;
  private Input input;
  private int width;

  static IntStream seeds() {
    int first = Integer.getInteger("first-seed", 0);
    return IntStream.range(first, first + Integer.getInteger("generated-changes", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneOrderedFileIsCorrectedToARealRun(int seed) throws Exception {
    generate(seed, Input.ONE_ORDERED_FILE);
    compareWithARealRun();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void mergedFilesAreCorrectedToARealRun(int seed) throws Exception {
    generate(seed, Input.FILES_WITHIN_THE_LAG);
    compareWithARealRun();
  }

  /**
   * No two real runs of these are alike, but the driver must come to just what production's did.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void aChangeThatDoesNothingIsIdenticalFromAnyEpoch(int seed) throws Exception {
    generate(seed, Input.FILES_WITH_LATE_RECORDS);
    try (Recording production = produce(pipeline())) {
      for (long from : List.of(1L, 2L, 3L)) {
        assertThat(attempt(production, Map.of("unused", ""), from).toString())
            .as(
                "%s at %s from %s",
                production.history.version().submission().parameters(), width, from)
            .startsWith("identical");
      }
    }
  }

  /** One task of the step has all the records, and its stamps speak for one that starts late. */
  @Test
  void timersBehindAStepOfSeveralTasksKeepTheirPlaces() throws Exception {
    generate(0, Input.ONE_ORDERED_FILE);
    width = 3;
    Path gate = dir.resolve("gate");
    var stages = Map.of("a", "step", "b", "ticket 15", "gate", gate.toString(), "gated", "a[1]");
    try (Recording production = start("production", stages, "?rate=2000")) {
      while (!Files.exists(gate)) {
        Thread.sleep(2);
      }
      production.commitToTheEnd().stop();
      assertThat(attempt(production, Map.of("unused", ""), 1).toString()).startsWith("identical");
    }
  }

  /** A chain has production's operators, so these changes add and remove none. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aChainShowsOnlyLinesOfARealRunOrCannotVerify(int seed) throws Exception {
    generate(seed, seed % 3 == 0 ? Input.FILES_WITHIN_THE_LAG : Input.ONE_ORDERED_FILE);
    Map<String, String> fix = pipeline();
    Map<String, String> bug = new TreeMap<>(fix);
    String name = pick(fix.keySet().stream().filter(it -> fix.get(it).matches(".*\\d")).toList());
    bug.put(name, fix.get(name).replaceAll("\\d+", pick(List.of("2", "50"))));
    try (Recording production = produce(bug);
        Recording real = start("real", fix, "").commitToTheEnd().stop()) {
      List<Finder.Match> lines = production.find("account");
      List<Width> widths = List.of(Width.CHEAP, Width.ALL);
      for (Width reach : lines.isEmpty() ? List.<Width>of() : widths) {
        Path chain = production.fetch(new Selection.Chain(lines.getLast().id(), null, reach));
        var printed = new ByteArrayOutputStream();
        Verdict verdict = Replay.run(chain, null, new Answers().set(fix), printed);
        // A chain on which every event matches still prints lines, and is held to them.
        if (verdict.verdict() == Verdict.Outcome.CANNOT_VERIFY
            && (name.equals("lag") || !verdict.toString().contains("every event matched"))) {
          assertThat(verdict.toString())
              .contains(name.equals("lag") ? "another lag" : "the chain lacks");
        } else {
          assertThat(printed.toString(StandardCharsets.UTF_8).lines())
              .as("%s > %s, %s", bug, fix, reach)
              .isSubsetOf(new Published(real).lines("running"));
        }
      }
    }
  }

  @Test
  void aChainCannotVerifyAnotherLag() throws Exception {
    generate(0, Input.ONE_ORDERED_FILE);
    try (Recording production = produce(Map.of("a", "quiet 15", "lag", "0"))) {
      String line = production.find("account").getLast().id();
      Path chain = production.fetch(new Selection.Chain(line, null, Width.CHEAP));
      assertThat(Replay.run(chain, null, new Answers().set(Map.of("lag", "300")), null).toString())
          .contains("cannot verify", "another lag");
    }
  }

  private void compareWithARealRun() throws Exception {
    Map<String, String> fix = pipeline();
    Map<String, String> bug = spoilt(fix);
    try (Recording production = produce(bug);
        Recording real = start("real", fix, "").commitToTheEnd().stop()) {
      Trial trial = attempt(production, fix, 1);
      assertThat(dir.resolve("corrections")).as("%s", trial).exists();
      List<String> corrected =
          new Published(production).corrected(dir.resolve("corrections")).lines("running");
      assertThat(surplus(corrected, new Published(real).lines("running")))
          .as("%s > %s at %s", bug, fix, width)
          .isEmpty();
    }
  }

  /** The first few lines that one side has more often than the other. */
  private static List<Map.Entry<String, Integer>> surplus(List<String> got, List<String> wanted) {
    Map<String, Integer> surplus = new TreeMap<>();
    got.forEach(it -> surplus.merge(it, 1, Integer::sum));
    wanted.forEach(it -> surplus.merge(it, -1, Integer::sum));
    return surplus.entrySet().stream().filter(it -> it.getValue() != 0).limit(6).toList();
  }

  private void generate(int seed, Input kind) throws IOException {
    random = new SplittableRandom(seed);
    input = kind;
    width = random.nextBoolean() ? 1 : random.nextInt(2, 4);
    boolean ordered = kind == Input.ONE_ORDERED_FILE;
    int files = ordered ? 1 : random.nextInt(1, 4);
    int strayOneIn = pick(List.of(2, 200));
    int accounts = pick(List.of(3, 12, 900));
    Map<Integer, List<String>> lines = new TreeMap<>();
    long time = 1000;
    for (int id = 0; id < LINES; id++) {
      time += random.nextInt(50) == 0 ? random.nextInt(200) : random.nextInt(3);
      long delay = ordered || random.nextInt(strayOneIn) > 0 ? 0 : random.nextInt(40);
      var payment =
          new Bank.Payment(
              id, "a" + random.nextInt(accounts), "", time - delay, random.nextInt(100));
      lines
          .computeIfAbsent(id % files, _ -> new ArrayList<>())
          .add(Json.MAPPER.writeValueAsString(payment));
    }
    Path folder = Files.createDirectory(dir.resolve("file"));
    for (var file : lines.entrySet()) {
      Files.write(folder.resolve(file.getKey() + ".jsonl"), file.getValue());
    }
  }

  /** Parameters of {@link Stages}. */
  private Map<String, String> pipeline() {
    Map<String, String> all = new TreeMap<>();
    boolean anyKind = input != Input.FILES_WITHIN_THE_LAG;
    for (String name : List.of("a", "b", "c")) {
      String stage = pick(anyKind && random.nextBoolean() ? BY_ORDER : BY_TIME);
      all.put(name, stage);
      boolean keepsOrder =
          List.of("none", "step").contains(stage) || (width == 1 && !stage.startsWith("spread"));
      anyKind &= keepsOrder || input == Input.FILES_WITH_LATE_RECORDS;
    }
    all.put("least", pick(List.of("0", "30", "90")));
    all.put(
        "lag",
        pick(
            input == Input.FILES_WITHIN_THE_LAG ? List.of("40", "300") : List.of("0", "7", "300")));
    return all;
  }

  /** Production may have had any pipeline, since only its fix must give one result. */
  private Map<String, String> spoilt(Map<String, String> fix) {
    Map<String, String> bug = new TreeMap<>(fix);
    while (bug.equals(fix) || random.nextBoolean()) {
      String name = pick(List.copyOf(fix.keySet()));
      bug.put(
          name,
          pick(
              switch (name) {
                case "least" -> List.of("0", "30", "90", "100");
                case "lag" -> List.of("0", "7", "300", "9000");
                default -> random.nextBoolean() ? BY_ORDER : BY_TIME;
              }));
    }
    return bug;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Runs for at least three epochs, and starts another attempt among them in half of all runs. */
  private Recording produce(Map<String, String> parameters) throws Exception {
    Recording run = start("production", parameters, pick(List.of("", "?rate=5000", "?rate=20000")));
    run.commitAfter(LINES / 5).commitAfter(0);
    if (random.nextBoolean()) {
      run.start(width == 1 ? 1 : random.nextInt(2, 4), operators(parameters));
    }
    return run.commitToTheEnd().stop();
  }

  private Recording start(String name, Map<String, String> parameters, String rate)
      throws IOException {
    return new Recording(dir.resolve(name), 1)
        .set(parameters)
        .use(Stages.class, Map.of("file", dir.resolve("file") + rate))
        .start(width, operators(parameters));
  }

  private static Set<String> operators(Map<String, String> parameters) {
    return Dataflow.of(new Stages(), parameters).stages().stream()
        .map(Stage::name)
        .collect(Collectors.toSet());
  }

  private Trial attempt(Recording run, Map<String, String> parameters, long from) throws Exception {
    Files.deleteIfExists(dir.resolve("corrections"));
    var subject = new Trial.Subject(null, new Answers().set(parameters));
    return Trial.run(
        run.store,
        Recording.NAME,
        subject,
        EpochRange.fromEpoch(from),
        dir.resolve("corrections"),
        Progress.NONE);
  }
}
