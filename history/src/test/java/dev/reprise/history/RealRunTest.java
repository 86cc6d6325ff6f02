package dev.reprise.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Stage;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The corrected output of one ordered input is that of a real run of the fix, whatever it changes.
 */
@Tag("slow")
class RealRunTest {
  private static final int LINES = 4_000;
  private static final List<String> STAGES =
      List.of("none", "none", "thin 3", "thin 5", "quiet 15", "quiet 40", "window 25");

  @TempDir Path dir;

  static Stream<Arguments> fixes() {
    Stream<Arguments> known =
        Stream.of(
                "b=quiet 15 > a=thin 3,b=quiet 15",
                "a=thin 3 > a=thin 3,b=quiet 15",
                "a=window 25 > a=window 25,b=quiet 40",
                "a=thin 3 > a=quiet 15",
                "a=thin 3,b=quiet 40,c=quiet 40,lag=7,least=90 > a=thin 5,b=quiet 40,c=quiet"
                    + " 40,least=90",
                "a=quiet 15,lag=7 > a=quiet 15,b=quiet 40,lag=7",
                "a=thin 3,b=quiet 40,lag=7 > a=quiet 15,b=quiet 40,lag=7",
                "a=quiet 15,lag=7,least=30 > a=quiet 15",
                "a=quiet 15,least=90 > a=quiet 15",
                "a=quiet 15,b=quiet 40,least=50 > a=quiet 40,b=quiet 15",
                "a=quiet 15,b=window 25 > a=quiet 15,b=window 25,lag=300",
                "a=quiet 15 > a=quiet 15,b=last 25",
                "a=quiet 15,b=last 25,lag=7 > a=quiet 40,b=last 25,lag=7",
                "a=pairs 20 > a=pairs 20,b=quiet 15",
                "a=pairs 20,lag=7 > a=pairs 20,b=quiet 15,lag=7",
                "a=pairs 20,b=quiet 15,least=30,lag=7 > a=pairs 20,b=quiet 40,lag=7",
                "a=pairs 20 > a=pairs 20,b=last 25",
                "b=pairs 9,c=quiet 15 > a=thin 3,b=pairs 9,c=quiet 15",
                "b=pairs 9,c=quiet 15 > a=pairs 20,b=pairs 9,c=quiet 15",
                "a=inner 20,b=inner 9 > a=inner 20,b=inner 9,c=quiet 15",
                "a=inner 20,b=window 25 > a=inner 20,b=quiet 15",
                "a=inner 20,b=window 25,lag=7 > a=inner 20,b=quiet 15,lag=7",
                "a=shared 25,b=window 25 > a=shared 25,b=quiet 15",
                "a=shared 25 > a=shared 25,b=quiet 15",
                "a=shared 25,b=quiet 40 > a=shared 25,b=quiet 15",
                "b=quiet 15 > a=shared 25,b=quiet 15",
                "a=shared 25,b=quiet 15,least=30 > a=shared 25,b=quiet 15")
            .flatMap(it ->
                Stream.of(1, 2)
                    .filter(width -> width == 1 || !it.contains("b="))
                    .map(width -> Arguments.of(it, width)));
    return Stream.concat(
        known,
        IntStream.range(0, Integer.getInteger("real-runs", 4)).mapToObj(RealRunTest::randomFix));
  }

  /**
   * With two tasks, only an operator that reads the source has an order that is always the same.
   */
  private static Arguments randomFix(int seed) {
    var random = new SplittableRandom(seed);
    int width = random.nextInt(4) == 0 ? 2 : 1;
    Map<String, List<String>> choices =
        new TreeMap<>(Map.of("least", List.of("0", "30", "90"), "lag", List.of("0", "7", "300")));
    (width == 1 ? List.of("a", "b", "c") : List.of("a")).forEach(it -> choices.put(it, STAGES));
    List<String> bug = new ArrayList<>();
    List<String> fix = new ArrayList<>();
    choices.forEach((name, values) -> {
      bug.add(name + "=" + values.get(random.nextInt(values.size())));
      fix.add(
          random.nextInt(5) < 3
              ? bug.getLast()
              : name + "=" + values.get(random.nextInt(values.size())));
    });

    return Arguments.of(String.join(",", bug) + " > " + String.join(",", fix), width);
  }

  @ParameterizedTest
  @MethodSource("fixes")
  void theCorrectedOutputIsThatOfARealRun(String change, int width) throws Exception {
    var random = new Random(1);
    compare(
        change,
        width,
        "?rate=20000",
        LINES / 4,
        IntStream.range(0, LINES)
            .mapToObj(
                i -> new Bank.Payment(i, "a" + random.nextInt(12), "", i, random.nextInt(100)))
            .toList());
  }

