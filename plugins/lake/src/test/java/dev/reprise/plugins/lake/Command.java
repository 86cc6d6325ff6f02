package dev.reprise.plugins.lake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.Minio;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the packaged command, which finds this plug-in as it does in a release. */
record Command(Path dir) {
  static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();

  ProcessBuilder builder(String... arguments) {
    var words = new ArrayList<>(List.of(REPOSITORY.resolve("reprise").toString()));
    words.addAll(List.of(arguments));
    var builder = new ProcessBuilder(words).directory(dir.toFile());
    builder.environment().putAll(Minio.environment());
    builder.environment().put("REPRISE_JAR", REPOSITORY + "/cli/target/reprise.jar");
    builder.environment().put("REPRISE_STORE", dir + "/store");
    return builder;
  }

  /** Returns the lines that it printed. It must succeed. */
  List<String> ok(String... arguments) throws IOException, InterruptedException {
    Path out = Files.createTempFile(dir, "command", ".out");
    Path err = Files.createTempFile(dir, "command", ".err");
    Process process =
        builder(arguments).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES) && process.exitValue() == 0)
          .as(
              "%s succeeds, but:%n%s%s",
              List.of(arguments), Files.readString(out), Files.readString(err))
          .isTrue();
      return Files.readAllLines(out);
    } finally {
      process.destroy();
    }
  }
}
