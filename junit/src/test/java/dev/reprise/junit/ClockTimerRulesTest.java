package dev.reprise.junit;

import static dev.reprise.api.Aggregate.sum;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which clock timers fire, on what state, and with what event time. */
class ClockTimerRulesTest {
  private static final StateField<TimerState<String>> CLOCK =
      StateField.clockTimers("clock", String.class);
  private static final StateField<ListState<Long>> QUEUE = StateField.list("queue", Long.class);
  private static final long DAY = ofDays(1).toMillis();

  private static KeyedFlow<Long, Long> times(Pipeline pipeline, long keys) {
    return pipeline
        .read("in", Long.class)
        .eventTime(time -> time, Duration.ZERO)
        .keyBy(Long.class, time -> time % keys)
        .keeping(CLOCK, QUEUE);
  }

  /** Counts each key's records, and flushes the count a minute after the first. */
  private static Flow<Long> flushed(Pipeline pipeline, KeyedFlow<Long, Long> times, long wakeIn) {
    return times.process(
        "buffer",
        Long.class,
        Long.class,
        (time, state, _) -> {
          if (state.set(state.orElse(0L) + 1) == 1) {
            state.get(CLOCK).set("flush", pipeline.clock().millis() + 60_000);
          }
          if (wakeIn > 0) {
            state.wakeAt(time + wakeIn);
          }
        },
        (_, state, out) -> {
          if (state.get(CLOCK).firing() != null || state.get() != null) {
            out.emit(state.orElse(-1L) * (state.get(CLOCK).firing() == null ? -1 : 1));
            state.remove();
          }
        });
  }

  private static PipelineDefinition daily() {
    return pipeline ->
        flushed(pipeline, times(pipeline, 1000), 0)
            .keyBy(_ -> "all")
            .window(Windows.tumbling(ofDays(1)))
            .aggregate("days", String.class, sum(n -> n), (_, in, n) -> in.start() / DAY + ":" + n)
            .writeTo("out");
  }

  /** Ticks every 100 ms, and has a deadline after 1 s. */
  private static PipelineDefinition ticking() {
    return pipeline ->
        times(pipeline, 1)
            .process(
                "op",
                Long.class,
                String.class,
                (_, state, out) -> {
                  out.emit("record");
                  if (state.get() == null) {
                    state.get(CLOCK).set("tick", state.set(pipeline.clock().millis() + 100));
                    state.get(CLOCK).set("deadline", pipeline.clock().millis() + 1050);
                  }
                },
                (_, state, out) -> {
                  out.emit(state.get(CLOCK).firing());
                  if ("tick".equals(state.get(CLOCK).firing())) {
                    state.get(CLOCK).set("tick", state.set(state.get() + 100));
                  }
                })
            .writeTo("out");
  }

  @Test
  void atTheEndATimerThatRepeatsTakesNoOthersTurn() {
    try (var test = TestPipeline.of(ClockTimerRulesTest::ticking)) {
      assertThat(test.send("in", 1L).finish().output("out", String.class))
          .containsExactly("record", "tick", "deadline");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void atTheEndTimersOfBothKindsThatSetEachOtherStop(long pause) {
    PipelineDefinition code =
        pipeline ->
            times(pipeline, 1)
                .process(
                    "op",
                    Long.class,
                    Long.class,
                    (time, state, _) -> state.wakeAt(time + 10),
                    (_, state, _) -> {
                      assertThat(state.set(state.orElse(0L) + 1)).isLessThan(100);
                      if (state.get(CLOCK).firing() == null) {
                        state.get(CLOCK).set("next", pipeline.clock().millis() + pause);
                      } else {
                        state.wakeAt(state.time() + 10);
                      }
                    })
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.send("in", 1L).finish().lines("out")).isEmpty();
    }
  }

  /** The event-time timer comes when the queue would have expired. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void atTheEndTimersGoOnWhileTheyWorkOffAQueue(boolean expiring) {
    PipelineDefinition paced =
        pipeline ->
            (expiring ? times(pipeline, 1).expireAfter(ofDays(1)) : times(pipeline, 1))
                .process(
                    "pace",
                    Long.class,
                    Long.class,
                    (time, state, _) -> {
                      state.get(QUEUE).add(time);
                      state.wakeAt(time + DAY);
                      state.get(CLOCK).set("next", pipeline.clock().millis() + 200);
                    },
                    (_, state, out) -> {
                      if (state.get(CLOCK).firing() == null || state.get(QUEUE).size() == 0) {
                        return;
                      }
                      out.emit(state.get(QUEUE).first());
                      state.get(QUEUE).removeFirst();
                      state.get(CLOCK).set("next", pipeline.clock().millis() + 200);
                    })
                .writeTo("out");
    try (var test = TestPipeline.of(() -> paced)) {
      assertThat(test.send("in", 0, List.of(1L, 2L, 3L)).finish().output("out", Long.class))
          .containsExactly(1L, 2L, 3L);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 30})
  void atTheEndTheyFindTheStateThatWasThere(long daysToEventTimer) {
    PipelineDefinition code =
        pipeline ->
            flushed(pipeline, times(pipeline, 1).expireAfter(ofDays(7)), daysToEventTimer * DAY)
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      // An event-time timer that comes before the expiry finds the count first, and negates it.
      assertThat(test.send("in", 0, List.of(1L, 2L, 3L)).finish().output("out", Long.class))
          .isEqualTo(daysToEventTimer == 1 ? List.of(-3L, -1L) : List.of(3L));
    }
  }

  @Test
  void atTheEndTheirResultsComeJustAfterTheLastWatermark() {
    try (var test = TestPipeline.of(ClockTimerRulesTest::daily)) {
      test.send("in", 0, LongStream.range(5 * DAY, 5 * DAY + 1000).boxed().toList()).finish();
      assertThat(test.output("out", String.class)).containsExactly("5:1000");
    }
  }

  @Test
  void withNoWatermarkTheirResultsHaveTheTimeOfTheEventThatSetThem() {
    try (var test = TestPipeline.of(ClockTimerRulesTest::daily).partitions("in", 2)) {
      test.send("in", 0, List.of(5 * DAY, 5 * DAY + 1)).advanceClock(ofMinutes(1)).finish();
      assertThat(test.output("out", String.class)).containsExactly("5:2");
    }
  }
}
