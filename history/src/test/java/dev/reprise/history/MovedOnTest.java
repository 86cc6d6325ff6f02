package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Recording;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Production moved an idle operator on for its consumer, and so does a trial. */
@Timeout(60)
class MovedOnTest {
  /** Unites a quiet input's windows with a live input. */
  public static class United extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      Windows seconds = Windows.tumbling(Duration.ofSeconds(1));
      Duration lag = Duration.ofMillis(Long.parseLong(pipeline.parameter("lag", "0")));
      Flow<Long> live = pipeline.read("live", Long.class).eventTime(it -> it, Duration.ZERO);
      List.of("posted", "turnover", "large").forEach(live.filter(_ -> false)::writeTo);
      pipeline
          .read("in", Long.class)
          .eventTime(it -> it, lag)
          .keyBy(_ -> "key")
          .window(seconds)
          .aggregate("first", Long.class, Aggregate.count(), (_, window, _) -> window.start())
          .union(live)
          .keyBy(_ -> "key")
          .window(seconds)
          .aggregate("second", Long.class, Aggregate.count(), (_, window, n) -> window.start() + n)
          .writeTo("running");
    }
  }

  @Test
  void aLongerLagOnTheQuietInputWithdrawsNothing(@TempDir Path dir) throws Exception {
    Path live = Files.createDirectory(dir.resolve("live"));
    Files.write(live.resolve("a"), List.of("0", "1000", "2000", "9000"));
    Map<String, String> inputs =
        Map.of(
            "in",
            dir.resolve("in") + "?follow=true&idle=50ms",
            "live",
            live + "?follow=true&idle=never");
    try (var run = new Recording(dir, 1).use(United.class, inputs)) {
      run.feedLine("600").start(1, Set.of("in", "live", "first", "second"));
      do {
        run.commitAfter(0);
        Thread.sleep(20);
      } while (run.history.snapshots().stream()
          .noneMatch(it -> it.operator().equals("second") && it.watermark() == 8999));
      run.commitAfter(0).stop();
      Path corrections = dir.resolve("corrections");

      Trial.run(
          run.store,
          Recording.NAME,
          new Trial.Subject(null, new Answers().set(Map.of("lag", "500"))),
          EpochRange.fromEpoch(1),
          corrections,
          Progress.NONE);

      assertThat(corrections).content().isEmpty();
    }
  }
}
