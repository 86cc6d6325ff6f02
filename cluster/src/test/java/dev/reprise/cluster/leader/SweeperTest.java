package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweeperTest {
  @ParameterizedTest
  @ValueSource(ints = {1_000, 100_000, 5_000_000})
  void theRowsThatSummariesWriteForEachChangeAreBounded(int epochs) {
    assertThat(epochs / Sweeper.changesASummary(epochs, 8)).isLessThan(1_100);
  }

  @Test
  void aWidePipelineIsSummarisedMoreOften() {
    assertThat(Sweeper.changesASummary(32_400, 8)).isEqualTo(128);
    assertThat(Sweeper.changesASummary(32_400, 256)).isEqualTo(32);
  }
}
