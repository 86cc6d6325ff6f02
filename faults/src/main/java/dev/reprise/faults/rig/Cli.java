package dev.reprise.faults.rig;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs {@code ./reprise}. The system property {@code reprise.home} names the checkout, which must
 * have been packaged.
 *
 * @param environment added to this process's own
 */
public record Cli(Map<String, String> environment, Path scratch) {
  public static final Path HOME = Path.of(System.getProperty("reprise.home", ".")).toAbsolutePath();

  private static final long LIMIT_MINUTES = 15;

  public record Result(String command, int exit, String out, String err) {
    public Result orThrow() throws IOException {
      if (exit != 0) {
        throw new IOException(toString());
      }
      return this;
    }

    /** What {@code --json} printed. */
    public List<JsonNode> objects() throws IOException {
      return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(out).readAll();
    }

    @Override
    public String toString() {
      String text = err + out;
      return "`%s` exited with %d: %s"
          .formatted(
              command,
              exit,
              text.substring(0, Math.min(text.length(), 1500)).strip().replace('\n', ' '));
    }
  }

  /** A command that is ready to start, behind {@code wrapper}'s words. */
  public ProcessBuilder command(List<String> wrapper, List<?> arguments) {
    List<String> words = new ArrayList<>(wrapper);
    words.add(HOME.resolve("reprise").toString());
    arguments.forEach(argument -> words.add(argument.toString()));
    var builder = new ProcessBuilder(words).directory(scratch.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().putIfAbsent("REPRISE_JAR", HOME + "/cli/target/reprise.jar");
    builder.environment().putAll(environment);
    return builder;
  }

  public Result run(Object... arguments) throws IOException, InterruptedException {
    Path out = Files.createTempFile(scratch, "command", ".out");
    Path err = Files.createTempFile(scratch, "command", ".err");
    ProcessBuilder builder = command(List.of(), List.of(arguments));
    // An audit would use every core, and must not be what slows the nodes down.
    builder
        .environment()
        .put("JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2");
    Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      int exit = process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES) ? process.exitValue() : -1;
      return new Result(
          String.join(" ", builder.command()),
          exit,
          Files.readString(out),
          Files.readString(err).replaceFirst("NOTE: Picked up .*\n", ""));
    } finally {
      process.destroyForcibly();
      Files.deleteIfExists(out);
      Files.deleteIfExists(err);
    }
  }
}
