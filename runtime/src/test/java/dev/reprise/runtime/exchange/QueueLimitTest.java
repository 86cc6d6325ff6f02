package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueLimitTest {
  private static final long HORIZON = QueueLimit.horizonNanos(1, 1);

  private long nanos;

  private long afterSlowRoundTrips(boolean timed) {
    var limit = new QueueLimit(1, HORIZON, 1, () -> 0, Caution.NONE, () -> nanos);
    for (int trip = 0; trip < 100; trip++) {
      int sent = (int) Math.min(limit.bytes(0), 1 << 20);
      if (timed) {
        limit.sent(sent);
      }
      nanos += trip < 10 ? 1_000_000 : 600_000_000;
      limit.taken(sent);
    }
    return limit.bytes(0);
  }

  @Test
  void thePausesOfATrickleAreNotTakenForASlowLink() {
    var limit = new QueueLimit(1, HORIZON, 1, () -> 0, Caution.NONE, () -> nanos);
    for (int record = 0; record < 10_005; record++) {
      nanos += record < 5 ? 10_000_000_000L : 0;
      limit.sent(record < 5 ? 40 : 1000);
      nanos += 1_000_000;
      limit.taken(40);
    }

    assertThat(limit.bytes(0) / 40).as("milliseconds of work").isLessThan(500);
  }

  @Test
  void aQueueInALongChainFillsASlowLinkWithinSeconds() {
    var limit = new QueueLimit(1, HORIZON, 8, () -> 1 << 20, Caution.NONE, () -> nanos);
    for (int sent; (sent = (int) limit.bytes(0)) < 64 << 10; ) {
      assertThat(nanos).isLessThan(20_000_000_000L);
      limit.sent(sent);
      nanos += 300_000_000;
      limit.taken(sent);
    }
  }

  @Test
  void aSlowLinkIsNotTakenForASlowConsumer() {
    assertThat(afterSlowRoundTrips(true)).isGreaterThan(1 << 20);
    assertThat(afterSlowRoundTrips(false)).isLessThan(1 << 10);
  }
}
