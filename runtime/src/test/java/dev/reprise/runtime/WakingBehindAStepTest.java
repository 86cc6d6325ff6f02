package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

class WakingBehindAStepTest {
  record Tick(long ts) {}

  private static final long AHEAD = 100_000;
  private static final int COPIES = 100_000;

  @TempDir Path in;

  private volatile BooleanSupplier wordHasArrived = () -> true;
  private final CompletableFuture<Void> aheadIsRead = new CompletableFuture<>();
  private final CompletableFuture<Void> behindIsRead = new CompletableFuture<>();
  private final CompletableFuture<Void> cameThrough = new CompletableFuture<>();

  /**
   * The first file's reader waits until the other has woken. It then fills batches, which carry its
   * watermark, and keeps its barrier back until they have come through the step.
   */
  private int copies(Tick tick) {
    if (tick.ts() == AHEAD) {
      aheadIsRead.complete(null);
      behindIsRead.join();
    } else if (tick.ts() == AHEAD + 1) {
      return COPIES;
    } else if (tick.ts() == AHEAD + 2) {
      cameThrough.join();
    } else {
      // No other node knows of the waking until word has come, and this signal would overtake it.
      while (!wordHasArrived.getAsBoolean()) {
        LockSupport.parkNanos(1_000_000);
      }
      behindIsRead.complete(null);
    }
    return 1;
  }

  /** The second file may be found before its task has passed the barrier, which shows nothing. */
  @RepeatedTest(10)
  void aFileThatWakesWhileBarriersAreAlignedHoldsTheWatermark() throws Exception {
    PipelineDefinition definition =
        pipeline -> {
          Flow<Tick> ticks =
              pipeline
                  .read("in", Tick.class)
                  .eventTime(Tick::ts, Duration.ZERO)
                  .flatMap(
                      Tick.class,
                      (tick, out) -> Collections.nCopies(copies(tick), tick).forEach(out::emit))
                  .operator("step");
          ticks
              .keyBy(_ -> "all")
              .window(Windows.tumbling(Duration.ofSeconds(1)))
              .aggregate("count", Long.class, Aggregate.count(), (_, _, count) -> count)
              .writeTo("counts");
          ticks
              .keyBy(_ -> "all")
              .process(
                  "watch",
                  Long.class,
                  Tick.class,
                  (tick, state, out) -> {
                    state.wakeAt(2 * AHEAD);
                    if (state.set(state.orElse(0L) + 1) == COPIES / 2) {
                      cameThrough.complete(null);
                    }
                    if (tick.ts() < AHEAD) {
                      out.emit(tick);
                    }
                  },
                  (_, _, _) -> {})
              .writeTo("out");
        };
    Files.createFile(in.resolve("a"));
    try (var run = new LocalPipeline(definition, in + "?follow=true&idle=never").start(2)) {
      if (MovingCluster.askedFor() != null) {
        // A reader that moves waits for the commit, which the other reader's wait would prevent.
        UnaryOperator<List<Integer>> atRandom = run.moves().choice;
        run.moves().choice =
            now ->
                Stream.concat(now.stream().limit(2), atRandom.apply(now).stream().skip(2)).toList();
        wordHasArrived = run.moves()::isStill;
      }
      run.commit();
      Files.write(
          in.resolve("a"),
          LongStream.rangeClosed(AHEAD, AHEAD + 2).mapToObj("{\"ts\":%d}"::formatted).toList(),
          StandardOpenOption.APPEND);
      aheadIsRead.get();
      // This name falls to the second task.
      run.onceInjected = () -> Files.writeString(in.resolve("c"), "{\"ts\":1}\n");
      run.commit();
      run.onceInjected = () -> {};
      while (run.committed.getOrDefault("out", List.of()).isEmpty()) {
        run.commit();
      }
      assertThat(run.late).isZero();
    } finally {
      wordHasArrived = () -> true;
      behindIsRead.complete(null);
      cameThrough.complete(null);
    }
  }
}
