package dev.reprise.runtime.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SweepsTest {
  private static final long MILLI = 1_000_000;

  private final Sweeps sweeps = new Sweeps(0);
  private long now;

  /** Sweeps one file, sleeps as told, and returns for how long. */
  private long sweep(long lines) {
    assertThat(sweeps.waitNanos(now)).isZero();
    assertThat(sweeps.isDone(0)).isFalse();
    sweeps.read(0, lines, true);
    long pause = sweeps.end(now);
    assertThat(sweeps.waitNanos(now + pause - 1)).isEqualTo(1);
    now += pause;
    return pause;
  }

  @Test
  void aQuietInputIsLookedAtRarelyUntilABurstComes() {
    for (int i = 0; i < 30; i++) {
      sweep(0);
    }
    assertThat(sweep(0)).isEqualTo(100 * MILLI);
    assertThat(sweep(1)).isEqualTo(50 * MILLI);
    assertThat(sweep(1000)).isEqualTo(2 * MILLI);
  }

  @Test
  void oneFilesBacklogDoesNotHideAnotherFilesNewLines() {
    assertThat(sweeps.waitNanos(0)).isZero();
    sweeps.read(0, 5, true);
    sweeps.read(1, 400, false);
    assertThat(sweeps.waitNanos(MILLI)).isZero();
    assertThat(sweeps.isDone(0)).isTrue();
    assertThat(sweeps.isDone(1)).isFalse();

    assertThat(sweeps.waitNanos(10 * MILLI)).isZero();
    assertThat(sweeps.isDone(0)).isFalse();
  }
}