  /**
   * The fix drops the record at 150. After it, b has the watermark 149 with either lag, and
   * production's next step is a timer. The timer at 140, which production fired earlier, is still
   * due.
   */
  @Test
  void aTaskThatMeetsProductionsWatermarkByChanceFirstFiresItsTimers() throws Exception {
    compare(
        "a=thin 3,b=quiet 40,c=quiet 40,lag=7 > a=thin 2,b=quiet 40,c=quiet 40",
        1,
        "",
        0,
        Stream.of("p 100", "q 103", "r 120", "r 150", "s 157", "t 300")
            .map(it -> it.split(" ", -1))
            .map(it -> new Bank.Payment(0, it[0], "", Long.parseLong(it[1]), 1))
            .toList());
  }

  /**
   * Production's filter leaves only watermarks, which need not wait to hear from the source's empty
   * task. The records that the fix lets through would have.
   */
  @ParameterizedTest
  @ValueSource(strings = {"", "?rate=2000"})
  void recordsThatAFixAddsBeforeAnEmptyTaskHasSpokenArePaced(String rate) throws Exception {
    compare(
        "a=quiet 15,least=90,gate=" + dir.resolve("gate") + " > a=quiet 15",
        2,
        rate,
        0,
        IntStream.range(0, 200)
            .mapToObj(i -> new Bank.Payment(i, "a" + i % 7, "", 3L * i, i == 150 ? 95 : 1))
            .toList());
  }

  /** Production restarts after so many events, unless that is 0. */
  private void compare(
      String change, int width, String rate, int restartAfter, List<Bank.Payment> payments)
      throws Exception {
    Map<String, String> bug = parameters(change.split(" > ", -1)[0]);
    Map<String, String> fix = parameters(change.split(" > ", -1)[1]);
    Path file = Files.createDirectory(dir.resolve("file"));
    Files.write(
        file.resolve("a.jsonl"),
        payments.stream().map(it -> new String(Json.bytes(it), UTF_8)).toList());

    try (var production = start("production", bug, file + rate, width);
        var real = start("real", fix, file.toString(), width)) {
      if (bug.containsKey("gate")) {
        production.awaitEvents(payments.size());
        Files.createFile(Path.of(bug.get("gate")));
      }
      if (restartAfter > 0) {
        production.commitAfter(restartAfter).start(width, operators(bug));
      }
      production.commitToTheEnd().stop();
      real.commitToTheEnd().stop();

      assertThat(attempt(production, Map.of("unused", "")).toString()).startsWith("identical");
      attempt(production, fix);
      Map<String, Integer> surplus = new TreeMap<>();
      new Published(production)
          .corrected(dir.resolve("corrections"))
          .lines("running")
          .forEach(it -> surplus.merge(it, 1, Integer::sum));
      new Published(real).lines("running").forEach(it -> surplus.merge(it, -1, Integer::sum));
      surplus.values().removeIf(it -> it == 0);
      assertThat(surplus.entrySet().stream().limit(6))
          .as(
              "%s of %s lines, with %s at %s",
              surplus.size(), new Published(real).lines("running").size(), change, width)
          .isEmpty();
    }
  }

  private static Map<String, String> parameters(String text) {
    Map<String, String> all =
        new HashMap<>(Map.of("a", "none", "b", "none", "c", "none", "least", "0", "lag", "0"));
    for (String pair : text.split(",", -1)) {
      all.put(pair.substring(0, pair.indexOf('=')), pair.substring(pair.indexOf('=') + 1));
    }
    return all;
  }

  private Recording start(String name, Map<String, String> parameters, String input, int width)
      throws IOException {
    return new Recording(dir.resolve(name), 1)
        .set(parameters)
        .use(Stages.class, Map.of("file", input))
        .start(width, operators(parameters));
  }

  private static Set<String> operators(Map<String, String> parameters) {
    return Dataflow.of(new Stages(), parameters).stages().stream()
        .map(Stage::name)
        .collect(toSet());
  }

  private Trial attempt(Recording run, Map<String, String> parameters) throws Exception {
    Files.deleteIfExists(dir.resolve("corrections"));
    return Trial.run(
        run.store,
        Recording.NAME,
        new Trial.Subject(null, new Answers().set(parameters)),
        EpochRange.fromEpoch(1),
        dir.resolve("corrections"),
        Progress.NONE);
  }
}
