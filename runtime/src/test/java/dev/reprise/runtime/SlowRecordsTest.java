package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageFrame;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task takes on between two chances to pass a barrier, by a clock that its work moves. */
class SlowRecordsTest {
  private static final long MILLI = 1_000_000;

  private long nanos;

  @ParameterizedTest
  @ValueSource(longs = {1_000, 5 * MILLI, 100 * MILLI})
  void aReadTakesAQuarterOfASecondHoweverSlowItsConnectorIs(long nanosARecord) {
    var sizes = new ReadSizes(() -> nanos);
    sizes.beginTiming();
    for (int read = 0; read < 40; read++) {
      int records = sizes.limit(1);
      assertThat(records * nanosARecord).isBetween(read < 30 ? 0 : 200 * MILLI, 400 * MILLI);
      nanos += 1_000 * MILLI;
      sizes.begin();
      nanos += records * nanosARecord;
      sizes.end(records, 0);
    }
    sizes.rest();
    nanos += 5_000 * MILLI;
    assertThat(sizes.limit(64)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 5 * MILLI, 100 * MILLI})
  void soDoesASliceOfTimers(long nanosATimer) {
    var slices = new TimerSlices(() -> nanos);
    for (int slice = 0; slice < 40; slice++) {
      int timers = slices.begin();
      assertThat(timers * nanosATimer).isBetween(slice < 30 ? 0 : 200 * MILLI, 400 * MILLI);
      nanos += timers * nanosATimer;
      slices.end(timers, 0);
    }
  }

  @Test
  void aReadFillsItsLastRoundOfLookups() {
    var sizes = new ReadSizes(() -> nanos);
    sizes.beginTiming();
    long all = 0;

    for (int read = 0; read < 100; read++) {
      int records = sizes.limit(64);
      sizes.begin();
      nanos += Math.ceilDiv(records, 64) * 300L * MILLI;
      sizes.end(records, 300 * MILLI);
      all += records;
    }

    assertThat(all).isGreaterThan(63 * nanos / (300 * MILLI));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 5_000})
  void aReadsRecordsAreEstimatedFromItsOwnLinesOrMessages(int records) {
    var lines = new ByteWriter();
    var frames = new ByteWriter();
    for (int i = 0; i < records; i++) {
      lines.write(("x".repeat(20 + i % 8) + "\n").getBytes(UTF_8));
      byte[] feeds = "\n".repeat(20 + i % 8).getBytes(UTF_8);
      MessageFrame.write(i, new Message(null, feeds, List.of(), 0), frames);
    }

    assertThat(ReadSizes.recordsIn(Bytes.of(lines))).isCloseTo(records, within(1));
    assertThat(ReadSizes.recordsIn(Bytes.of(frames))).isCloseTo(records, within(1));
  }

  /** Looks four times a second for a minute. */
  private static boolean isEverSwamped(long records, long waitNanos, LongUnaryOperator doneAtLook) {
    var swamping = new Swamping();
    return LongStream.range(0, 240)
        .map(look -> look * 250 * MILLI)
        .anyMatch(now ->
            swamping.look(
                1, doneAtLook.applyAsLong(now / (250 * MILLI)), records, waitNanos, now, now));
  }

  /** A task dates a change of activity by a time that it read before its host stopped it. */
  @Test
  void timeThatTheMeterTakesBackLeavesNoNegativeShareToSend() {
    var meter = new TaskMeter(0);
    var own = new OwnTime(meter.totals(0, 0));
    meter.begin(TaskMeter.Activity.BUSY, 0);
    own.look(meter.totals(MILLI, 400 * MILLI), false, 1);

    meter.begin(TaskMeter.Activity.IDLE, MILLI);
    own.look(meter.totals(MILLI, 650 * MILLI), false, 1);

    assertThat(own.share()).isZero();
    assertThat(own.nanos()).isEqualTo(MILLI);
  }

  @Test
  void aTaskThatHasJustMovedHasHalfAMinuteToWarmUp() {
    var swamping = new Swamping();
    swamping.movedIn(0);

    assertThat(
            LongStream.range(0, 240)
                .filter(
                    it -> swamping.look(1, 50 * it, 30_000, 0, it * 250 * MILLI, it * 250 * MILLI))
                .findFirst())
        .hasValue(120);
  }

  @Test
  void onlyATaskThatKeepsCrawlingThroughALongQueueIsSwamped() {
    assertThat(isEverSwamped(30_000, 0, look -> 50 * look)).isTrue();
    assertThat(isEverSwamped(30_000, 0, look -> look / 8)).isTrue();

    assertThat(isEverSwamped(30_000, 0, look -> 5_000 * look)).as("quick").isFalse();
    assertThat(isEverSwamped(20, 0, look -> look / 8)).as("a short queue").isFalse();
    assertThat(isEverSwamped(30_000, 0, _ -> 7)).as("stuck").isFalse();
    assertThat(isEverSwamped(30_000, 0, look -> 5_000 * Math.max(0, look - 100)))
        .as("paused")
        .isFalse();
    assertThat(isEverSwamped(300, 5_000 * MILLI, look -> 5 * look)).as("long calls").isFalse();
  }
}
