package dev.reprise.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedTimersTest {
  public record Ping(String key, long time, long wake, boolean onlyIfFixed) {}

  /** Numbers its pings and timers in the order that they were handled. The fix sets more timers. */
  public static final class Numbered extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      boolean fixed = Boolean.parseBoolean(pipeline.parameter("fixed", "false"));
      var pings = pipeline.read("in", Ping.class).eventTime(Ping::time, Duration.ZERO);
      List.of("large", "running", "turnover").forEach(pings.filter(_ -> false)::writeTo);
      pings
          .filter(it -> !it.key().isEmpty())
          .keyBy(Ping::key)
          .process(
              "wake",
              Long.class,
              String.class,
              (ping, state, out) -> {
                out.emit("ping " + ping.key());
                if (ping.wake() > 0 && (fixed || !ping.onlyIfFixed())) {
                  state.wakeAt(ping.wake());
                }
              },
              (key, _, out) -> out.emit("timer " + key))
          .keyBy(_ -> "all")
          .process(
              "number",
              Long.class,
              String.class,
              (text, state, out) -> out.emit(state.set(state.orElse(0L) + 1) + " " + text))
          .writeTo("posted");
    }
  }

  @Test
  void anAddedTimerDoesNotWaitForOneThatProductionSetsLaterForTheSameTime(@TempDir Path dir)
      throws Exception {
    Path pings = Files.createDirectory(dir.resolve("pings"));
    // With a second partition, records have no stamps that would fire the timers before them.
    Files.writeString(pings.resolve("ahead"), line(new Ping("", 2000, 0, false)));
    Files.createFile(pings.resolve("all"));
    try (var run =
        new Recording(dir.resolve("production"), 1)
            .use(Numbered.class, Map.of("in", pings + "?follow=true"))
            .holdingTheClock()
            .start(1, Set.of("in", "wake", "number"))) {
      int lines = 1;
      for (Ping ping :
          List.of(
              new Ping("a", 10, 90, true),
              new Ping("b", 20, 100, true),
              new Ping("c", 1000, 0, false),
              new Ping("d", 1000, 0, false),
              new Ping("b", 1000, 100, false))) {
        Files.writeString(pings.resolve("all"), line(ping), APPEND);
        run.awaitLines(++lines).pause();
      }
      run.commit().stop();
      Path corrections = dir.resolve("corrections");

      Trial.run(
          run.store,
          Recording.NAME,
          new Trial.Subject(null, new Answers().set(Map.of("fixed", "true"))),
          EpochRange.fromEpoch(1),
          corrections,
          Progress.NONE);

      assertThat(new Published(run).corrected(corrections).records("posted", String.class))
          .containsExactlyInAnyOrder(
              "1 ping a",
              "2 ping b",
              "3 ping c",
              "4 timer a",
              "5 timer b",
              "6 ping d",
              "7 ping b",
              "8 timer b");
    }
  }

  private static String line(Ping ping) {
    return "{\"key\":\"%s\",\"time\":%d,\"wake\":%d,\"onlyIfFixed\":%b}\n"
        .formatted(ping.key(), ping.time(), ping.wake(), ping.onlyIfFixed());
  }
}
