package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How much real tasks take on before they know how long a record takes. */
class BacklogAndBarrierTest {
  @TempDir Path in;

  private void write(LongStream numbers) throws Exception {
    Files.write(in.resolve("a"), numbers.mapToObj(Long::toString).toList());
  }

  private static PipelineDefinition working(boolean keyed, Runnable work) {
    return pipeline -> {
      var numbers = pipeline.read("in", Long.class).untimed();
      var done =
          keyed
              ? numbers
                  .keyBy(Long.class, n -> n)
                  .process(
                      "step",
                      Long.class,
                      Long.class,
                      (n, _, out) -> {
                        work.run();
                        out.emit(n);
                      })
              : numbers.map(
                  Long.class,
                  n -> {
                    work.run();
                    return n;
                  });
      done.writeTo("out");
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBarrierWaitsForFewRecordsOfABacklog(boolean keyed) throws Exception {
    write(LongStream.range(0, 200_000));
    var begun = new CompletableFuture<>();
    var injected = new CompletableFuture<>();
    Runnable work =
        () -> {
          begun.complete(true);
          injected.join();
        };
    try (var run = new LocalPipeline(working(keyed, work), in.toString()).start(1)) {
      run.until("the first record", begun::isDone);
      run.onceInjected = () -> injected.complete(true);
      run.commit();
      assertThat(run.committed.get("out")).hasSizeBetween(1, 100);
      assertThat(run.finish().committed.get("out")).hasSize(200_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSmallInputThatProvesSlowIsReported(boolean keyed) throws Exception {
    write(LongStream.range(0, 9_000));
    var begun = new CompletableFuture<>();
    Runnable work =
        () -> {
          begun.complete(true);
          LockSupport.parkNanos(100_000_000);
        };
    try (var run = new LocalPipeline(working(keyed, work), in.toString()).start(1)) {
      run.until("the first record", begun::isDone);
      run.inject();
      assertThat(run.await(Report.Failed.class).swamped()).isTrue();
    }
  }

  @Test
  void soIsASlowReadOfShortLinesThatFollowsAQuickOneOfLongLines() throws Exception {
    Files.writeString(in.resolve("a"), (" ".repeat(20_000) + "0\n").repeat(2));
    Files.write(in.resolve("b"), LongStream.range(1, 9_000).mapToObj(Long::toString).toList());
    var records = new AtomicInteger();
    Runnable work = () -> LockSupport.parkNanos(records.incrementAndGet() > 2 ? 100_000_000 : 0);
    try (var run = new LocalPipeline(working(false, work), in.toString()).start(1)) {
      run.until("a slow record", () -> records.get() > 2);
      run.inject();
      assertThat(run.await(Report.Failed.class).swamped()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soAreQuickRecordsThatEachWaitForSlowTimers(boolean beforeAWindow) throws Exception {
    write(LongStream.range(0, 500).map(n -> 50 * n));
    var begun = new CompletableFuture<>();
    PipelineDefinition ticking =
        pipeline -> {
          var ticks =
              pipeline
                  .read("in", Long.class)
                  .eventTime(n -> n, Duration.ZERO)
                  .keyBy(_ -> "meter")
                  .<Long, Long>process(
                      "tick",
                      Long.class,
                      Long.class,
                      (n, state, _) -> state.wakeAt(n + 1),
                      (_, state, out) -> {
                        begun.complete(true);
                        LockSupport.parkNanos(1_000_000);
                        out.emit(state.time());
                        if (state.watermark() != Long.MAX_VALUE) {
                          state.wakeAt(state.time() + 1);
                        }
                      });
          if (beforeAWindow) {
            ticks =
                ticks
                    .keyBy(_ -> "all")
                    .window(Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate("count", Long.class, Aggregate.count(), (_, _, n) -> n);
          }
          ticks.writeTo("out");
        };
    try (var run = new LocalPipeline(ticking, in.toString()).start(1)) {
      run.until("the first timer", begun::isDone);

      run.inject();

      Report report;
      do {
        report = run.await(Report.class);
      } while (!(report instanceof Report.Failed || report instanceof Report.Checkpointed));
      assertThat(report instanceof Report.Failed it && it.swamped()).as("%s", report).isTrue();
    }
  }

  /** Of two keyed steps, the first is given a long queue, and waits for the second's credit. */
  private static PipelineDefinition workingLast(Runnable work) {
    return pipeline ->
        pipeline
            .read("in", Long.class)
            .eventTime(n -> n, Duration.ZERO)
            .keyBy(_ -> "all")
            .<Long, Long>process(
                "first",
                Long.class,
                Long.class,
                (n, _, out) -> out.emit(n),
                (_, state, out) -> out.emit(state.watermark()))
            .keyBy(Long.class, n -> n)
            .process(
                "second",
                Long.class,
                Long.class,
                (n, _, out) -> {
                  work.run();
                  out.emit(n);
                })
            .writeTo("out");
  }

  @Test
  void soIsALongQueueBeforeTheStepWhoseRecordsAreSlow() throws Exception {
    write(LongStream.range(0, 9_000));
    var begun = new CompletableFuture<>();
    Runnable work =
        () -> {
          begun.complete(true);
          LockSupport.parkNanos(20_000_000);
        };
    try (var run = new LocalPipeline(workingLast(work), in.toString()).start(1)) {
      run.until("the first record", begun::isDone);
      run.inject();
      Report.Failed failed = run.await(Report.Failed.class);
      assertThat(failed.swamped()).isTrue();
      assertThat(failed.operator()).isEqualTo("first");
    }
  }

  /** The host gives so little that each record's 10 ms hold a microsecond's work. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void quickRecordsOnASlowHostAreNotReported(boolean behindAStep) throws Exception {
    write(LongStream.range(0, 9_000));
    var records = new AtomicInteger();
    Runnable work =
        () -> {
          long until = System.nanoTime() + (records.incrementAndGet() < 600 ? 10_000_000 : 0);
          while (System.nanoTime() < until) {
            for (int i = 0; i < 100_000; i++) {
              records.get();
            }
          }
        };
    PipelineDefinition steps = behindAStep ? workingLast(work) : working(true, work);
    try (var run = new LocalPipeline(steps, in.toString())) {
      run.worker.coreNanos = () -> System.nanoTime() / 10_000;
      run.start(1).until("the first record", () -> records.get() > 0);

      run.inject();

      assertThat(run.await(Report.Checkpointed.class).epoch()).isOne();
    }
  }

  @Test
  void aTaskThatWaitsForASlowStoreIsNotReported() throws Exception {
    write(LongStream.range(0, 9_000));
    String line = "x".repeat(100_000);
    var narrow = new AtomicBoolean(true);
    var writes = new AtomicInteger();
    var memory = new MemoryStore();
    InvocationHandler slowly =
        (_, method, arguments) -> {
          if (method.getName().equals("put") && arguments[0].toString().contains("OUTPUT")) {
            synchronized (writes) {
              Thread.sleep(narrow.get() ? 500 : 0);
              writes.incrementAndGet();
              return null;
            }
          }
          return method.invoke(memory, arguments);
        };
    var store =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, slowly);
    PipelineDefinition wordy =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .map(String.class, _ -> narrow.get() ? line : "x")
                .writeTo("out");
    var limits = new Worker.Limits(64 << 20, 16 << 20, 8 << 20, 0);
    try (var run = new LocalPipeline(wordy, in.toString(), store, limits).start(1)) {
      run.until("the first part", () -> writes.get() > 0);
      run.inject();

      run.until("five seconds of parts", () -> writes.get() > 10);
      narrow.set(false);

      assertThat(run.await(Report.Checkpointed.class).epoch()).isOne();
    }
  }

  @Test
  void quickRecordsGoInWholeBatchesSoTimingMakesNoneLate() throws Exception {
    write(LongStream.range(0, 50_000).map(n -> n < 500 ? 500 - n : n));
    PipelineDefinition counts =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(n -> n, Duration.ZERO)
                .keyBy(_ -> "all")
                .window(Windows.tumbling(Duration.ofMillis(10)))
                .aggregate("count", Long.class, Aggregate.count(), (_, _, n) -> n)
                .writeTo("out");
    try (var run = new LocalPipeline(counts, in.toString()).start(1)) {
      assertThat(run.finish().late).isZero();
    }
  }
}
