package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatermarksTest {
  private long nanos;

  private Watermarks at(long... watermarks) {
    var all =
        new Watermarks(
            IntStream.range(0, watermarks.length).toArray(), Long.MIN_VALUE, DriverClock.SYSTEM);
    for (int channel = 0; channel < watermarks.length; channel++) {
      all.take(channel, watermarks[channel], nanos);
    }
    return all;
  }

  /** A node's first epoch begins with its inbox, and a trial's with a call. */
  @Test
  void aChannelThatHasSaidNothingHasHadNoInput() {
    var all = new Watermarks(new int[] {0, 1}, Long.MIN_VALUE, DriverClock.SYSTEM);
    all.beginEpoch();
    all.take(0, 10, nanos);
    all.take(1, Batch.IDLE, nanos);
    assertThat(all.wasAloneAllEpoch(0)).isTrue();

    all.take(1, 10, nanos);
    all.beginEpoch();
    all.take(1, Batch.IDLE, nanos);
    assertThat(all.wasAloneAllEpoch(0)).isFalse();
    all.beginEpoch();
    assertThat(all.wasAloneAllEpoch(0)).isTrue();
  }

  @Test
  void theOrderOfFallingIdleMakesNoDifference() {
    for (var order : List.of(List.of(0, 1, 2), List.of(2, 1, 0), List.of(1, 2, 0))) {
      Watermarks all = at(10, 20, 30, Long.MAX_VALUE);
      order.forEach(channel -> all.take(channel, Batch.IDLE, nanos));
      assertThat(all.merged()).isEqualTo(30);
      assertThat(all.idle()).isTrue();
    }
  }

  @Test
  void aChannelThatWakesHoldsTheWatermarkButNeverLowersIt() {
    Watermarks all = at(Batch.IDLE, 50);
    assertThat(all.merged()).isEqualTo(50);
    all.take(0, 20, nanos);
    all.take(1, 90, nanos);
    assertThat(all.merged()).isEqualTo(50);
    all.take(0, 70, nanos);
    assertThat(all.merged()).isEqualTo(70);
  }

  @Test
  void theFirstOfAllToWakeWaitsAWhileForTheRest() {
    Watermarks all = at(10, 10);
    all.take(0, Batch.IDLE, nanos);
    all.take(1, Batch.IDLE, nanos);
    all.take(0, 1_000, nanos);
    assertThat(all.merged()).isEqualTo(10);
    assertThat(all.idle()).isFalse();

    nanos += 6_000_000_000L;
    all.take(0, 1_000, nanos);
    assertThat(all.merged()).isEqualTo(1_000);
  }

  @Test
  void anIdleChannelIsPassedOnlyUpToWhatItOwes() {
    Watermarks all = at(10, 20);
    all.take(0, Idleness.upTo(59), nanos);
    all.take(1, 40, nanos);
    assertThat(all.merged()).isEqualTo(40);
    all.take(1, 90, nanos);
    assertThat(all.merged()).isEqualTo(59);
    all.take(1, Batch.IDLE, nanos);
    assertThat(all.merged()).isEqualTo(59);
    assertThat(all.limit()).isEqualTo(59);
  }

  @Test
  void anOperatorsTasksAreIdleOnlyTogether() {
    var all = new Watermarks(new int[] {0, 0}, 10, DriverClock.SYSTEM);
    all.take(0, Batch.IDLE, nanos);
    all.take(1, Batch.IDLE, nanos);
    all.take(0, 20, nanos);
    nanos += 6_000_000_000L;
    all.take(0, 90, nanos);
    assertThat(all.merged()).isEqualTo(10);
  }

  @Test
  void aChannelThatEndedBeforeTheRestFellIdleCountsUnlessItIsInTheFuture() {
    Watermarks all = at(Long.MIN_VALUE, 50, System.currentTimeMillis() + 86_400_000);
    all.take(1, Long.MAX_VALUE, nanos);
    all.take(2, Long.MAX_VALUE, nanos);
    all.take(0, Batch.IDLE, nanos);
    assertThat(all.merged()).isEqualTo(50);
  }

  @Test
  void anEndedTableDoesNotMoveTimeOnForAnIdleInput() {
    Watermarks all = at(10, 50);
    all.noteTable(1);
    all.take(1, Long.MAX_VALUE, nanos);
    all.take(0, Batch.IDLE, nanos);
    assertThat(all.merged()).isEqualTo(10);
  }

  @Test
  void aTaskThatIsIdleAgainDoesNotPassOneOfItsOperatorThatHasYetToWake() {
    var all = new Watermarks(new int[] {0, 0}, 10, DriverClock.SYSTEM);
    all.take(0, Batch.IDLE, nanos);
    all.take(1, Batch.IDLE, nanos);
    all.take(1, 90, nanos);
    all.take(1, Batch.IDLE, nanos);
    assertThat(all.merged()).isEqualTo(10);
  }
}
