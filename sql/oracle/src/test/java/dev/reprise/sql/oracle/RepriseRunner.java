package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.cluster.node.Node;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.junit.TestPipeline;
import dev.reprise.protocol.Patience;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.PipelineStatus.State;
import dev.reprise.sql.compile.CompiledScript;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs each query twice. The test kit shuffles its channels and restores its tasks by a seed. A
 * real node rescales and restarts it part of the way through, and then all of its captures are
 * audited.
 */
final class RepriseRunner implements AutoCloseable {
  private static final Duration EPOCH = Duration.ofSeconds(1);
  private static final int SECONDS_OF_INPUT = 4;

  /** The input that sets a VALUES off. */
  private static final String VALUES = "sequence://1";

  private final Store store;
  private final Node node;
  private final AtomicLong restarts = new AtomicLong();
  private final AtomicLong audited = new AtomicLong();

  RepriseRunner(Path dir) throws IOException {
    store = Stores.open(dir.resolve("store").toString());
    node =
        Node.start(
            Node.Options.local(store.url(), dir.resolve("node")).with(new Patience(120_000)));
  }

  static CompiledScript compile(Question question, String columns, Path dir) throws IOException {
    List<String> statements = new ArrayList<>(question.before());
    statements.add(Question.sink(columns, dir.resolve("reprise")));
    statements.add("INSERT INTO answer " + question.query());
    String script = String.join(";\n", statements) + ";\n";
    Files.writeString(dir.resolve("query.sql"), script);
    return SqlCompiler.compile(script, dir.resolve("query.jar"), question.planVersion());
  }

  /** Runs in the test kit alone, which does the same every time. */
  static FinalTable inTestKit(CompiledScript script, long seed) throws IOException {
    try (var loader =
            new URLClassLoader(
                new URL[] {script.jar().toUri().toURL()}, RepriseRunner.class.getClassLoader());
        var test =
            TestPipeline.of(() ->
                    ServiceLoader.load(PipelineDefinition.class, loader).findFirst().orElseThrow())
                .seed(seed)) {
      for (Map.Entry<String, String> input : new TreeMap<>(script.inputs()).entrySet()) {
        test.sendLines(input.getKey(), textOf(input.getValue()));
      }
      return FinalTable.of(test.finish().lines("answer"));
    }
  }

  FinalTable run(String name, CompiledScript script) throws Exception {
    FinalTable stepped = inTestKit(script, name.hashCode());
    onTheNode(name, script);
    FinalTable published = FinalTable.in(Path.of(script.outputs().get("answer")));
    assertThat(published).as("the node's table, against the test kit's").isEqualTo(stepped);
    return published;
  }

  String summary() {
    return "%s rescales and restarts before the end of input; %s captured tasks replayed identically"
        .formatted(restarts, audited);
  }

  private void onTheNode(String name, CompiledScript script) throws Exception {
    Map<String, String> inputs = new HashMap<>();
    long lines = 0;
    for (Map.Entry<String, String> input : script.inputs().entrySet()) {
      String url = input.getValue();
      long count = textOf(url).lines().count();
      inputs.put(
          input.getKey(),
          url.equals(VALUES)
              ? url
              : folder(url) + "?rate=" + Math.ceilDiv(count, SECONDS_OF_INPUT));
      lines += count;
    }
    int parallelism = 1 + Math.floorMod(name.hashCode(), 3);
    try (ClusterClient client = ClusterClient.connect(store)) {
      client.submitPatiently(
          new Job(
              name, script.jar(), Map.of(), inputs, script.outputs(), parallelism, EPOCH, null));
      PipelineStatus status = awaitMoreThan(0, client, name);
      for (boolean rescale : List.of(true, false)) {
        try {
          if (rescale) {
            status = client.rescale(name, parallelism % 3 + 1);
          } else {
            client.stop(name);
            status = client.resume(name);
          }
        } catch (IOException | IllegalArgumentException e) {
          if (client.status(name).sourceRecords() < lines) {
            throw e;
          }
          break; // The input ended first.
        }
        restarts.addAndGet(status.sourceRecords() < lines ? 1 : 0);
        status = awaitMoreThan(status.sourceRecords(), client, name);
      }
      assertThat(awaitMoreThan(Long.MAX_VALUE, client, name).lateRecords())
          .as("late rows")
          .isZero();
    }
    Auditor.Summary audit = Auditor.audit(store, name, _ -> {});
    assertThat(audit.exitCode()).as("%s", audit).isZero();
    audited.addAndGet(audit.identical());
  }

  /** Waits until more lines than these are committed, or the pipeline has finished. */
  private static PipelineStatus awaitMoreThan(long lines, ClusterClient client, String name)
      throws Exception {
    while (true) {
      PipelineStatus status = client.status(name);
      if (status.crash() != null || status.state() == State.BROKEN) {
        client.cancel(name);
        throw new AssertionError(status.crash() + " " + status.problem());
      } else if (status.sourceRecords() > lines || status.state() == State.FINISHED) {
        return status;
      }
      Thread.sleep(50);
    }
  }

  private static String textOf(String url) throws IOException {
    return url.equals(VALUES)
        ? "{\"row\":0}\n"
        : Files.readString(folder(url).resolve("rows.json"));
  }

  private static Path folder(String url) {
    return Path.of(url.replaceFirst("\\?.*", ""));
  }

  @Override
  public void close() {
    node.close();
  }
}
