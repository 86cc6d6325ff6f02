package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.runtime.ProcessorWatch.Totals;
import org.junit.jupiter.api.Test;

class ProcessorWatchTest implements ProcessorWatch.Observed {
  private Totals totals = new Totals(0, 0, 0);
  private double spinGets = 1;
  private int spins;
  private ProcessorWatch.Reading reading;
  private final ProcessorWatch watch = new ProcessorWatch("0", this);

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public double spin() {
    spins++;
    return spinGets;
  }

  /** Has the tasks hold a carrier throughout, and returns how long it has been slow at the end. */
  private long busy(int looks, long millisEach, double got) {
    for (int look = 0; look < looks; look++) {
      long nanos = millisEach * 1_000_000;
      totals =
          new Totals(
              totals.nanos() + nanos,
              totals.askedNanos() + nanos,
              totals.usedNanos() + (long) (got * nanos));
      reading = watch.look();
    }
    return reading.slowMillis();
  }

  @Test
  void aStarvedProcessKnowsItWithinItsWindowAndKnowsWhenThatIsOver() {
    assertThat(busy(20, 250, 1)).isZero();
    assertThat(spins).isZero();

    spinGets = 0.05;
    assertThat(busy(6, 250, 0.05)).isEqualTo(1_500);
    assertThat(reading.got()).isEqualTo(0.05);
    assertThat(busy(20, 250, 0.05)).isGreaterThanOrEqualTo(6_500);
    assertThat(spins).isLessThanOrEqualTo(4);

    spinGets = 1;
    assertThat(busy(3, 250, 1)).isZero();
  }

  @Test
  void aHostThatAllowsBurstsDoesNotHideIt() {
    spinGets = 0.05;
    for (int burst = 0; burst < 5; burst++) {
      busy(1, 250, 0.8);
      busy(5, 250, 0.05);
    }
    assertThat(busy(1, 250, 0.8)).isGreaterThan(6_000);
  }

  @Test
  void onePauseProvesNothing() {
    busy(20, 250, 1);
    spinGets = 0.05;
    assertThat(busy(1, 4_000, 0.01)).isZero();
    spinGets = 1;
    for (int look = 0; look < 10; look++) {
      assertThat(busy(1, 250, 1)).isZero();
    }
  }

  @Test
  void codeThatBlocksOnItsCarrierIsNotStarved() {
    for (int look = 0; look < 120; look++) {
      assertThat(busy(1, 250, 0.02)).isZero();
    }
    assertThat(spins).isLessThanOrEqualTo(40);
  }

  @Test
  void anIdleProcessHasNothingToSay() {
    totals = new Totals(250_000_000, 0, 1_000);
    assertThat(watch.look()).isNull();
  }
}
