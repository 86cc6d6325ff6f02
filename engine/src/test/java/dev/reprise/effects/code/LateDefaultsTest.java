package dev.reprise.effects.code;

import static dev.reprise.effects.code.HabitsJar.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.ContextLoader;
import dev.reprise.effects.LiveOutside;
import dev.reprise.effects.Outside;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.engine.graph.PipelineCode;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A zone or locale that is set by code which a replay does not run is in the log. */
class LateDefaultsTest {
  private static final LogHeader HEADER =
      RedirectsTest.header(new Origin(1_000_000, 1, 2, true), LogHeader.RULES);
  private static final String DEFINED = "Europe/Oslo 1,5";

  private long event;
  private final LiveOutside live = new LiveOutside(() -> event, _ -> {});
  private final List<PipelineCode> loaded = new ArrayList<>();
  private Path jar;
  private PipelineCode production;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    jar = HabitsJar.pack(dir, ZoneHabits.class, Map.of());
    production = define(jar);
    live.begin(HEADER);
  }

  @AfterEach
  void close() throws IOException {
    live.close();
    for (PipelineCode code : loaded) {
      code.close();
    }
  }

  @Test
  void eachReadGetsWhatProductionsGot() throws IOException {
    List<Object> seen = new ArrayList<>();
    for (String zone : List.of("", "America/Lima", "Asia/Kabul", "")) {
      seen.add(handle(production, live, "read"));
      call(production.get(), "open", zone);
      seen.add(handle(production, live, "read"));
      event++;
    }
    Bytes readings = endCause();
    assertThat(seen).contains(DEFINED, "Asia/Tokyo 1.5", "America/Lima 1.5", "Asia/Kabul 1.5");

    PipelineCode code = define(jar);
    RecordedOutside replay = playing(readings);
    List<Object> replayed = new ArrayList<>();
    for (event = 0; event < 4; event++) {
      replayed.add(handle(code, replay, "read"));
      replayed.add(handle(code, replay, "read"));
    }
    assertThat(replayed).isEqualTo(seen);

    event = 2;
    Bytes slice = OutsideReadings.decode(readings).only(new TreeSet<>(Set.of(event))).encode();
    assertThat(handle(code, playing(slice), "read")).isEqualTo("America/Lima 1.5");
  }

  @Test
  void aFixThatBeginsToReadTheZoneGetsItInAnyLaterCause() throws IOException {
    handle(production, live, "help");
    endCause();
    event++;
    assertThat(handle(define(jar), playing(endCause()), "read")).isEqualTo("Africa/Lagos 1,5");
  }

  @Test
  void aCauseThatProductionLackedHasTheLastZoneUntilTheDefinitionSetsItAgain() throws IOException {
    call(production.get(), "open", "America/Lima");
    PipelineCode code = define(jar);
    RecordedOutside replay = playing(endCause());
    replay.play(Bytes.EMPTY, () -> -1);
    assertThat(handle(code, replay, "read")).isEqualTo("America/Lima 1.5");

    production.get().define(null);
    replay.play(endCause(), () -> event);
    assertThat(handle(code, replay, "read")).isEqualTo("Europe/Oslo 1.5");
  }

  @Test
  void aConstantHasTheZoneOfTheTimeAtWhichProductionMadeIt() throws IOException {
    handle(production, live, "early");
    call(production.get(), "open", "America/Lima");
    handle(production, live, "late");
    call(production.get(), "open", "Asia/Kabul");
    endCause();
    event++;

    PipelineCode code = define(jar);
    RecordedOutside replay = playing(endCause());
    assertThat(handle(code, replay, "early")).isEqualTo("Europe/Oslo");
    assertThat(handle(code, replay, "late")).isEqualTo("America/Lima");
    assertThat(handle(code, replay, "read")).isEqualTo("Asia/Kabul 1.5");
  }

  @Test
  void aConstantThatProductionHadNotMadeHasTheZoneOfTheReadThatItReplaces() throws IOException {
    call(production.get(), "open", "America/Lima");
    handle(production, live, "read");
    call(production.get(), "open", "Asia/Kabul");
    handle(production, live, "read");

    PipelineCode code = define(jar);
    RecordedOutside replay = playing(endCause());
    assertThat(handle(code, replay, "early")).isEqualTo("America/Lima");
    assertThat(handle(code, replay, "read")).isEqualTo("America/Lima 1.5");
    assertThat(handle(code, replay, "late")).isEqualTo("Asia/Kabul");
  }

  @Test
  void aConstantIsNotRecordedUnlessItsDefaultIs() {
    handle(production, live, "early");
    assertThat(OutsideReadings.decode(endCause()).defaults()).isEmpty();
  }

  @Test
  void aFixThatRemovesTheSetterOrRunsAnotherIsNotOverruled() throws IOException {
    call(production.get(), "open", "America/Lima");
    handle(production, live, "read");
    Bytes readings = endCause();
    assertThat(handle(define(jar), playing(readings), "help")).isEqualTo("Africa/Lagos 1.5");

    Path fix = Files.copy(jar, jar.resolveSibling("fix.jar"));
    try (var files = FileSystems.newFileSystem(fix)) {
      Files.delete(files.getPath(ZoneHabits.Client.class.getName().replace('.', '/') + ".class"));
    }
    assertThat(handle(define(fix), playing(readings), "read")).isEqualTo(DEFINED);
  }

  @Test
  void whatTheDefinitionSetsIsLeftToTheCodeThatIsReplayed() throws IOException {
    handle(production, live, "read");
    try (var undefined = PipelineCode.load(jar)) {
      assertThat(handle(undefined, playing(endCause()), "read")).isEqualTo("Asia/Tokyo 1,5");
    }
  }

  private PipelineCode define(Path file) throws IOException {
    PipelineCode code = PipelineCode.load(file);
    loaded.add(code);
    code.get().define(null);
    return code;
  }

  private static Object handle(PipelineCode code, Outside outside, String what) {
    outside.enter();
    try {
      return call(code.get(), what, "");
    } finally {
      outside.leave();
    }
  }

  /** As a task's thread does, which has the pipeline's loader. */
  private Bytes endCause() {
    try (var _ = new ContextLoader(production.get().getClass().getClassLoader())) {
      return live.readings();
    } finally {
      live.forget();
    }
  }

  private RecordedOutside playing(Bytes readings) {
    var outside = new RecordedOutside(HEADER);
    outside.play(readings, () -> event);
    return outside;
  }
}
