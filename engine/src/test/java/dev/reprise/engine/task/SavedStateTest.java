package dev.reprise.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SavedStateTest {
  /** An idle task holds its consumers back only for timers that can emit. */
  @Test
  void anOperatorWhoseStateCanChangeGainsNoTimerFunction() {
    var dataflow =
        Dataflow.of(
            pipeline ->
                pipeline
                    .read("in", Long.class)
                    .untimed()
                    .keyBy(Long.class, it -> it)
                    .process("op", long[].class, Long.class, (_, _, _) -> {}),
            Map.of());
    var running = (Logic.Processed<?, ?, ?, ?>) dataflow.stage("op").runBy(start("op")).logic();
    assertThat(running.hasTimerFunction()).isFalse();
  }

  private static LogHeader start(String operator) {
    return new LogHeader(
        "test",
        1,
        1,
        operator,
        0,
        new StoredObject("none", 0, 0),
        Map.of(),
        Long.MIN_VALUE,
        Long.MIN_VALUE,
        List.of(),
        Set.of(),
        Map.of(),
        null,
        LogHeader.RULES);
  }
}
