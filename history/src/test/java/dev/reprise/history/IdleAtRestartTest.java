package dev.reprise.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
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
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trial too takes an input for alone beside a partition that was idle before a restart. */
class IdleAtRestartTest {
  public static final class Timeouts extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      Flow<Long> timeouts =
          read(pipeline, "in")
              .union(read(pipeline, "quiet").filter(_ -> false))
              .keyBy(Long.class, it -> it % 2)
              .process(
                  "watch",
                  Long.class,
                  Long.class,
                  (it, state, _) -> state.wakeAt(it + 40),
                  (_, state, out) -> out.emit(state.time()));
      timeouts.writeTo("posted");
      List.of("large", "running", "turnover").forEach(timeouts.filter(_ -> false)::writeTo);
    }

    private static Flow<Long> read(Pipeline pipeline, String input) {
      return pipeline.read(input, Long.class).eventTime(it -> it, Duration.ZERO);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "500\n"})
  void aParameterThatNothingReadsChangesNothing(String quietLines, @TempDir Path dir)
      throws Exception {
    Path quiet = Files.createDirectory(dir.resolve("quiet"));
    Path live = Files.createDirectory(dir.resolve("live"));
    Files.writeString(quiet.resolve("a"), quietLines);
    Files.writeString(live.resolve("a"), "1000\n");
    var inputs =
        Map.of("in", live + "?follow=true&idle=never", "quiet", quiet + "?follow=true&idle=300ms");
    Set<String> all = Set.of("in", "quiet", "watch");
    try (var run = new Recording(dir, 1).use(Timeouts.class, inputs)) {
      run.start(1, all).awaitLines(1).awaitIdle("quiet").commitAfter(0).stop();
      Files.write(
          live.resolve("a"),
          LongStream.rangeClosed(1, 50).mapToObj(it -> "" + (1000 + 101 * it)).toList(),
          APPEND);
      run.start(1, all).awaitLines(50).commitAfter(0).commitAfter(0).stop();
      assertThat((run.output(2, "watch", 0) + run.output(3, "watch", 0)).lines()).hasSize(50);

      var unused = new Trial.Subject(null, new Answers().set(Map.of("unused", "")));
      for (int from = 1; from <= 2; from++) {
        Trial trial =
            Trial.run(
                run.store, Recording.NAME, unused, EpochRange.fromEpoch(from), null, Progress.NONE);
        assertThat(trial.toString()).startsWith("identical");
      }
    }
  }
}
