package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OvertakenTimersTest {
  public record Ping(String key, long time) {}

  /** Its timers are due as they are set, and so slow that input overtakes them before a barrier. */
  public static final class Echoes extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      String changed = pipeline.parameter("changed", "");
      var pings = pipeline.read("in", Ping.class).eventTime(Ping::time, Duration.ofSeconds(1));
      List.of("large", "running", "turnover").forEach(pings.filter(_ -> false)::writeTo);
      pings
          .keyBy(Ping::key)
          .process(
              "echo",
              Long.class,
              String.class,
              (ping, state, _) -> {
                state.set(ping.key().equals(changed) ? 0 : ping.time());
                state.wakeAt(ping.time() - 5000);
              },
              (key, _, out) -> {
                LockSupport.parkNanos(300_000);
                out.emit(key + " at " + System.currentTimeMillis());
              })
          .writeTo("posted");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "no key", "a0"})
  void timersSetInThePastKeepTheirPlaces(String changed, @TempDir Path dir) throws Exception {
    Path pings = Files.createDirectory(dir.resolve("pings"));
    append(pings, 1);
    try (var run =
        new Recording(dir.resolve("production"), 1)
            .use(Echoes.class, Map.of("in", pings + "?follow=true"))
            .start(2, Set.of("in", "echo"))) {
      run.commit();
      append(pings, 4000);
      run.awaitLines(8002).commitAfter(0).pause().commitAfter(0).stop();
      var subject =
          new Trial.Subject(
              null, new Answers().set(changed.isEmpty() ? Map.of() : Map.of("changed", changed)));

      Trial trial =
          Trial.run(
              run.store,
              Recording.NAME,
              subject,
              EpochRange.fromEpoch(1),
              dir.resolve("corrections"),
              Progress.NONE);

      assertThat(trial.toString())
          .startsWith(changed.equals("a0") ? "diverged" : "identical")
          .contains("changes no published line");
    }
  }

  /** Two partitions merge, so a batch sets more timers than one slice fires. */
  private static void append(Path folder, int count) throws Exception {
    for (String file : List.of("a", "b")) {
      Files.write(
          folder.resolve(file),
          IntStream.range(0, count)
              .mapToObj(it -> "{\"key\":\"%s%d\",\"time\":60000}".formatted(file, it))
              .toList(),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }
}
