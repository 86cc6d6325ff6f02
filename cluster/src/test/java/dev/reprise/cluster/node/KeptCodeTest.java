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
    kept = new KeptCode(jars, Runnable::run, NEVER_MILLIS, NEVER_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"constants", "reads", "clockInAnEvent"})
  void codeThatLeavesNothingGoesToItsOwnPipelinesNextAttempts(String way) throws Exception {
    try (LoanedCode first = kept.take("p", jar)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        run(first, way);
        kept.giveBack("p", first, completedFuture(null));
        try (LoanedCode neighbours = kept.take("q", jar)) {
          assertThat(neighbours).isNotSameAs(first);
        }
        assertThat(kept.take("p", jar)).isSameAs(first);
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
        "property",
        "thread",
        "pool",
        "zone",
        "broken"
      })
  void codeThatCouldBeToldFromFreshCodeIsLoadedAgain(String way) throws Exception {
    LoanedCode first = kept.take("p", jar);
    run(first, "reads");
    kept.giveBack("p", first, completedFuture(null));
    assertThat(kept.take("p", jar)).isSameAs(first);

    // Its last act comes after it was told to stop.
    var stopped = new CompletableFuture<Void>();
    kept.giveBack("p", first, stopped);
    run(first, way);
    stopped.complete(null);
    try (LoanedCode next = kept.take("p", jar)) {
      assertThat(next).isNotSameAs(first);
    }
  }

  @Test
  void codeWhoseTasksDoNotStopIsLoadedAgain() throws Exception {
    kept = new KeptCode(jars, Runnable::run, 1, NEVER_MILLIS);
    LoanedCode first = kept.take("p", jar);
    kept.giveBack("p", first, new CompletableFuture<>());
    try (LoanedCode next = kept.take("p", jar)) {
      assertThat(next).isNotSameAs(first);
    }
  }

  @SuppressWarnings("unchecked")
  private static void run(LoanedCode loan, String way) {
    PipelineDefinition code = loan.code.get();
    try (var _ = new ContextLoader(code.getClass().getClassLoader())) {
      var _ = ((Function<String, Object>) code).apply(way);
    }
  }
}
