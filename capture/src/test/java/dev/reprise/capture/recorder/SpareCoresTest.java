package dev.reprise.capture.recorder;

import static dev.reprise.capture.recorder.SpareCores.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
  private static final long STEP = PERIOD_NANOS / 100;

  private long now;
  private long idle;
  private long busy;
  private final SpareCores spare = new SpareCores(2, () -> now, () -> idle, () -> busy);

  /** The cores that a thread takes in a period, if it takes all that it is allowed. */
  private double taken(double tasks, double neighbours, int machineCores) {
    int steps = 0;
    for (int i = 0; i < 100; i++) {
      int own = spare.any() ? 1 : 0;
      spare.spend(own * STEP);
      steps += own;
      now += STEP;
      busy += (long) ((tasks + own) * STEP);
      idle += (long) ((machineCores - tasks - neighbours - own) * STEP);
    }
    return steps / 100.0;
  }

  @Test
  void takesWhatTasksLeaveAndGivesItBack() {
    assertThat(taken(1, 0, 2)).isZero();
    assertThat(taken(1, 0, 2)).isCloseTo(0.7, within(0.02));
    assertThat(taken(1.9, 0, 2)).isCloseTo(0.7, within(0.02));
    assertThat(taken(1.9, 0, 2)).isZero();
  }

  @Test
  void leavesTheCoresToOtherProcesses() {
    taken(1, 1, 2);
    assertThat(taken(1, 1, 2)).isZero();
  }

  @Test
  void staysWithinAContainersQuota() {
    taken(2, 0, 32);
    assertThat(taken(2, 0, 32)).isZero();
  }

  @Test
  void forgetsAnIdleSpellThatWasLongAgo() {
    taken(0, 0, 2);
    now += 100 * PERIOD_NANOS;
    idle += 200 * PERIOD_NANOS;
    assertThat(spare.any()).isFalse();
  }

  @Test
  void countsOnlyTheCoresThatTheProcessMayUse() {
    List<String> stat =
        List.of(
            "cpu  9 9 9 9999 9 9",
            "cpu0 9 9 9 1 2 9",
            "cpu1 9 9 9 500 0 9",
            "cpu2 9 9 9 10 0 9",
            "cpu3 9 9 9 20 0 9",
            "intr 5");
    assertThat(SpareCores.idleNanos(List.of("Cpus_allowed_list:\t0,2-3"), stat))
        .isEqualTo(330_000_000);
  }
}
