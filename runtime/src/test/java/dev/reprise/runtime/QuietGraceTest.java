package dev.reprise.runtime;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuietGraceTest {
  @Test
  void aGraceEndsWithoutABarrier(@TempDir Path in) throws Exception {
    Path file = Files.writeString(in.resolve("a"), "1\n");
    Files.writeString(in.resolve("b"), "2\n");
    var closed = new AtomicLong();
    PipelineDefinition counts =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(n -> n, Duration.ZERO)
                .keyBy(_ -> "all")
                .window(Windows.tumbling(Duration.ofMillis(10)))
                .aggregate("count", Long.class, Aggregate.count(), (_, _, n) -> closed.addAndGet(n))
                .writeTo("out");
    try (var run = new LocalPipeline(counts, in + "?follow=true&idle=1m")) {
      var millis = new AtomicLong();
      run.worker.clock = millis::get;
      run.start(2)
          .until(
              "idleness",
              () -> {
                millis.addAndGet(1_000);
                return run.gauges().getLast().idle();
              });
      Files.writeString(file, "25\n", APPEND);
      run.until("the record", () -> run.gauges().getLast().events() == 3);
      assertThat(closed).hasValue(0);

      millis.addAndGet(5_000);
      run.until("the window", () -> closed.get() == 2);
    }
  }
}
