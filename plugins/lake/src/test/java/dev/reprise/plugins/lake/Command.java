package dev.reprise.plugins.lake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.Minio;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Runs the packaged command, which finds this plug-in as it does in a release. */
record Command(Path dir) {
  static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** A command rightly gives up a node that a busy machine has stalled for some seconds. */
  private static final Pattern NODE_IS_SILENT =
      Pattern.compile(
          "reprise: (no cluster is up|lost the connection .* nothing was heard from it)");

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
    return String.join("\n", run(_ -> true, arguments));
  }

  /** Returns the lines that it printed. It must succeed once the node answers it. */
  List<String> ok(String... arguments) throws IOException, InterruptedException {
    return run(NODE_IS_SILENT.asPredicate(), arguments);
  }

  private List<String> run(Predicate<String> isTemporary, String... arguments)
      throws IOException, InterruptedException {
    Path out = Files.createTempFile(dir, "command", ".out");
    Path err = Files.createTempFile(dir, "command", ".err");
    for (Instant deadline = Instant.now().plus(PATIENCE); ; ) {
      Process process =
          builder(arguments).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      try {
        if (process.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS) && process.exitValue() == 0) {
          return Files.readAllLines(out);
        }
      } finally {
        process.destroy();
      }
      String failure = Files.readString(err);
      assertThat(isTemporary.test(failure) && Instant.now().isBefore(deadline))
          .as("%s succeeds, but:%n%s%s", List.of(arguments), Files.readString(out), failure)
          .isTrue();
    }
  }
}
