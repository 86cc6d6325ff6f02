package dev.reprise.connect.source;

import static dev.reprise.api.connect.Source.Status.CAUGHT_UP;
import static dev.reprise.api.connect.Source.Status.MORE;
import static dev.reprise.api.connect.Source.Status.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Source.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollScheduleTest {
  private static final long MILLI = 1_000_000;
  private static final long LINGER = 100 * MILLI;
  private static final long MINUTE = 60_000 * MILLI;

  private final PollSchedule schedule = new PollSchedule(0);
  private long now;

  /** Sweeps one file, sleeps as told, and returns for how long. */
  private long sweep(long lines) {
    assertThat(schedule.waitNanos(now)).isZero();
    assertThat(schedule.isDone(0)).isFalse();
    schedule.read(0, lines, CAUGHT_UP);
    long pause = schedule.end(now, 0);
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

  /** A line comes each 10 microseconds, and takes that share of the time to handle. */
  @ParameterizedTest
  @CsvSource({"0.1,CAUGHT_UP", "0.6,CAUGHT_UP", "0.95,CAUGHT_UP", "0.1,WAITING", "0.95,WAITING"})
  void aSourceThatMayLingerRestsSeldomAndSoonCatchesUp(double load, Status atTheEnd) {
    long read = 0;
    int rests = 0;
    for (long restedUntil = 0; now < MINUTE; ) {
      assertThat(schedule.waitNanos(now)).isZero();
      long lines = Math.min(100, now / 10_000 - read);
      read += lines;
      now += (long) (lines * 10_000 * load);
      schedule.read(0, lines, lines < 100 ? atTheEnd : MORE);
      if (lines < 100) {
        if (rests > 10) { // The first rests are taken before it knows its load.
          assertThat(now - restedUntil).isLessThan(3 * LINGER);
        }
        long rest = schedule.end(now, LINGER);
        assertThat(rest).isLessThanOrEqualTo(LINGER);
        restedUntil = now += rest;
        rests++;
      }
    }
    assertThat(rests).isLessThan(3 * (int) (MINUTE / LINGER));
  }

  /** The reader asks for a page whenever it gives one, and says nothing of its endless backlog. */
  @ParameterizedTest
  @CsvSource({"1,1", "500,1", "500,20", "100000,40"})
  void restsDoNotHoldBackAReaderThatWaitsForItsServer(int page, int roundTripMillis) {
    long[] pages = new long[2];
    for (int lingers = 0; lingers <= 1; lingers++) {
      var own = new PollSchedule(0);
      for (long time = 0, answeredAt = 0; time < MINUTE; time += own.end(time, lingers * LINGER)) {
        assertThat(own.waitNanos(time)).isZero();
        boolean answered = time >= answeredAt;
        own.read(0, answered ? page : 0, WAITING);
        pages[lingers] += answered ? 1 : 0;
        answeredAt = answered ? time + roundTripMillis * MILLI : answeredAt;
      }
    }
    assertThat(pages[1]).isGreaterThan(pages[0] * 95 / 100);
  }

  @Test
  void slowReadsOfCaughtUpPartitionsLeaveABacklogItsTurn() {
    for (int partition = 0; partition < 3; partition++, now += 15 * MILLI) {
      assertThat(schedule.waitNanos(now)).isZero();
      schedule.read(partition, 0, CAUGHT_UP);
    }
    assertThat(schedule.waitNanos(now)).isZero();
    assertThat(schedule.isDone(0)).isTrue();
    schedule.read(3, 400, MORE);
    assertThat(schedule.waitNanos(2 * now)).isZero();
    assertThat(schedule.isDone(0)).isFalse();
  }

  @Test
  void oneFilesBacklogDoesNotHideAnotherFilesNewLines() {
    assertThat(schedule.waitNanos(0)).isZero();
    schedule.read(0, 5, CAUGHT_UP);
    schedule.read(1, 400, MORE);
    assertThat(schedule.waitNanos(MILLI)).isZero();
    assertThat(schedule.isDone(0)).isTrue();
    assertThat(schedule.isDone(1)).isFalse();

    assertThat(schedule.waitNanos(10 * MILLI)).isZero();
    assertThat(schedule.isDone(0)).isFalse();
  }
}
