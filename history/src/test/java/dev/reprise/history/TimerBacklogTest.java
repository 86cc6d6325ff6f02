package dev.reprise.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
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
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Due timers that production let a record or a barrier overtake keep their places in a trial. */
class TimerBacklogTest {
  private static final int TIMERS = 10_000;
  private static final long FIRST = 100_000;
  private static final long BEFORE_BARRIER = FIRST - 1;
  private static final long AFTER_BARRIER = FIRST - 2;

  /** A task that has been held for at least this long lets records go ahead of timers. */
  private static final Duration PAST_PATIENCE = Duration.ofMillis(150);

  /** One record sets many timers for times already past, once the barrier is right behind it. */
  public static final class Backlog extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      String signs = pipeline.parameter("signs");
      long setter = Long.parseLong(pipeline.parameter("setter"));
      long lag = Long.parseLong(pipeline.parameter("lag", "1000"));
      Flow<Long> times =
          pipeline
              .read("in", Long.class)
              .eventTime(it -> it, Duration.ofMillis(lag))
              .filter(it -> {
                leave(signs, "read " + it);
                if (it == BEFORE_BARRIER) {
                  await(signs, "injected");
                }
                return true;
              });
      List.of("large", "running", "turnover").forEach(times.filter(_ -> false)::writeTo);
      var due = StateField.timers("due", Long.class);
      times
          .keyBy(_ -> "key")
          .keeping(due)
          .expireAfter(Duration.ofSeconds(1))
          .process(
              "backlog",
              Long.class,
              String.class,
              (time, state, _) -> {
                leave(signs, "handling " + time);
                if (time == setter) {
                  await(signs, "go");
                  for (long past = 0; past < TIMERS; past++) {
                    state.get(due).set(past, past);
                  }
                }
              },
              (_, state, out) -> {
                state.set(state.time()); // It has expired already, so the key stays due.
                out.emit(UUID.randomUUID() + " at " + System.currentTimeMillis());
              })
          .writeTo("posted");
    }
  }

  private static void leave(String signs, String sign) {
    try {
      Files.createDirectories(Path.of(signs, sign));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void await(String signs, String sign) {
    while (!Files.exists(Path.of(signs, sign))) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  @TempDir Path dir;

  @Test
  void aRecordThatOvertakesTimersHasItsKeyVisitedOnce() throws Exception {
    try (var run = new Recording(dir, 1)) {
      commitBacklog(run, FIRST);
      run.commitAfter(0).stop();

      assertThat(tryLag(run, "1000").toString()).startsWith("identical");
    }
  }

  @Test
  void aWatermarkThatMakesNoOtherTimerDueMovesNoneBeforeTheBarrier() throws Exception {
    try (var run = new Recording(dir, 1)) {
      commitBacklog(run, BEFORE_BARRIER);
      assertThat(new Published(run).lines("posted").size()).isLessThan(TIMERS);
      // The record after the barrier follows all of its key's timers.
      run.commitAfter(0).stop();
      assertThat(new Published(run).lines("posted").size()).isEqualTo(TIMERS);

      for (String lag : List.of("1000", "1500", "500")) {
        var _ = tryLag(run, lag);
        assertThat(Files.size(corrections(lag))).as("corrections with a lag of %s", lag).isZero();
      }
    }
  }

  /** Commits an epoch of two records, of which one sets the timers. */
  private void commitBacklog(Recording run, long setter) throws Exception {
    Path file =
        Files.writeString(Files.createDirectory(dir.resolve("times")).resolve("a"), FIRST + "\n");
    String signs = dir.toString();
    run.set(Map.of("signs", signs, "setter", "" + setter))
        .use(Backlog.class, Map.of("in", file.getParent() + "?follow=true&idle=never"))
        .start(1, Set.of("in", "backlog"));
    await(signs, "handling " + FIRST);
    Files.writeString(file, BEFORE_BARRIER + "\n", APPEND);
    await(signs, "read " + BEFORE_BARRIER);
    run.inject();
    Files.writeString(file, AFTER_BARRIER + "\n", APPEND);
    leave(signs, "injected");
    await(signs, "read " + AFTER_BARRIER);
    await(signs, "handling " + setter);
    Thread.sleep(PAST_PATIENCE);
    leave(signs, "go");
    run.commitInjected();
  }

  private Trial tryLag(Recording run, String lag) throws Exception {
    var subject = new Trial.Subject(null, new Answers().set(Map.of("lag", lag)));
    return Trial.run(
        run.store,
        Recording.NAME,
        subject,
        EpochRange.fromEpoch(1),
        corrections(lag),
        Progress.NONE);
  }

  private Path corrections(String lag) {
    return dir.resolve("corrections " + lag);
  }
}
