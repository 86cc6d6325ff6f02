package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.replay.audit.Sampler;
import dev.reprise.replay.audit.Sampler.Sampled;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a sample in a JVM of its own, at the lowest priority. There the pipeline's code can't take
 * a core, the heap or the compiler from the node's tasks, and it can be stopped at any moment.
 */
record SampleProcess(String store, Path dir) implements BackgroundAudit.Runner {
  private static final Duration LONGEST = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final List<String> JVM =
      List.of(
          "-Xmx256m",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1",
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-OmitStackTraceInFastThrow",
          "-Xlog:disable",
          "--sun-misc-unsafe-memory-access=allow",
          "--enable-native-access=ALL-UNNAMED");

  @Override
  public @Nullable List<Sampled> sample(String pipeline, long epoch, BooleanSupplier busy)
      throws IOException, InterruptedException {
    Path folder = dir.resolve("audit");
    FileTrees.delete(folder);
    Path results = Files.createDirectories(folder).resolve("results");
    List<String> command = new ArrayList<>(List.of("nice", "-n", "19"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM);
    command.addAll(
        List.of("-Djava.io.tmpdir=" + folder, "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(SampleProcess.class.getName(), pipeline, Long.toString(epoch)));
    var builder = new ProcessBuilder(command).redirectOutput(results.toFile());
    builder.environment().put("REPRISE_STORE", store);
    Process process = builder.redirectError(Redirect.DISCARD).start();
    try {
      for (Duration left = LONGEST; !process.waitFor(POLL); left = left.minus(POLL)) {
        if (left.isNegative() || busy.getAsBoolean()) {
          return null;
        }
      }
      if (process.exitValue() != 0) {
        throw new IOException("its process exited with " + process.exitValue());
      }
      List<Sampled> samples = new ArrayList<>();
      for (String line : Files.readAllLines(results)) {
        samples.add(Json.parse(line.getBytes(UTF_8), Sampled.class));
      }
      return samples;
    } finally {
      process.destroyForcibly().waitFor();
      FileTrees.delete(folder);
    }
  }

  /** The other JVM. Its standard input ends when the node does. */
  public static void main(String[] args) throws IOException {
    Terminal.claimStandardOutput();
    Thread.ofPlatform().daemon().start(SampleProcess::stopWithNode);
    try (Store store = Stores.open(System.getenv("REPRISE_STORE"))) {
      Sampler.sample(
          store, args[0], Long.parseLong(args[1]), it -> Terminal.print(Terminal.json(it)));
    }
    System.exit(Exit.OK); // The pipeline's code may have left threads.
  }

  private static void stopWithNode() {
    try {
      System.in.readAllBytes();
    } catch (IOException _) {
      // It has gone all the same.
    }
    Runtime.getRuntime().halt(Exit.FAILED);
  }
}
