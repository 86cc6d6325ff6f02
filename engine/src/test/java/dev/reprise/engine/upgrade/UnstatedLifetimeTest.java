package dev.reprise.engine.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnstatedLifetimeTest {
  @Test
  void stateOfAPlanWithNoLifetimeIsLeftAloneOnceItsCodeHasStatedThat() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(it -> it, Duration.ZERO)
                .keyBy(Long.class, it -> it)
                .expireAfter(Duration.ofSeconds(100))
                .process("count", Long.class, Long.class, (n, state, out) -> out.emit(state.set(n)))
                .writeTo("out");
    Plan today = Dataflow.of(code, Map.of()).plan(1, Map.of());
    Plan.Operator is = today.operator("count");
    var was =
        new Plan.Operator(
            is.name(),
            is.kind(),
            1,
            is.inputSchema(),
            is.keySchema(),
            is.stateSchema().replace(",\"lifetime_ms\":100000", ""),
            is.ports(),
            List.of());
    assertThat(StartingState.rewrite(was, is, 95_000)).as("a renewal").isNotNull();

    Plan stated = Lifetimes.stated(new Plan(today.keyGroups(), List.of(was)), today);
    assertThat(StartingState.rewrite(stated.operator("count"), is, 95_000)).isNull();
  }
}
