package dev.reprise.connect.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SourceLeadLimitTest {
  private final SourceLeadLimit lead = new SourceLeadLimit(16);

  @Test
  void aFastTaskReadsOnWhileNewsOfTheOthersMayBeOnItsWay() {
    for (int millis = 1; millis <= 400; millis++) {
      assertThat(lead.mustWait(0, true, 0)).isFalse();
      lead.read(1 << 20, millis, millis * 1_000_000L, 100_000_000);
    }
    assertThat(lead.mustWait(0, true, 0)).isTrue();
  }

  @Test
  void aTaskThatWaitsGoesOnOnceHalfOfItsLeadHasGone() {
    for (int megabytes = 1; megabytes <= 8; megabytes++) {
      assertThat(lead.mustWait(0, true, 0)).isFalse();
      lead.read(1 << 20, megabytes, 0, 0);
    }
    assertThat(lead.mustWait(0, true, 0)).isTrue();
    assertThat(lead.mustWait(4, true, 0)).isTrue();
    assertThat(lead.mustWait(5, true, 0)).isFalse();
    lead.read(1 << 20, 9, 0, 0);
    assertThat(lead.mustWait(5, true, 0)).isFalse();
  }
}
