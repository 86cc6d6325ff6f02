package dev.reprise.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.cluster.statics.Statics;
import dev.reprise.effects.ContextLoader;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptCodeTest {
  private static final long NEVER_MILLIS = 600_000;

  @TempDir Path dir;
  private JarCache jars;
  private StoredObject jar;
  private KeptCode kept;

  @BeforeEach
  void store() throws Exception {
    byte[] bytes = Files.readAllBytes(PipelineJar.of(dir, Statics.class));
    var store = new MemoryStore();
    store.put("code.jar", ByteBuffer.wrap(bytes));
    jar = Checked.describe("code.jar", ByteBuffer.wrap(bytes));
    jars = new JarCache(store, dir.resolve("cache"));
    kept = new KeptCode(Runnable::run, NEVER_MILLIS, NEVER_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"constants", "reads", "clockInAnEvent"})
  void codeThatLeavesNothingGoesToItsOwnPipelinesNextAttempts(String way) throws Exception {
    try (LoanedCode first = take("p")) {
      for (int attempt = 0; attempt < 2; attempt++) {
        run(first, way);
        kept.giveBack("p", first, completedFuture(null));
        try (LoanedCode neighbours = take("q")) {
          assertThat(neighbours).isNotSameAs(first);
        }
        assertThat(take("p")).isSameAs(first);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array",
        "set",
        "nested",
        "field",
        "captured",
        "enum",
        "variable",
        "opaque",
        "subclass",
        "clock",
        "random",
        "file",
        "scanner",
        "zip",
        "xml",
        "property",
        "thread",
        "pool",
        "zone",
        "broken"
      })
  void codeThatCouldBeToldFromFreshCodeIsLoadedAgain(String way) throws Exception {
    LoanedCode first = take("p");
    run(first, "reads");
    kept.giveBack("p", first, completedFuture(null));
    assertThat(take("p")).isSameAs(first);

    // Its last act comes after it was told to stop.
    var stopped = new CompletableFuture<Void>();
    kept.giveBack("p", first, stopped);
    run(first, way);
    stopped.complete(null);
    try (LoanedCode next = take("p")) {
      assertThat(next).isNotSameAs(first);
    }
  }

  @Test
  void codeWhoseTasksDoNotStopIsLoadedAgain() throws Exception {
    kept = new KeptCode(Runnable::run, 1, NEVER_MILLIS);
    LoanedCode first = take("p");
    kept.giveBack("p", first, new CompletableFuture<>());
    try (LoanedCode next = take("p")) {
      assertThat(next).isNotSameAs(first);
    }
  }

  private LoanedCode take(String pipeline) throws Exception {
    LoanedCode last = kept.take(pipeline, jar).orElse(null);
    return last != null ? last : new LoanedCode(jars, jar);
  }

  @SuppressWarnings("unchecked")
  private static void run(LoanedCode loan, String way) {
    PipelineDefinition code = loan.code.get();
    try (var _ = new ContextLoader(code.getClass().getClassLoader())) {
      var _ = ((Function<String, Object>) code).apply(way);
    }
  }
}
