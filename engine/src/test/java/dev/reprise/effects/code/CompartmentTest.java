package dev.reprise.effects.code;

import static dev.reprise.effects.code.HabitsJar.call;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.Origin;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompartmentTest {
  private static final Origin ORIGIN = new Origin(1_000_000, 1, 2, true);

  @TempDir Path dir;
  private Path jar;

  @BeforeEach
  void pack() throws IOException {
    jar =
        HabitsJar.pack(
            dir,
            LibraryHabits.class,
            Map.of(
                LibraryHabits.Greeter.class, LibraryHabits.Hello.class,
                Driver.class, LibraryHabits.Database.class));
  }

  @Test
  void constructorsDefineAndInitializersFindTheJarsServicesOnAnyThread() throws IOException {
    ClassLoader own = Thread.currentThread().getContextClassLoader();
    try (var code = PipelineCode.load(jar)) {
      PipelineDefinition definition = code.get();
      Dataflow.of(definition, Map.of());
      assertEquals(List.of(1L, 1L, 1L), call(definition, "services", ""));
      assertInstanceOf(ExceptionInInitializerError.class, call(definition, "broken", ""));
    }
    assertSame(own, Thread.currentThread().getContextClassLoader());
  }

  @Test
  void anEventDrawsTheSameWhetherOrNotItIsTheOneThatInitializesAClass() throws IOException {
    try (var code = PipelineCode.load(jar)) {
      PipelineDefinition definition = code.get();
      Object first =
          RedirectsTest.during(
              ORIGIN,
              5,
              () -> {
                long since = (long) ((List<?>) call(definition, "constants", "")).getFirst();
                assertTrue(Math.abs(since - ORIGIN.clock()) < 60_000);
                call(definition, "broken", "");
                return call(definition, "draw", "");
              });
      assertEquals(first, RedirectsTest.during(ORIGIN, 5, () -> call(definition, "draw", "")));
    }
  }

  @Test
  void propertiesAreTheJdksAndThePipelinesOwn() throws IOException {
    List<Object> unset = Arrays.asList(null, null, null, -1L);
    System.setProperty("org.slf4j.simpleLogger.launchers", "1");
    System.setProperty("operators.own", "1");
    try (var one = PipelineCode.load(jar);
        var other = PipelineCode.load(jar)) {
      assertEquals(unset, call(one.get(), "get", "org.slf4j.simpleLogger.launchers"));
      assertEquals(unset, call(one.get(), "get", "operators.own"));
      assertEquals(
          System.getProperty("os.name"), ((List<?>) call(one.get(), "get", "os.name")).getFirst());

      call(one.get(), "set", "library.level");
      assertEquals(List.of("7", "7", 7, 7L), call(one.get(), "get", "library.level"));
      assertEquals(unset, call(other.get(), "get", "library.level"));
      assertNull(System.getProperty("library.level"));
    } finally {
      System.clearProperty("org.slf4j.simpleLogger.launchers");
      System.clearProperty("operators.own");
    }
  }

  @Test
  void eachCopyHasATemporaryFolderThatGoesWithIt() throws IOException {
    try (var production = PipelineCode.load(jar)) {
      Path live = (Path) call(production.get(), "temporary", "native.so");
      Path replayed;
      try (var replay = PipelineCode.load(jar)) {
        replayed = (Path) call(replay.get(), "temporary", "native.so");
      }
      assertNotEquals(live, replayed);
      assertFalse(Files.exists(replayed.getParent()));
      assertTrue(Files.exists(live));
    }
  }

  @Test
  void eachCopyFindsItsOwnDriverAndLeavesNoneBehind() throws IOException {
    for (int attempt = 0; attempt < 3; attempt++) {
      PipelineDefinition definition;
      try (var code = PipelineCode.load(jar)) {
        definition = code.get();
        Object driver = assertInstanceOf(Driver.class, call(definition, "driver", ""));
        assertSame(definition.getClass().getClassLoader(), driver.getClass().getClassLoader());
        assertNotEquals(0L, call(definition, "drivers", ""));
      }
      assertEquals(0L, call(definition, "drivers", ""));
    }
  }

  @Test
  void confinedCodeComputesButReachesNothing() throws IOException {
    try (var code = PipelineCode.confined(jar)) {
      Dataflow.of(code.get(), Map.of());
      assertEquals("ab0", call(code.get(), "compute", "b"));
      assertNull(code.refused());
    }
    Path file = dir.resolve("changed");
    for (String way :
        ("writer printer files log process socket driver reference constructor method handle"
                + " filePrinter fileStream formatter made zip crypto url")
            .split(" ", -1)) {
      try (var code = PipelineCode.confined(jar)) {
        call(code.get(), way, file.toString());
        assertNotNull(code.refused(), way);
        assertFalse(Files.exists(file), way);
      }
    }
  }
}
