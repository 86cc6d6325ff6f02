package dev.reprise.plugins.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.Minio;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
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

  /** Returns once the node has joined its cluster. Closing the result kills it. */
  AutoCloseable startNode() throws Exception {
    Process node =
        builder("node", "--listen", "127.0.0.1:0", "--dir", "node")
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("node.log").toFile())
            .start();
    AutoCloseable kill = () -> node.destroyForcibly().waitFor();
    try {
      while (!untilOk("nodes").contains("127.0.0.1:")) {}
      return kill;
    } catch (Exception | AssertionError e) {
      try (kill) {
        throw e;
      }
    }
  }

  /** Runs it until it succeeds, and returns what it then printed. */
  String untilOk(String... arguments) throws IOException, InterruptedException {
    for (Instant deadline = Instant.now().plusSeconds(300); ; ) {
      Process process = builder(arguments).redirectErrorStream(true).start();
      String said = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() == 0) {
        return said;
      }
      assertThat(Instant.now())
          .as("%s succeeds, but:%n%s", List.of(arguments), said)
          .isBefore(deadline);
    }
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
