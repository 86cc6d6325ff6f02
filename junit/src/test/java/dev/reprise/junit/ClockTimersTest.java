package dev.reprise.junit;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockTimersTest {
  private static final StateField<TimerState<String>> BY_CLOCK =
      StateField.clockTimers("by_clock", String.class);
  private static final StateField<TimerState<String>> BY_EVENTS =
      StateField.timers("by_events", String.class);

  /** Ticks every 100 ms by the clock, and once at each record's own time. */
  private static PipelineDefinition ticking(StateField<?>... more) {
    return pipeline ->
        pipeline
            .read("in", Long.class)
            .eventTime(time -> time, Duration.ofDays(1))
            .keyBy(_ -> "key")
            .keeping(BY_CLOCK, BY_EVENTS)
            .keeping(more)
            .process(
                "op",
                Long.class,
                String.class,
                (time, state, _) -> {
                  state.get(BY_CLOCK).set("tick", pipeline.clock().millis() + 100);
                  state.get(BY_EVENTS).set("event", time);
                },
                (_, state, out) -> {
                  String tick = state.get(BY_CLOCK).firing();
                  if (tick != null) {
                    state.get(BY_CLOCK).set(tick, pipeline.clock().millis() + 100);
                  }
                  out.emit(tick != null ? tick : state.get(BY_EVENTS).firing());
                })
            .writeTo("out");
  }

  @Test
  void eachKindFollowsItsOwnTimeAndAPeriodicOneLetsTheInputEnd() {
    try (var test = TestPipeline.of(ClockTimersTest::ticking)) {
      test.send("in", 5L).advanceClock(ofMillis(100)).advanceWatermark("in", 5);
      test.advanceClock(ofMillis(99));
      assertEquals(List.of("tick", "event"), test.output("out", String.class));

      test.advanceClock(ofMillis(1)).finish().advanceClock(ofMillis(1000));
      assertEquals(List.of("tick", "event", "tick", "tick"), test.output("out", String.class));
    }
  }

  @Test
  void aQuietKeysTimerOutlivesAnUpgradeThatRewritesItsState() {
    try (var test = TestPipeline.of(ClockTimersTest::ticking)) {
      test.send("in", 5L).run();
      test.upgrade(() -> ticking(StateField.list("added", Long.class)));
      test.advanceClock(ofMillis(100));
      assertEquals(List.of("tick"), test.output("out", String.class));
    }
  }
}
