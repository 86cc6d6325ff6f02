package dev.reprise.junit.operators;

import static java.time.Duration.ofDays;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer sees the end of input if, and only if, it lies beyond the last watermark. */
class EndOfInputTest {
  private static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);

  private static Flow<Long> times(Pipeline pipeline, String input) {
    return pipeline.read(input, Long.class).eventTime(time -> time, Duration.ZERO);
  }

  /** Emits 10, 20 and so on until the end. */
  private static void tick(Flow<Long> times) {
    times
        .keyBy(_ -> "key")
        .process(
            "tick",
            Boolean.class,
            Long.class,
            (_, state, _) -> {
              if (state.get() == null) {
                state.set(true);
                state.wakeAt(10);
              }
            },
            (_, state, out) -> {
              if (state.watermark() != Long.MAX_VALUE) {
                out.emit(state.time());
                state.wakeAt(state.time() + 10);
              }
            })
        .writeTo("out");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void itMakesNoDifferenceWhichInputOrPartitionEndsLast(long seed) {
    PipelineDefinition code = pipeline -> tick(times(pipeline, "a").union(times(pipeline, "b")));
    try (var test = TestPipeline.of(() -> code).partitions("a", 2).parallelism(1).seed(seed)) {
      test.send("a", 0, List.of(1L, 55L)).send("a", 1, List.of(2L, 25L));
      test.send("b", 0, List.of(3L, 15L)).finish();
      assertThat(test.output("out", Long.class)).containsExactly(10L, 20L, 30L, 40L, 50L);
    }
  }

  @Test
  void anEarlierOperatorsLastTimersDoNotCarryTimeOn() {
    PipelineDefinition code =
        pipeline ->
            tick(
                times(pipeline, "a")
                    .keyBy(Long.class, time -> time)
                    .expireAfter(Duration.ofSeconds(10))
                    .process(
                        "once", Long.class, Long.class, (t, state, out) -> out.emit(state.set(t))));
    try (var test = TestPipeline.of(() -> code).parallelism(1)) {
      test.send("a", 0, LongStream.range(0, 1006).boxed().toList()).finish();
      assertThat(test.output("out", Long.class)).hasSize(100);
    }
  }

  @Test
  void manyShortSeriesAreNotTakenForAnEndlessOne() {
    long series = 20_000;
    PipelineDefinition code =
        pipeline ->
            times(pipeline, "a")
                .keyBy(_ -> "key")
                .keeping(DUE)
                .process(
                    "op",
                    Long.class,
                    Long.class,
                    (_, state, _) ->
                        LongStream.range(0, series).forEach(id -> state.get(DUE).set(id, 100)),
                    (_, state, out) -> {
                      if (state.time() < 151) {
                        state.get(DUE).set(state.get(DUE).firing(), state.time() + 1);
                      } else if (state.get(DUE).size() == 0) {
                        out.emit(state.time());
                      }
                    })
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.send("a", 1L).finish().output("out", Long.class)).containsExactly(151L);
    }
  }

  @Test
  void aKeysOwnTimerWaitsForAnEarlierOne() {
    PipelineDefinition code =
        pipeline ->
            times(pipeline, "a")
                .keyBy(_ -> "key")
                .keeping(DUE)
                .expireAfter(ofDays(1))
                .inTimeOrder("late")
                .process(
                    "op",
                    Long.class,
                    Long.class,
                    (time, state, _) -> {
                      state.get(DUE).set(1L, time - 1000);
                      state.wakeAt(time);
                    },
                    (_, state, out) -> out.emit(state.time()))
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.send("a", 5000L).finish().output("out", Long.class))
          .containsExactly(4000L, 5000L);
    }
  }
}
