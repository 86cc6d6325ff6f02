package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class HeapTrendTest {
  private static final int NEVER = -1;
  private static final int CAPACITY = 42_000;
  private static final long LONG = 6_000;

  @Test
  void aTableThatHasLoadedIsLeftAloneWhateverIsInFlight() {
    assertThat(alarm(round -> round == 1 ? 32_000 : 36_000 + round % 3 * 400, 80, LONG))
        .isEqualTo(NEVER);
  }

  @Test
  void growthIsFoundWhetherItIsFastOrSlowOrFitful() {
    assertThat(alarm(round -> 33_000 + round * 2_000, 80, LONG)).isEqualTo(3);
    assertThat(alarm(round -> 36_000 + round * 100, 80, LONG)).isEqualTo(5);
    assertThat(alarm(round -> 36_000 + round / 10 * 500, 80, LONG)).isEqualTo(40);
  }

  @Test
  void growthGetsFifteenSecondsToEndHoweverShortTheRoundsAre() {
    assertThat(alarm(round -> 33_000 + Math.min(round, 40) * 150, 80, 300)).isEqualTo(NEVER);
    assertThat(alarm(round -> 33_000 + round * 150, 80, 300)).isEqualTo(50);
  }

  @Test
  void growthGetsNoTimeOnceTheRoomIsAlmostGone() {
    assertThat(alarm(round -> 33_000 + round * 1_000, 80, 300)).isEqualTo(8);
  }

  @Test
  void aTableThatFreezesTheNodeIsGivenAMinute() {
    assertThat(alarm(_ -> 36_000, 95, 1_000)).isEqualTo(61);
  }

  /** The first of many rounds that raises the alarm. */
  private static int alarm(IntUnaryOperator held, int percentCollecting, long roundMillis) {
    var trend = new HeapTrend();
    for (int round = 1; round < 1_000; round++) {
      long bytes = held.applyAsInt(round);
      if (trend.isHopeless(
          bytes, CAPACITY - bytes, roundMillis * percentCollecting / 100, roundMillis)) {
        return round;
      }
    }
    return NEVER;
  }
}
