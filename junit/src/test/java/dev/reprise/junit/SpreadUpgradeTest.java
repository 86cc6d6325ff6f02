package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade may change which keys are spread, though no record then takes its old way. */
class SpreadUpgradeTest {
  record Scan(String depot, long ts) {}

  private static Supplier<PipelineDefinition> spreading(String hot) {
    return () ->
        pipeline ->
            pipeline
                .read("in", Scan.class)
                .eventTime(Scan::ts, Duration.ZERO)
                .keyBy(Scan::depot)
                .window(Windows.tumbling(Duration.ofMinutes(1)))
                .spreading(hot::equals)
                .aggregate("minutes", String.class, Aggregate.count(), (depot, _, n) -> depot + n)
                .writeTo("out");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "small"})
  void theOpenWindowsKeepTheirTotals(String hot) {
    try (var test = TestPipeline.of(spreading("hub"))) {
      test.send("in", new Scan("hub", 1), new Scan("small", 2), new Scan("hub", 3)).run();
      test.upgrade(spreading(hot));
      test.send("in", new Scan("hub", 4), new Scan("small", 5)).finish();

      assertThat(test.output("out", String.class)).containsExactlyInAnyOrder("hub3", "small2");
    }
  }
}
