package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockTimerTimeTest {
  private static final StateField<TimerState<Long>> BELL =
      StateField.clockTimers("bell", Long.class);

  @Test
  void oneThatFiresBetweenWaitingRecordsComesJustAfterTheWatermarkThatItIsTold(@TempDir Path in)
      throws Exception {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(it -> it, Duration.ofSeconds(5))
                .keyBy(_ -> "key")
                .keeping(BELL)
                .inTimeOrder("late")
                .process(
                    "ordered",
                    Long.class,
                    Long.class,
                    (_, state, _) -> state.get(BELL).set(0L, 0),
                    (_, state, out) -> out.emit(state.time() - state.watermark()))
                .writeTo("out");
    Files.write(in.resolve("a"), List.of("1000", "1000", "20000"));

    try (var run = new LocalPipeline(code, in + "?follow=true").start(1)) {
      while (run.committed.getOrDefault("out", List.of()).size() < 2) {
        run.commit();
      }
      assertThat(run.committed.get("out")).containsExactly("1", "1");
    }
  }
}
