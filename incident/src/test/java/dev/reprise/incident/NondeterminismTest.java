package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.effects.code.CodeCheck;
import dev.reprise.effects.code.Finding;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Stage;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Habits;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records {@link Habits} here, and replays each operator in a JVM that differs all it can. */
@Tag("slow")
class NondeterminismTest {
  private static final int FIRST_EPOCH = 30;
  private static final List<String> OTHER_MACHINE =
      List.of(
          "-Duser.timezone=Pacific/Chatham",
          "-Duser.language=tr",
          "-Duser.country=TR",
          "-Dfile.encoding=ISO-8859-1",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-UseLibmIntrinsic",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=3",
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:ActiveProcessorCount=1",
          "-XX:TieredStopAtLevel=1",
          "-Xmx1g");

  @TempDir static Path dir;
  private static final Map<String, JsonNode> VERDICTS = new HashMap<>();

  /** Prints a verdict for each bundle. */
  public static void main(String[] bundles) throws Exception {
    for (String bundle : bundles) {
      System.out.write(Json.bytes(Replay.run(Path.of(bundle), null, null)));
      System.out.println();
    }
  }

  @BeforeAll
  static void recordHereAndReplayElsewhere() throws Exception {
    List<String> operators =
        Dataflow.of(new Habits(), Map.of()).stages().stream().map(Stage::name).toList();
    Map<String, Path> bundles = new HashMap<>();
    try (var recording = new Recording(dir, 1, Habits.class).start(1, Set.copyOf(operators))) {
      for (int id = 0; id < 200; id++) {
        var payment = new Payment(id, "a" + id % 37, "b", id, id);
        recording.feedLine(new String(Json.bytes(payment), UTF_8));
        if (id == FIRST_EPOCH - 1) {
          recording.commit();
        }
      }
      recording.commit().stop();
      for (String operator : operators) {
        bundles.put(operator, recording.fetch(new Selection.Task(operator, 2, 2, 0)));
      }
    }
    Path otherLocaleData = bundles.remove("localeData");
    replay(bundles, "-Dnothing");
    replay(Map.of("localeData", otherLocaleData), "-Djava.locale.providers=SPI");
  }

  private static void replay(Map<String, Path> bundles, String option) throws Exception {
    List<String> command = new ArrayList<>(OTHER_MACHINE);
    command.addFirst(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of(option, "-cp", System.getProperty("java.class.path")));
    command.add(NondeterminismTest.class.getName());
    bundles.values().forEach(file -> command.add(file.toString()));
    Process other = new ProcessBuilder(command).redirectError(dir.resolve("err").toFile()).start();
    var lines = new String(other.getInputStream().readAllBytes(), UTF_8).lines().iterator();
    assertEquals(0, other.waitFor(), Files.readString(dir.resolve("err")));
    for (String operator : bundles.keySet()) {
      VERDICTS.put(operator, Json.parse(lines.next().getBytes(UTF_8), JsonNode.class));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "math",
        "zone",
        "charset",
        "random",
        "message",
        "suppressed",
        "sorted",
        "collections"
      })
  void replaysIdentically(String operator) {
    JsonNode verdict = VERDICTS.get(operator);
    assertEquals("identical", verdict.get("verdict").asText(), verdict.toString());
    assertEquals(200 - FIRST_EPOCH, verdict.get("events").asInt());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "salted",
        "identity",
        "field",
        "captured",
        "statics",
        "threads",
        "environment",
        "nanos",
        "secure",
        "trace",
        "localeData",
        "defaultText"
      })
  void divergesAtTheFirstEventThatShowsIt(String operator) {
    JsonNode verdict = VERDICTS.get(operator);
    assertEquals("diverged", verdict.get("verdict").asText(), verdict.toString());
    assertEquals(Habits.FROM - FIRST_EPOCH, verdict.get("divergence").get("event").asInt());
  }

  @Test
  void checkReportsTheMarkedLinesAndNoOthers() throws Exception {
    var marker = Pattern.compile("// ([a-z-]+)$");
    List<String> source =
        Files.readAllLines(Path.of("src/test/java/dev/reprise/replay/sample/Habits.java"));
    List<String> expected =
        IntStream.range(0, source.size())
            .boxed()
            .flatMap(
                i -> marker.matcher(source.get(i)).results().map(it -> (i + 1) + " " + it.group(1)))
            .toList();

    var findings = CodeCheck.of(Habits.class, List.of());

    assertEquals(
        expected,
        findings.stream()
            .sorted(Comparator.comparingInt(Finding::line))
            .map(it -> it.line() + " " + it.hazard())
            .toList());
    String first = findings.getFirst().toString();
    assertTrue(first.startsWith(Habits.class.getName() + "(Habits.java:"), first);
    assertTrue(first.contains("System.currentTimeMillis before any event; use"), first);
  }
}
