package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers keep up with a backlog. Each record has a key of its own, and sets one timer. */
@Tag("slow")
class DueTimersTest {
  private static final int RECORDS = 400_000;

  @TempDir Path in;

  private final AtomicLong records = new AtomicLong();
  private final AtomicLong timers = new AtomicLong();
  private final AtomicLong mostWaiting = new AtomicLong();
  private volatile boolean slow;

  private PipelineDefinition timingOut(LongUnaryOperator timer) {
    return pipeline ->
        pipeline
            .read("in", Long.class)
            .eventTime(it -> it, Duration.ZERO)
            .keyBy(Long.class, it -> it)
            .process(
                "watch",
                Long.class,
                Long.class,
                (time, state, _) -> {
                  state.wakeAt(timer.applyAsLong(time));
                  mostWaiting.accumulateAndGet(records.incrementAndGet() - timers.get(), Math::max);
                },
                (_, _, _) -> {
                  timers.incrementAndGet();
                  if (slow) {
                    LockSupport.parkNanos(200_000);
                  }
                })
            .writeTo("out");
  }

  private void write(int partitions) throws IOException {
    for (int partition = 0; partition < partitions; partition++) {
      Files.write(
          in.resolve("p" + partition),
          LongStream.iterate(partition, it -> it < RECORDS, it -> it + partitions)
              .mapToObj(Long::toString)
              .toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theyFireBeforeMoreInputIsTaken(int partitions) throws Exception {
    write(partitions);
    try (var run = new LocalPipeline(timingOut(time -> time + 100), in.toString())) {
      run.start(1).finish();
    }
    assertThat(timers).hasValue(RECORDS);
    assertThat(mostWaiting).hasValueLessThan(RECORDS / 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void epochsEndAmongThemWhileTheSourceWaits(int partitions) throws Exception {
    write(partitions);
    long storm = RECORDS / 4;
    slow = true;
    try (var run = new LocalPipeline(timingOut(time -> Math.max(time, storm)), in.toString())) {
      run.start(1);
      while (timers.get() == 0) {
        run.commit();
      }
      for (int epoch = 0; epoch < 4; epoch++) {
        run.commit();
      }
      long taken = records.get();
      for (int epoch = 0; epoch < 3; epoch++) {
        run.commit();
      }
      assertThat(timers).hasValueLessThan(storm);
      assertThat(records).hasValue(taken).hasValueLessThan(RECORDS);

      slow = false;
      run.finish();
    }
    assertThat(timers).hasValue(RECORDS);
  }

  private static void append(Path file, LongStream values) throws IOException {
    Files.write(
        file,
        values.mapToObj(Long::toString).toList(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /**
   * The last records are out of order, so they have no stamps. Their keys' timers are the last due.
   */
  @Test
  void whatGoesAheadForABarrierStillFollowsItsOwnKeysTimer(@TempDir Path rules) throws Exception {
    long keys = 200_000;
    var read = new CountDownLatch(103);
    Predicate<Long> noted =
        value -> {
          if (value > 3 * keys) {
            read.countDown();
          }
          return value != 3 * keys;
        };
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(it -> it, Duration.ZERO)
                .filter(noted)
                .keyBy(Long.class, it -> it % keys)
                .reading(
                    pipeline
                        .read("rules", Long.class)
                        .untimed()
                        .filter(noted)
                        .keyBy(Long.class, it -> it)
                        .broadcast("table"))
                .process(
                    "watch",
                    Long.class,
                    Long.class,
                    (time, state, out) -> {
                      if (time < keys) {
                        state.wakeAt(keys + time);
                      } else {
                        out.emit(state.orElse(0L));
                      }
                    },
                    (_, state, _) -> {
                      state.set(state.orElse(0L) + 1);
                      timers.incrementAndGet();
                      LockSupport.parkNanos(200_000);
                    })
                .writeTo("out");
    append(in.resolve("a"), LongStream.concat(LongStream.range(0, keys), LongStream.of(3 * keys)));
    append(rules.resolve("a"), LongStream.of(0));
    try (var run = new LocalPipeline(code, in + "?follow=true")) {
      run.otherInputs.put("rules", rules + "?follow=true");
      run.start(2);
      while (timers.get() == 0) {
        run.commit();
      }
      append(rules.resolve("a"), LongStream.range(4 * keys - 100, 4 * keys));
      append(in.resolve("a"), LongStream.of(4 * keys - 1, 4 * keys - 2, 4 * keys - 1));
      read.await();
      run.commit();
      assertThat(run.committed.get("out")).containsExactly("1", "1", "1");
      assertThat(timers).hasValueLessThan(keys / 2);
    }
  }
}
