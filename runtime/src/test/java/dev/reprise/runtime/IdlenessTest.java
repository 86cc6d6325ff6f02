package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class IdlenessTest {
  record Tick(long ts) {}

  private static final PipelineDefinition TWO_STEPS =
      pipeline ->
          pipeline
              .read("in", Tick.class)
              .eventTime(Tick::ts, Duration.ZERO)
              .keyBy(tick -> "" + tick.ts() % 7)
              .process("first", Long.class, Tick.class, (tick, _, out) -> out.emit(tick))
              .keyBy(tick -> "" + tick.ts() % 5)
              .process("second", Long.class, Tick.class, (tick, _, out) -> out.emit(tick))
              .writeTo("out");

  @TempDir Path in;

  private void write(String file, int from, int to) throws Exception {
    Files.write(
        in.resolve(file),
        IntStream.rangeClosed(from, to).mapToObj("{\"ts\":%d}"::formatted).toList());
  }

  private static long watermark(LocalPipeline run) throws Exception {
    Thread.sleep(10);
    run.commit();
    return run.snapshots.stream()
        .filter(task -> task.operator().equals("second"))
        .mapToLong(task -> task.watermark())
        .min()
        .orElseThrow();
  }

  private static int lines(LocalPipeline run) {
    return run.committed.getOrDefault("out", List.of()).size();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void emptyAndQuietPartitionsAndTasksWithNoneLetTheWatermarkPass(int parallelism)
      throws Exception {
    Files.createFile(in.resolve("empty"));
    write("quiet", 1, 10);
    write("ahead", 100, 200);
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&idle=50ms").start(parallelism)) {
      long watermark;
      do {
        watermark = watermark(run);
      } while (watermark < 199);
      assertThat(watermark).isEqualTo(199);

      write("empty", 50, 50);
      run.start(2);
      while (lines(run) < 112) {
        assertThat(watermark(run)).isEqualTo(199);
      }
    }
  }

  @Test
  void aPartitionThatWaitsForItsTurnIsNotIdle() throws Exception {
    write("slow", 1, 100);
    write("ahead", 5_000, 5_000);
    try (var run = new LocalPipeline(TWO_STEPS, in + "?follow=true&idle=1ms&rate=200").start(2)) {
      for (long watermark = watermark(run); lines(run) < 100; watermark = watermark(run)) {
        assertThat(watermark).isLessThanOrEqualTo(99);
      }
    }
  }
}
