package dev.reprise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchLimitTest {
  private static final int MOST = 256 << 10;
  private static final int WRITTEN = 10 << 20;

  private final BatchLimit limit = new BatchLimit(MOST);

  @Test
  void withNoQuotaOneTrialIsEnough() {
    assertThat(limit.trialBytes(1_000)).isZero();
    limit.tried(limit.trialBytes(WRITTEN), false);
    assertThat(limit.bytes()).isEqualTo(MOST);
    assertThat(limit.trialBytes(WRITTEN)).isZero();
  }

  @Test
  void onlyOneTransactionEndsEarlyForATrial() {
    assertThat(limit.wantsEarlyTrial(MOST)).isFalse();
    assertThat(limit.wantsEarlyTrial(2 * MOST)).isTrue();
    limit.tried(0, true);
    assertThat(limit.wantsEarlyTrial(WRITTEN)).isFalse();
  }

  @Test
  void underAQuotaBatchesStayBelowItAndTrialsEnd() {
    limit.tried(100_000, false);
    limit.tried(0, true);
    limit.tried(0, true);
    assertThat(limit.bytes()).isEqualTo(50_000);
    assertThat(limit.trialBytes(WRITTEN)).isZero();
  }
}
