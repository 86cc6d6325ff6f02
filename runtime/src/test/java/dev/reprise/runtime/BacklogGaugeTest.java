package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source has a backlog only while it has more to read, whatever holds it back. */
class BacklogGaugeTest {
  record Line(int n) {}

  private static final PipelineDefinition COPY =
      pipeline -> pipeline.read("in", Line.class).untimed().writeTo("out");

  @TempDir Path in;

  @Test
  void anInputThatHasEndedHasNone() throws Exception {
    Files.writeString(in.resolve("a"), "{\"n\":1}\n");
    try (var run = new LocalPipeline(COPY, in + "?rate=1000").start(1)) {
      while (run.gauge().watermark() != Long.MAX_VALUE) {
        Thread.sleep(5);
      }
      Thread.sleep(700); // A source is behind half a second after it last looked for input.
      assertThat(run.gauge().hasBacklog()).isFalse();
    }
  }

  @Test
  void aFollowedInputHasOneForAsLongAsItsRateKeepsRecordsWaiting() throws Exception {
    Files.writeString(in.resolve("a"), "{\"n\":1}\n".repeat(300));
    try (var run = new LocalPipeline(COPY, in + "?follow=true&rate=100").start(1)) {
      run.until("events", () -> run.gauge().events() >= 150);
      assertThat(run.gauge().hasBacklog() || run.gauge().events() == 300).isTrue();
      while (run.gauge().hasBacklog()) {
        Thread.sleep(5);
      }
      assertThat(run.gauge().events()).isEqualTo(300);
    }
  }

  @Test
  void aBoundedInputIsNotLiveBeforeItsTaskHasOpenedItEither() throws Exception {
    Files.writeString(in.resolve("a"), "{\"n\":1}\n");
    Thread test = Thread.currentThread();
    var looked = new CompletableFuture<Void>();
    PipelineDefinition held =
        pipeline -> {
          if (!Thread.currentThread().equals(test)) {
            looked.join();
          }
          COPY.define(pipeline);
        };
    try (var run = new LocalPipeline(held, in.toString()).start(1)) {
      boolean live = run.gauge().live();
      looked.complete(null);
      assertThat(live).isFalse();
    }
  }
}
