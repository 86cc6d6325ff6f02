package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreezesTest {
  private final Freezes freezes = new Freezes(1_000_000, 0, 2, 30_000);

  @Test
  void shortPausesNeverAddUpToOne() {
    for (int second = 1; second < 100; second++) {
      assertThat(freezes.spoil(1_000_000 + 2_000L * second, 1_000L * second, 5, 4)).isFalse();
    }
  }

  @Test
  void anAttemptsFirstEpochOutlastsOneThatIsShorterThanItself() {
    assertThat(freezes.spoil(1_020_000, 500, 2, 1)).isFalse();
    assertThat(freezes.spoil(1_060_000, 600, 2, 1)).isTrue();
  }

  @Test
  void aLongOneSpoilsEachEpochThatHadBegun() {
    assertThat(freezes.spoil(1_020_000, 500, 5, 3)).isTrue();
    assertThat(freezes.spoil(1_020_100, 600, 6, 4)).isTrue();
    assertThat(freezes.spoil(1_020_200, 700, 6, 5)).isFalse();
  }
}
