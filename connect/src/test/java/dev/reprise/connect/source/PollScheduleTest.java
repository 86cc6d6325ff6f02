package dev.reprise.connect.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollScheduleTest {
  private static final long MILLI = 1_000_000;

  private final PollSchedule schedule = new PollSchedule(0);
  private long now;

  /** Sweeps one file, sleeps as told, and returns for how long. */
  private long sweep(long lines) {
    assertThat(schedule.waitNanos(now)).isZero();
    assertThat(schedule.isDone(0)).isFalse();
    schedule.read(0, lines, true);
    long pause = schedule.end(now);
    assertThat(schedule.waitNanos(now + pause - 1)).isEqualTo(1);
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
  void slowReadsOfCaughtUpPartitionsLeaveABacklogItsTurn() {
    for (int partition = 0; partition < 3; partition++, now += 15 * MILLI) {
      assertThat(schedule.waitNanos(now)).isZero();
      schedule.read(partition, 0, true);
    }
    assertThat(schedule.waitNanos(now)).isZero();
    assertThat(schedule.isDone(0)).isTrue();
    schedule.read(3, 400, false);
    assertThat(schedule.waitNanos(2 * now)).isZero();
    assertThat(schedule.isDone(0)).isFalse();
  }

  @Test
  void oneFilesBacklogDoesNotHideAnotherFilesNewLines() {
    assertThat(schedule.waitNanos(0)).isZero();
    schedule.read(0, 5, true);
    schedule.read(1, 400, false);
    assertThat(schedule.waitNanos(MILLI)).isZero();
    assertThat(schedule.isDone(0)).isTrue();
    assertThat(schedule.isDone(1)).isFalse();

    assertThat(schedule.waitNanos(10 * MILLI)).isZero();
    assertThat(schedule.isDone(0)).isFalse();
  }
}
