package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class HeapTrendTest {
  private static final int NEVER = -1;
  private static final int CAPACITY = 42_000;

  @Test
  void aTableThatHasLoadedIsLeftAloneWhateverIsInFlight() {
    assertThat(alarm(round -> round == 1 ? 32_000 : 36_000 + round % 3 * 400, 800))
        .isEqualTo(NEVER);
  }

  @Test
  void growthIsFoundWhetherItIsFastOrSlowOrFitful() {
    assertThat(alarm(round -> 33_000 + round * 2_000, 800)).isEqualTo(3);
    assertThat(alarm(round -> 36_000 + round * 100, 800)).isEqualTo(5);
    assertThat(alarm(round -> 36_000 + round / 10 * 500, 800)).isEqualTo(40);
  }

  @Test
  void aTableThatFreezesTheNodeIsGivenAMinute() {
    assertThat(alarm(_ -> 36_000, 950)).isEqualTo(61);
  }

  /** The first of many rounds of a second that raises the alarm. */
  private static int alarm(IntUnaryOperator held, long collectingMillis) {
    var trend = new HeapTrend();
    for (int round = 1; round < 1_000; round++) {
      long bytes = held.applyAsInt(round);
      if (trend.isHopeless(bytes, CAPACITY - bytes, collectingMillis, 1_000)) {
        return round;
      }
    }
    return NEVER;
  }
}
