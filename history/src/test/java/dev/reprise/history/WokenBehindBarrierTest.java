package dev.reprise.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A channel that wakes behind its barrier holds a trial's watermark as it held production's. */
class WokenBehindBarrierTest {
  private static final long AHEAD = 9000;
  private static final long WAKING = 500;

  /**
   * The live input holds its line that is far ahead, and its barrier, until the quiet one wakes.
   */
  public static final class Held extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      String signs = pipeline.parameter("signs");
      Flow<Long> live = read(pipeline, "live", signs);
      List.of("posted", "large").forEach(live.filter(_ -> false)::writeTo);
      Flow<Long> both = read(pipeline, "in", signs).union(live);
      (pipeline.parameter("between").equals("true") ? both.operator("between") : both)
          .keyBy(_ -> "key")
          .window(Windows.tumbling(Duration.ofSeconds(1)))
          .lateTo("turnover")
          .aggregate("count", Long.class, Aggregate.count(), (_, _, count) -> count)
          .writeTo("running");
    }

    private static Flow<Long> read(Pipeline pipeline, String input, String signs) {
      return pipeline
          .read(input, Long.class)
          .eventTime(it -> it, Duration.ZERO)
          .filter(it -> pass(it, Path.of(signs)));
    }

    private static boolean pass(long time, Path signs) {
      try {
        Files.createDirectories(signs.resolve("" + time));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      while (time == AHEAD && !Files.exists(signs.resolve("" + WAKING))) {
        LockSupport.parkNanos(1_000_000);
      }
      return true;
    }
  }

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParameterThatNothingReadsChangesNothing(boolean between) throws Exception {
    Path quiet =
        Files.writeString(Files.createDirectory(dir.resolve("quiet")).resolve("a"), "100\n");
    Path live = Files.writeString(Files.createDirectory(dir.resolve("live")).resolve("a"), "200\n");
    try (var run = new Recording(dir, 1)) {
      run.set(Map.of("signs", dir.toString(), "between", "" + between))
          .use(
              Held.class,
              Map.of(
                  "in",
                  quiet.getParent() + "?follow=true&idle=500ms",
                  "live",
                  live.getParent() + "?follow=true&idle=never"))
          .start(
              1,
              between ? Set.of("in", "live", "between", "count") : Set.of("in", "live", "count"));
      awaitRead(100);
      awaitRead(200);
      run.awaitIdle("in").commitAfter(0).commitAfter(0);
      Files.writeString(live, AHEAD + "\n", APPEND);
      awaitRead(AHEAD);
      run.inject();
      Files.writeString(quiet, WAKING + "\n", APPEND);
      run.commitInjected().commitAfter(0).stop();

      var unused = new Trial.Subject(null, new Answers().set(Map.of("unused", "")));
      Trial trial =
          Trial.run(
              run.store, Recording.NAME, unused, EpochRange.fromEpoch(1), null, Progress.NONE);
      assertThat(trial.toString()).startsWith("identical");
    }
  }

  private void awaitRead(long time) throws InterruptedException {
    while (!Files.exists(dir.resolve("" + time))) {
      Thread.sleep(2);
    }
  }
}
