package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Connector;
import dev.reprise.cluster.lingering.Lingering;
import dev.reprise.effects.ContextLoader;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Submission;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoanedCodeTest {
  @TempDir Path dir;
  private JarCache jars;
  private StoredObject jar;

  @BeforeEach
  void store() throws Exception {
    Path services = Files.createDirectories(dir.resolve("more/META-INF/services"));
    Files.writeString(services.resolve(Connector.class.getName()), Lingering.class.getName());
    byte[] bytes = Files.readAllBytes(PipelineJar.of(dir, Lingering.class, dir.resolve("more")));
    var store = new MemoryStore();
    store.put("code.jar", ByteBuffer.wrap(bytes));
    jar = Checked.describe("code.jar", ByteBuffer.wrap(bytes));
    jars = new JarCache(store, Files.createDirectory(dir.resolve("cache")));
  }

  @Test
  void whatTheCodeLeftRunningEndsWithItsLoanAndNotWithAnothers() throws Exception {
    try (var neighbour = new LoanedCode(jars, jar)) {
      Thread neighbours = start(neighbour, "sleeper");
      Map<String, Thread> left = new LinkedHashMap<>();
      try (var loan = new LoanedCode(jars, jar)) {
        Lingering.WAYS.forEach(way -> left.put(way, start(loan, way)));
        System.gc(); // The code has let go of its executors.
        assertThat(left.values()).allMatch(Thread::isAlive);
      }

      Instant deadline = Instant.now().plusSeconds(180);
      for (Thread thread : left.values()) {
        var _ = thread.join(Duration.between(Instant.now(), deadline));
      }
      left.values().removeIf(thread -> !thread.isAlive());
      assertThat(left.keySet()).isEmpty();
      assertThat(neighbours.isAlive()).isTrue();
    }
  }

  @SuppressWarnings("unchecked")
  private static Thread start(LoanedCode loan, String way) {
    PipelineDefinition code = loan.code.get();
    var running = new CompletableFuture<Thread>();
    try (var _ = new ContextLoader(code.getClass().getClassLoader())) {
      ((BiConsumer<String, CompletableFuture<Thread>>) code).accept(way, running);
    }
    return running.join();
  }

  @Test
  void aSinkThatThrowsAnErrorAsItOpensGivesItsJarBack() throws Exception {
    var submission = new Submission("p", jar, Map.of(), Map.of(), Map.of(), 1, List.of());
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> new Endpoints(jars).sink(submission, "out", "down://sink"))
          .hasStackTraceContaining("the server is down");
    }
    assertThat(TestCluster.filesUnder(dir.resolve("cache"))).hasSize(1);
  }
}
