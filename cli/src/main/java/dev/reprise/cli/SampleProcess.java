package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.cluster.node.NodeFolder;
import dev.reprise.host.Thrown;
import dev.reprise.incident.audit.Sampler;
import dev.reprise.incident.audit.Sampler.Sampled;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a sample in a {@link SideProcess}. */
record SampleProcess(String store, Path dir) implements BackgroundAudit.Runner {
  private static final Duration LONGEST = Duration.ofMinutes(1);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final String THREW = ", as it threw ";
  private static final List<String> JVM =
      List.of(
          "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1");

  @Override
  public @Nullable List<Sampled> sample(String pipeline, long epoch, BooleanSupplier busy)
      throws IOException, InterruptedException {
    Path folder = new NodeFolder(dir).audit();
    FileTrees.delete(folder);
    Path results = FileTrees.createPrivate(folder).resolve("results");
    Process process =
        SideProcess.lowly(
                SideProcess.of(
                    SampleProcess.class,
                    List.of(pipeline, Long.toString(epoch)),
                    JVM,
                    store,
                    folder))
            .redirectOutput(results.toFile())
            .start();
    try {
      for (Duration left = LONGEST; !process.waitFor(POLL); left = left.minus(POLL)) {
        if (left.isNegative() || busy.getAsBoolean()) {
          return null;
        }
      }
      if (process.exitValue() != 0) {
        String why =
            Files.readAllLines(results).stream()
                .filter(line -> line.startsWith(THREW))
                .collect(Collectors.joining());
        throw new IOException("its process exited with " + process.exitValue() + why);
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

  /** The other JVM. */
  public static void main(String[] args) throws IOException {
    try (Store store = SideProcess.begin()) {
      Sampler.sample(
          store, args[0], Long.parseLong(args[1]), it -> Terminal.print(Terminal.json(it)));
    } catch (Throwable e) {
      // Its standard error is discarded, since the pipeline's code may print records there.
      String where =
          Stream.of(e.getStackTrace())
              .limit(1)
              .map(it -> " at " + it)
              .collect(Collectors.joining());
      Terminal.print(THREW + Thrown.withoutRecords(e) + where);
      throw e;
    }
    System.exit(Exit.OK); // The pipeline's code may have left threads.
  }
}
