package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.runtime.OperatorGauge;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

  @Test
  void noInputHidesWhatHoldsAnother() {
    var plan =
        Dataflow.of(
                it -> {
                  it.read("a", Long.class).untimed().writeTo("one");
                  it.read("b", Long.class).untimed().writeTo("two");
                },
                Map.of())
            .plan(1, Map.of("a", List.of(), "b", List.of()));
    String skipped = "the input went on without records";
    List<OperatorGauge> noticing = List.of(held("a", skipped));
    assertThat(new Holdups(plan, noticing).first(1, List.of(), 0)).isNull();
    assertThat(Holdups.notice(noticing)).isEqualTo(skipped);

    var tasks = Stream.of(held("a", skipped), held("a", "no leader"), held("b", "no folder"));
    assertThat(new Holdups(plan, OperatorGauge.byOperator(tasks)).first(1, List.of(), 0))
        .isEqualTo("no leader; also no folder");
  }

  private static OperatorGauge held(String input, String why) {
    return new OperatorGauge(input, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, false, why, true);
  }
}
