package dev.reprise.cluster.pipelines;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.cluster.pipelines.Counting.Word;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Stands for code that takes the default zone, since a test's nodes share a JVM with its client.
 * The thread called {@code shell} is in UTC, and others are in the zone that a file names. They
 * wait while it is empty.
 */
public class Daily implements PipelineDefinition {
  public static final class InUtc extends Daily {
    @Override
    ZoneId zone(boolean inShell, Path nodes) {
      return ZoneId.of("UTC");
    }
  }

  ZoneId zone(boolean inShell, Path nodes) {
    try {
      while (!inShell && Files.size(nodes) == 0) {
        LockSupport.parkNanos(10_000_000);
      }
      return ZoneId.of(inShell ? "UTC" : Files.readString(nodes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void define(Pipeline pipeline) {
    boolean inShell = Thread.currentThread().getName().equals(pipeline.parameter("shell"));
    ZoneId zone = zone(inShell, Path.of(pipeline.parameter("nodes")));
    pipeline
        .read("words", Word.class)
        .eventTime(_ -> 0, Duration.ZERO)
        .keyBy(Word::word)
        .window(Windows.calendar(ChronoUnit.DAYS, zone))
        .aggregate("days", Long.class, Aggregate.count(), (_, _, n) -> n)
        .writeTo("counts");
  }
}
