package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs a test's {@code main} in a JVM whose heap a modest input can fill. */
public final class SmallHeap {
  private SmallHeap() {}

  /** Returns what it printed. Its first argument is the folder. */
  public static String run(Class<?> main, Path dir, String... more) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:ActiveProcessorCount=2",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                dir.toString()));
    command.addAll(List.of(more));
    Path said = dir.resolve("said");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(said.toFile()).start();
    try {
      assertThat(process.waitFor(9, TimeUnit.MINUTES)).as("it has ended").isTrue();
      return Files.readString(said);
    } finally {
      process.destroyForcibly();
    }
  }
}
