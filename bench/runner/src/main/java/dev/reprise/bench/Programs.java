package dev.reprise.bench;

import dev.reprise.fixtures.Minio;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the repository's other commands. */
final class Programs {
  private Programs() {}

  static Path inHome(String name) {
    return Path.of(System.getProperty("reprise.home"), name);
  }

  /** A command that more words can be added to. */
  static List<String> command(String program, Object... arguments) {
    var words = new ArrayList<>(List.of(inHome(program).toString()));
    Arrays.stream(arguments).map(Object::toString).forEach(words::add);
    return words;
  }

  /** Shows the command's output as it comes, and returns it. Throws unless the command succeeds. */
  static String run(List<String> command) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(Minio.environment());
    Process process = builder.start();
    var output = new StringBuilder();
    try (var lines = process.inputReader()) {
      lines
          .lines()
          .forEach(line -> {
            System.out.println("  " + line);
            output.append(line).append('\n');
          });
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
