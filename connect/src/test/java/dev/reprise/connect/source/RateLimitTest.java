package dev.reprise.connect.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateLimitTest {
  @Test
  void aShareOfLessThanARecordASecondIsStillRead() {
    var rate = new RateLimit();
    rate.set(0.25);
    long now = System.nanoTime();
    int read = 0;
    for (int tenth = 0; tenth < 410; tenth++, now += 100_000_000) {
      int allowed = rate.allowed(now);
      rate.spend(allowed);
      read += allowed;
    }
    assertThat(read).isEqualTo(10);
  }
}
