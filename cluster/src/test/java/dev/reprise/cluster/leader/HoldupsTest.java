package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.runtime.OperatorGauge;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HoldupsTest {
  @Test
  void aSourceThatIsStuckGivesItsOwnReason() {
    var plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(1, Map.of("in", List.of()));
    var gauge =
        new OperatorGauge(
            "in",
            1,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            20_000,
            false,
            false,
            "waiting for the input's server",
            true,
            0,
            false,
            null,
            null);
    assertThat(new Holdups(plan, List.of(gauge)).first(1, List.of(), 0))
        .contains("20 s", "input's server")
        .doesNotContain("code");
  }
}
