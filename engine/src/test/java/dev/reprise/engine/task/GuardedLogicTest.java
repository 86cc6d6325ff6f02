package dev.reprise.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GuardedLogicTest {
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
    var running =
        (Logic.Processed<?, ?, ?, ?>) dataflow.stage("op").runBy(KernelsTest.start("op")).logic();
    assertThat(running.hasTimerFunction()).isFalse();
  }
}
