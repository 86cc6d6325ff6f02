package dev.reprise.effects.code;

import static dev.reprise.effects.code.HabitsJar.call;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.reprise.effects.Confined;
import dev.reprise.effects.code.org.slf4j.LoggerHabits;
import dev.reprise.engine.graph.PipelineCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfinedLoggerTest {
  private Path jar;
  private Path file;

  @BeforeEach
  void pack(@TempDir Path dir) throws IOException {
    jar = HabitsJar.pack(dir, LoggerHabits.class, Map.of());
    file = Files.copy(jar, dir.resolve("settings.jar"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream", "jar", "jar with a mode"})
  void aLoggerMayReadAFile(String way) throws IOException {
    try (var code = PipelineCode.confinedToReading(jar)) {
      assertThat(call(code.get(), way, file)).isEqualTo("opened");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "output stream, java.io.FileOutputStream.<init>",
    "channel, java.nio.file.Files.newOutputStream",
    "delete, java.io.File.delete"
  })
  void aLoggerMayNotWrite(String way, String refused) throws IOException {
    try (var code = PipelineCode.confinedToReading(jar)) {
      assertThat(catchThrowable(() -> call(code.get(), way, file)))
          .isInstanceOf(Confined.Refused.class);
      assertThat(code.refused()).isEqualTo(refused);
      assertThat(file).hasSameBinaryContentAs(jar);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleting stream", "deleting jar"})
  void aReadThatDeletesIsRefused(String way) throws IOException {
    try (var code = PipelineCode.confinedToReading(jar)) {
      Throwable thrown = catchThrowable(() -> call(code.get(), way, file));
      assertThat(file).exists();
      assertThat(thrown).isInstanceOf(Confined.Refused.class);
    }
  }
}
