package dev.reprise.bench;

import dev.reprise.fixtures.Minio;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the repository's other commands. */
public final class Programs {
  private Programs() {}

  static Path inHome(String name) {
    return Path.of(System.getProperty("reprise.home"), name);
  }

  /** A command that more words can be added to. */
  public static List<String> command(String program, Object... arguments) {
    var words = new ArrayList<>(List.of(inHome(program).toString()));
    Arrays.stream(arguments).map(Object::toString).forEach(words::add);
    return words;
  }

  /** A checkout's own command, which must not be given this one's jar. */
  static List<String> reprise(@Nullable Path checkout, Object... arguments) {
    List<String> words = command("reprise", arguments);
    if (checkout != null) {
      words.set(0, checkout.toAbsolutePath().resolve("reprise").toString());
      words.addAll(0, List.of("env", "-u", "REPRISE_JAR"));
    }
    return words;
  }

  /** Shows the command's output as it comes, and returns it. Throws unless the command succeeds. */
  static String run(List<String> command) throws IOException, InterruptedException {
    return finish(start(command), command, line -> System.out.println("  " + line));
  }

  /** As {@link #run}, but it shows only the errors of a command that fails. */
  public static String runQuietly(List<String> command) throws IOException, InterruptedException {
    Path errors = Files.createTempFile("reprise-bench-", ".log");
    try {
      return finish(builder(command).redirectError(errors.toFile()).start(), command, _ -> {});
    } catch (IOException e) {
      throw new IOException(Files.readString(errors) + e.getMessage(), e);
    } finally {
      Files.delete(errors);
    }
  }

  static Process start(List<String> command) throws IOException {
    return builder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private static ProcessBuilder builder(List<String> command) {
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(Minio.environment());
    String trustStore = System.getProperty(Minio.TRUST_STORE);
    if (trustStore != null) {
      String option = "-D" + Minio.TRUST_STORE + "=" + trustStore;
      builder.environment().merge("JAVA_TOOL_OPTIONS", option, (old, added) -> old + " " + added);
    }
    return builder;
  }

  static String finish(Process process, List<String> command, Consumer<String> show)
      throws IOException, InterruptedException {
    var output = new StringBuilder();
    try (var lines = process.inputReader()) {
      lines.lines().forEach(show.andThen(line -> output.append(line).append('\n')));
    }
    if (process.waitFor() != 0) {
      throw new IOException(
          "this exited with %d: %s".formatted(process.exitValue(), String.join(" ", command)));
    }
    return output.toString();
  }

  /** A field of {@code /proc/PID/status}. */
  static String status(long pid, String field) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException("process " + pid + " has ended"));
  }
}
