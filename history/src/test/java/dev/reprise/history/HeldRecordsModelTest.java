package dev.reprise.history;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.incident.Recording;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Barriers, kills and rescales that fall among long series of timers change nothing that a key
 * sees, and no tool's answer. {@code -Dheld-records=N} runs N seeds of each kind.
 */
class HeldRecordsModelTest {
  private static final Set<String> ALL = Set.of("in", "readings", "meter", "count");
  private static final List<String> SHAPES =
      List.of("expiring past", "window past", "window", "", "expiring window");
  private static final int LEAPS = 3;

  public record Reading(String key, long time, long amount) {}

  /** Each key ticks every 10 ms of event time, and shows all that it can observe. */
  public static final class Meters extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      long nanos = Long.parseLong(pipeline.parameter("nanos"));
      long bonus = Long.parseLong(pipeline.parameter("bonus", "0"));
      long dropped = Long.parseLong(pipeline.parameter("dropped", "-1"));
      long period = Long.parseLong(pipeline.parameter("period", "10"));
      long unit = Long.parseLong(pipeline.parameter("unit", "1"));
      String shape = pipeline.parameter("shape");
      List.of("large", "running", "turnover")
          .forEach(pipeline.read("in", String.class).untimed().filter(_ -> false)::writeTo);
      var keyed =
          pipeline
              .read("readings", Reading.class)
              .eventTime(Reading::time, Duration.ZERO)
              .filter(it -> it.amount() != dropped)
              .map(
                  Reading.class,
                  it -> new Reading(it.key(), it.time(), unit * (it.amount() + bonus)))
              .keyBy(Reading::key);
      Flow<String> seen =
          (shape.contains("expiring") ? keyed.expireAfter(Duration.ofMillis(700)) : keyed)
              .<Long, String>process(
                  "meter",
                  Long.class,
                  String.class,
                  (it, state, out) -> {
                    out.emit(
                        "%s read %s at %s by %s"
                            .formatted(it.key(), state.get(), it.time(), state.watermark()));
                    long amount = it.amount() / unit;
                    state.set(amount + (state.get() == null ? 0 : state.get()));
                    state.wakeAt(it.time() + (shape.contains("past") && amount % 5 == 0 ? -3 : 10));
                  },
                  (key, state, out) -> {
                    LockSupport.parkNanos(nanos);
                    out.emit("%s tick %s at %s".formatted(key, state.get(), state.time()));
                    if (state.watermark() != Long.MAX_VALUE) {
                      state.wakeAt(state.time() + period);
                    }
                  });
      seen.writeTo(
          "posted",
          shape.equals("keyed")
              ? Format.<String>envelope(Format.json(), (_, envelope) -> envelope.key("all"))
              : Format.json());
      seen.map(String.class, _ -> UUID.randomUUID().toString()).writeTo("large");
      if (shape.contains("window")) {
        seen.keyBy(_ -> "all")
            .window(Windows.tumbling(Duration.ofMillis(500)))
            .aggregate("count", String.class, Aggregate.count(), (_, w, n) -> w + " has " + n)
            .writeTo("turnover");
      }
    }
  }

  @TempDir Path dir;
  private SplittableRandom random;
  private String shape;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("held-records", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void barriersAmongTimersChangeNoResultAndNoVerdict(int seed) throws Exception {
    writeInput(seed);
    try (var run = start("slow", width(), slow())) {
      int holds = 0;
      while (!hasEnded(run)) {
        holds += holds(run.commitAfter(0)) ? 1 : 0;
      }
      run.stop();

      assertThat(holds).isPositive();
      assertSameResults(new Published(run), Map.of());
      assertAudited(run);
      assertThat(tryWith(run, Map.of()).toString()).startsWith("identical");
      assertThat(tryWith(run, Map.of("nanos", "0")).toString()).startsWith("identical");
      for (var fix : List.of(Map.of("bonus", "1"), Map.of("dropped", "3", "period", "7"))) {
        var quick = new HashMap<>(fix);
        quick.put("nanos", "0");
        var _ = tryWith(run, quick);
        assertSameResults(new Published(run).corrected(corrections(quick)), fix);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norDoKillsAndRescales(int seed) throws Exception {
    writeInput(seed);
    try (var run = start("slow", width(), slow())) {
      int restarts = 0;
      long restartedAt = 0;
      while (!hasEnded(run)) {
        if (holds(run.commitAfter(0)) && (restarts == 0 || random.nextBoolean())) {
          run.awaitEvents(random.nextInt(2)).start(width(), ALL);
          restarts++;
          restartedAt = run.history.lastEpoch() + 1;
        }
      }
      run.stop();

      assertThat(restarts).isPositive();
      assertSameResults(new Published(run), Map.of());
      assertAudited(run);
      assertThat(tryWith(run, Map.of()).toString()).startsWith("identical");
      assertThat(tryWith(run, Map.of("nanos", "0")).toString()).startsWith("identical");
      var fix = Map.of("period", "7", "nanos", "0");
      var _ = tryWith(run, fix);
      assertSameResults(new Published(run).corrected(corrections(fix)), fix);
      assertThatThrownBy(() -> tryWith(run, Map.of("bonus", "1", "nanos", "0")))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("meter held records");
      var among = EpochRange.fromEpoch(restartedAt);
      var subject = new Trial.Subject(null, new Answers().set(Map.of("unit", "2", "nanos", "0")));
      assertThatThrownBy(
              () -> Trial.run(run.store, Recording.NAME, subject, among, null, Progress.NONE))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("begins with records that meter held");
    }
  }

  /** Each version's map and function cancel out, so a record that meets both is wrong. */
  @ParameterizedTest
  @MethodSource("seeds")
  void norDoTheUpgradesThatAreAccepted(int seed) throws Exception {
    writeInput(seed);
    try (var run = start("slow", width(), slow())) {
      int refused = 0;
      for (long unit = 2; !hasEnded(run); unit++) {
        Submission was = run.commitAfter(0).history.committed().submission();
        var parameters = new HashMap<>(was.parameters());
        parameters.put("unit", Long.toString(unit));
        var is =
            new Submission(
                was.name(), was.code(), parameters, was.inputs(), was.outputs(), 1, was.capture());
        List<TaskSnapshot> state = run.history.snapshots();
        assertThat(UpgradeCheck.refusalOfHeld(was, state, was, _ -> false)).isNull();
        assertThat(UpgradeCheck.refusalOfHeld(was, state, is, "meter"::equals)).isNull();
        if (UpgradeCheck.refusalOfHeld(was, state, is, _ -> false) != null) {
          refused++;
        } else if (unit % 3 == 0 || holds(run)) {
          run.restartWith(parameters).start(width(), ALL);
        }
      }
      run.stop();

      assertSameResults(new Published(run), Map.of());
      assertThat(refused).isPositive();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recordsOfMergedPartitionsAreEachHandledOnce(int seed) throws Exception {
    writeInput(seed);
    List<String> lines = Files.readAllLines(dir.resolve("readings/a"));
    var halves = lines.stream().collect(groupingBy(_ -> random.nextBoolean() ? "a" : "b"));
    for (var half : halves.entrySet()) {
      Files.write(dir.resolve("readings").resolve(half.getKey()), half.getValue());
    }
    boolean restarts = seed % 2 == 0;
    try (var run = start("slow", 2, slow())) {
      while (!hasEnded(run)) {
        if (holds(run.commitAfter(0)) && restarts) {
          run.start(width(), ALL);
        }
      }
      run.stop();

      assertThat(new Published(run).lines("posted"))
          .filteredOn(it -> it.contains(" read "))
          .hasSameSizeAs(lines);
      assertAudited(run);
      assertThat(tryWith(run, Map.of("nanos", "0")).toString()).startsWith("identical");
    }
  }

  @Test
  void aHeldRecordIsTracedToItsLineAndLimitsUpgrades() throws Exception {
    shape = "";
    Files.write(
        Files.createDirectory(dir.resolve("readings")).resolve("a"),
        List.of(line("k0", 0, 1), line("k0", 20_000, 2), line("k0", 20_001, 3)));
    random = new SplittableRandom(0);
    try (var run = start("slow", 2, slow())) {
      while (!holds(run.commitAfter(0))) {
        assertThat(hasEnded(run)).isFalse();
      }
      Plan plan = run.history.version().plan();
      var inputs = Map.of("in", "/in", "readings", "/readings");
      var ordered = Map.of("in", "/in?after=readings", "readings", "/readings");
      List<TaskSnapshot> held = run.history.snapshots();
      assertThat(UpgradeCheck.refusal(plan, held, inputs, plan, inputs, List.of())).isNull();
      assertThat(UpgradeCheck.refusal(plan, held, inputs, plan, ordered, List.of()))
          .startsWith("meter holds records");
      var others = plan.operators().stream().filter(it -> !it.name().equals("meter")).toList();
      var without = new Plan(plan.keyGroups(), others);
      assertThat(UpgradeCheck.refusal(plan, held, inputs, without, inputs, List.of("meter")))
          .startsWith("meter holds records");
      for (String changed : List.of("window", "keyed")) {
        Plan next =
            Dataflow.of(new Meters(), Map.of("shape", changed, "nanos", "0"))
                .plan(2, Map.of())
                .withKeyGroupsOf(plan);
        assertThat(UpgradeCheck.refusal(plan, held, inputs, next, inputs, List.of()))
            .as(changed)
            .startsWith("meter holds records");
      }
      run.commitToTheEnd().stop();

      for (String time : List.of("20000", "20001")) {
        String id = run.find("at " + time + " by").getFirst().id();
        Path chain = run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.CHEAP));
        assertThat(Lineage.of(chain).causes().getLast().toString())
            .contains("readings", "\"time\":" + time);
        assertThat(Recording.linesOfOwnEvents(chain, null, new Answers())).contains("at " + time);
        var fix = new Answers().set(Map.of("bonus", "1", "nanos", "0"));
        assertThatThrownBy(() -> Recording.linesOfOwnEvents(chain, null, fix))
            .isInstanceOf(CannotVerify.class)
            .hasMessageContaining("held records");
      }
    }
  }

  @Test
  void nothingIsHeldBeforeAnOutputWhoseKeysARescaleWouldShare() throws Exception {
    shape = "keyed";
    Files.write(
        Files.createDirectory(dir.resolve("readings")).resolve("a"),
        List.of(line("k0", 0, 1), line("k0", 20_000, 2)));
    random = new SplittableRandom(0);
    try (var run = start("slow", 1, slow())) {
      while (!hasEnded(run)) {
        assertThat(holds(run.commitAfter(0))).isFalse();
      }
    }
  }

  /** Runs of close records, with a leap over some thousand timers after each. */
  private void writeInput(int seed) throws Exception {
    random = new SplittableRandom(seed);
    shape = SHAPES.get(seed % SHAPES.size());
    int keys = 1 + random.nextInt(6);
    List<String> lines = new ArrayList<>();
    long time = 0;
    for (int part = 0; part <= LEAPS; part++) {
      for (int i = 20 + random.nextInt(part == 1 ? 3000 : 30); i > 0; i--) {
        time += random.nextInt(3);
        lines.add(line("k" + random.nextInt(keys), time, random.nextInt(10)));
      }
      time += 20_000 / keys;
    }
    Files.write(Files.createDirectory(dir.resolve("readings")).resolve("a"), lines);
  }

  /**
   * Whether a window finds the result of a timer in the past late is certain only with one task.
   */
  private int width() {
    return shape.equals("window past") ? 1 : 1 + random.nextInt(3);
  }

  private static String line(String key, long time, long amount) {
    return "{\"key\":\"%s\",\"time\":%s,\"amount\":%s}".formatted(key, time, amount);
  }

  private static Map<String, String> slow() {
    return Map.of("nanos", "300000");
  }

  private Recording start(String name, int parallelism, Map<String, String> more) throws Exception {
    var parameters = new HashMap<>(Map.of("shape", shape, "nanos", "0"));
    parameters.putAll(more);
    return new Recording(dir.resolve(name), 1)
        .passingRecordsAfter(Duration.ofMillis(random.nextInt(130)))
        .set(parameters)
        .use(Meters.class, Map.of("readings", dir.resolve("readings").toString()))
        .start(parallelism, ALL);
  }

  private static boolean holds(Recording run) {
    return run.history.snapshots().stream().anyMatch(TaskSnapshot::holdsRecords);
  }

  private static boolean hasEnded(Recording run) {
    return run.history.lastEpoch() > 0
        && run.history.snapshots().stream()
            .allMatch(it -> it.drained() || it.operator().equals("in"));
  }

  /** Compares with a run that has no barrier until its input has ended. */
  private void assertSameResults(Published actual, Map<String, String> fix) throws Exception {
    try (var unbroken = start("unbroken " + fix, 1, fix)) {
      var expected = new Published(unbroken.pause().commitToTheEnd().stop());
      assertThat(actual.lines("turnover"))
          .containsExactlyInAnyOrderElementsOf(expected.lines("turnover"));
      if (fix.isEmpty()) {
        assertThat(byKey(actual)).isEqualTo(byKey(expected));
      } else { // Corrections come after all other lines.
        assertThat(actual.lines("posted").stream().sorted().toList())
            .isEqualTo(expected.lines("posted").stream().sorted().toList());
      }
    }
  }

  private static Map<String, List<String>> byKey(Published lines) {
    return lines.lines("posted").stream()
        .collect(groupingBy(it -> it.substring(0, it.indexOf(' '))));
  }

  private static void assertAudited(Recording run) throws Exception {
    List<Verdict> verdicts = new ArrayList<>();
    Auditor.audit(run.store, Recording.NAME, verdicts::add);
    assertThat(verdicts).isNotEmpty().allMatch(it -> it.verdict() == Verdict.Outcome.IDENTICAL);
  }

  private Trial tryWith(Recording run, Map<String, String> fix) throws Exception {
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(null, new Answers().set(fix)),
        EpochRange.fromEpoch(1),
        corrections(fix),
        Progress.NONE);
  }

  private Path corrections(Map<String, String> fix) {
    return dir.resolve("corrections " + fix);
  }
}
