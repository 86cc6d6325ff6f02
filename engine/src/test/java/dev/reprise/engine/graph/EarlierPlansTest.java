package dev.reprise.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EarlierPlansTest {
  @Test
  void aCalendarWindowWithoutItsRulesBefore1970HasTheSameState() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(it -> it, Duration.ZERO)
                .keyBy(_ -> "all")
                .window(Windows.calendar(ChronoUnit.DAYS, ZoneId.of("Europe/Paris")))
                .aggregate("days", Long.class, Aggregate.count(), (_, _, count) -> count);
    Plan.Operator is = Dataflow.of(code, Map.of()).plan(1, Map.of()).operator("days");
    String state = is.stateSchema();
    String earlier = state.substring(0, state.indexOf(",\"zoneRulesBefore1970\"")) + "}";
    var was =
        new Plan.Operator(
            is.name(),
            is.kind(),
            1,
            is.inputSchema(),
            is.keySchema(),
            earlier,
            is.ports(),
            is.partitions());

    assertThat(StateUpgrade.between(was, is, 0)).isNull();
  }
}
