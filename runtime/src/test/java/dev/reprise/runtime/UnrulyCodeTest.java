package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.ServiceConfigurationError;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pipelines whose functions interrupt their thread or throw errors. */
class UnrulyCodeTest {
  private static final int LINES = 100_000;

  record Line(String key) {}

  @TempDir Path in;

  @BeforeEach
  void writeInput() throws IOException {
    Files.write(
        in.resolve("0"),
        IntStream.range(0, LINES).mapToObj("{\"key\":\"%d\"}"::formatted).toList());
  }

  private static PipelineDefinition keyed(KeyedFlow.OnRecord<Line, Long, Line> function) {
    return pipeline ->
        pipeline
            .read("in", Line.class)
            .untimed()
            .keyBy(Line::key)
            .process("keyed", Long.class, Line.class, function)
            .writeTo("out");
  }

  @Test
  void codeThatLeavesItsThreadInterruptedStillFinishes() throws Exception {
    PipelineDefinition interrupting =
        pipeline ->
            pipeline
                .read("in", Line.class)
                .untimed()
                .<Line>flatMap(
                    Line.class,
                    (line, out) -> {
                      Thread.currentThread().interrupt();
                      out.emit(new Line(line.key.repeat(50))); // Enough to fill a part.
                    })
                .writeTo("out");
    try (var run = new LocalPipeline(interrupting, in.toString()).start(1, "in").finish()) {
      assertThat(run.committed.get("out").size()).isEqualTo(LINES);
    }
  }

  @Test
  void itAlsoFinishesWhenItsStateMustWaitForTheStore() throws Exception {
    PipelineDefinition interrupting =
        pipeline ->
            pipeline
                .read("in", Line.class)
                .untimed()
                .keyBy(Line::key)
                .process(
                    "keyed",
                    String.class,
                    Line.class,
                    (line, state, out) -> {
                      state.set(state.orElse("") + line.key.repeat(50));
                      out.emit(line);
                      Thread.currentThread().interrupt();
                    })
                .writeTo("out");
    Files.copy(in.resolve("0"), in.resolve("1"));
    var limits = new Worker.Limits(4 << 20, 16 << 20, 16 << 20, 0);
    try (var run = new LocalPipeline(interrupting, in.toString(), new MemoryStore(), limits)) {
      assertThat(run.start(1).finish().committed.get("out").size()).isEqualTo(2 * LINES);
    }
  }

  /** Interrupting a thread closes the channel that it reads, and that waits for the read. */
  @Test
  void closingAnAttemptDoesNotWaitForAReadThatHangs() throws Exception {
    var reading = new CompletableFuture<Void>();
    var answered = new CompletableFuture<Void>();
    class Hung extends AbstractInterruptibleChannel {
      void read() {
        begin();
        reading.complete(null);
        answered.join();
      }

      @Override
      protected void implCloseChannel() {
        answered.join();
      }
    }
    try (var run = new LocalPipeline(keyed((_, _, _) -> new Hung().read()), in.toString())) {
      run.start(1);
      reading.join();
      try {
        assertThat(CompletableFuture.runAsync(run::stopAtTheCommit))
            .succeedsWithin(Duration.ofMinutes(2));
      } finally {
        answered.complete(null);
      }
    }
  }

  @Test
  void aSnapshotThatFailsAfterACrashDoesNotHideIt(@TempDir Path followed) throws Exception {
    var handled = new CompletableFuture<Void>();
    var snapshotting = new CompletableFuture<Void>();
    var savingEvidence = new CompletableFuture<Void>();
    var maySave = new CompletableFuture<Void>();
    var memory = new MemoryStore();
    InvocationHandler holding =
        (_, method, arguments) -> {
          String written = method.getName().equals("put") ? arguments[0].toString() : "";
          if (written.contains("/" + Layout.Kind.STATE)) {
            snapshotting.complete(null);
            savingEvidence.join();
            throw new IllegalStateException("the snapshot broke");
          } else if (written.contains("/" + Layout.Kind.CRASH)) {
            savingEvidence.complete(null);
            maySave.join();
          }
          return method.invoke(memory, arguments);
        };
    var store =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, holding);
    PipelineDefinition flaky =
        keyed((_, state, _) -> {
          state.set(1L);
          if (!handled.complete(null)) {
            throw new ArithmeticException("the service is away");
          }
        });
    Path file = Files.writeString(followed.resolve("0"), "{\"key\":\"a\"}\n");
    try (var run = new LocalPipeline(flaky, followed + "?follow=true", store, 16 << 20).start(1)) {
      handled.join();
      run.inject();
      snapshotting.join();
      Files.writeString(file, "{\"key\":\"b\"}\n", StandardOpenOption.APPEND);
      savingEvidence.join();
      // A report of the snapshot would come at once. None must, however long the evidence takes.
      maySave.completeOnTimeout(null, 500, TimeUnit.MILLISECONDS).join();

      Report.Failed failed = run.await(Report.Failed.class);
      assertThat(failed.exception()).contains("the service is away");
      assertThat(failed.crash()).isNotNull();
    }
  }

  @Test
  void theWatchdogOutlivesAnyError() {
    var second = new CompletableFuture<Void>();
    var first = new AtomicBoolean(true);
    Watchdog.Tick tick =
        () -> {
          if (first.getAndSet(false)) {
            throw new BootstrapMethodError(new OutOfMemoryError());
          }
          second.complete(null);
          new CompletableFuture<>().join();
        };
    Thread.startVirtualThread(() -> Watchdog.repeat(tick));
    assertThat(second).succeedsWithin(Duration.ofMinutes(2));
  }

  @Test
  void whatDefineThrowsIsThePipelinesFault() {
    PipelineDefinition unshaded =
        _ -> {
          throw new NoClassDefFoundError("com/example/Library");
        };
    PipelineDefinition broken =
        _ -> {
          throw new NoSuchElementException();
        };

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Dataflow.of(unshaded, Map.of()))
        .withMessageContaining("needs the class com/example/Library");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Dataflow.of(broken, Map.of()))
        .withMessageContaining("define threw java.util.NoSuchElementException");
  }

  @Test
  void anErrorOfAnyKindLeavesItsEventAndEvidence() throws Exception {
    PipelineDefinition unfinished =
        keyed((line, state, out) -> {
          throw new ServiceConfigurationError("no provider");
        });
    try (var run = new LocalPipeline(unfinished, in.toString()).start(1)) {
      Report.Failed failed = run.await(Report.Failed.class);
      assertThat(failed.event()).isEqualTo("{\"key\":\"0\"}");
      assertThat(failed.crash()).isNotNull();
    }
  }
}
