package dev.reprise.store.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node with 2 s epochs and no state or output, on a link with room for any number of logs. */
class LogAllowanceTest {
  private static final long MILLI = 1_000_000;

  private record Sent(long bytes, long at) {}

  private final LogAllowance allowance = new LogAllowance(0);
  private long now;
  private long mostInFlight;
  private long unsent;

  @Test
  void logsThatKeepUpWithinTheSafeBytesGetNoMore() {
    record(1_500, 30);

    assertThat(mostInFlight).isEqualTo(LogAllowance.LEAST_BYTES);
    assertThat(unsent).isLessThan(2 * LogAllowance.LEAST_BYTES);
  }

  @ParameterizedTest
  @CsvSource({
    "20000, 50",
    "300000, 5",
    "300000, 100",
    "5000, 400",
    "1000, 800",
    "1000, 950",
    "1000, 1500"
  })
  void aDistantStoreGetsWhatKeepsUpAndNoMore(long bytesAMilli, long requestMillis) {
    record(bytesAMilli, requestMillis);

    assertThat(unsent).isLessThan(Math.max(1000, 2 * requestMillis) * bytesAMilli);
    assertThat(mostInFlight).isLessThan(3 * bytesAMilli * Math.max(requestMillis, 10));
    assertThat(1000 * bytesAMilli / allowance.objectBytes(now))
        .as("objects a second")
        .isLessThan(60);
  }

  /** A known issue: the inner assertion is what should hold, and is expected to fail. */
  @Test
  void logsInFlightShouldBeWhatANarrowLinkDrainsInTwoEpochs() {
    record(20_000, 50);

    assertThatThrownBy(
            () -> assertThat(mostInFlight).isLessThanOrEqualTo(2 * LogAllowance.LEAST_BYTES))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aLinkThatNarrowsIsNotTakenForADistantStore() {
    record(1_500, 10);

    for (int slow = 0; slow < 20; slow++) {
      allowance.queued(900_000, now + 600 * MILLI);
      allowance.landed(LogAllowance.LEAST_BYTES, now, now + 600 * MILLI);
      now += 600 * MILLI;
      assertThat(allowance.bytes(now)).isLessThan((slow < 4 ? 2 : 3) * LogAllowance.LEAST_BYTES);
    }
  }

  @Test
  void moreMustBeEarnedAgainAfterAnAbort() {
    record(20_000, 50);

    allowance.aborted();

    assertThat(allowance.bytes(now)).isEqualTo(LogAllowance.LEAST_BYTES);
  }

  private void record(long bytesAMilli, long requestMillis) {
    allowance.protect(2000 * MILLI, 0);
    allowance.requestsTake(requestMillis * MILLI);
    Queue<Long> waiting = new ArrayDeque<>();
    Queue<Sent> running = new ArrayDeque<>();
    long gathered = 0;
    long inFlight = 0;
    for (; now < 30_000 * MILLI; now += MILLI) {
      gathered += bytesAMilli;
      unsent += bytesAMilli;
      for (long size; gathered >= (size = allowance.objectBytes(now)); gathered -= size) {
        waiting.add(size);
        allowance.queued(size, now);
      }
      while (!running.isEmpty() && now - running.element().at >= requestMillis * MILLI) {
        Sent sent = running.remove();
        inFlight -= sent.bytes;
        allowance.landed(sent.bytes, sent.at, now);
      }
      while (!waiting.isEmpty()
          && (inFlight == 0 || inFlight + waiting.element() <= allowance.bytes(now))) {
        long bytes = waiting.remove();
        running.add(new Sent(bytes, now));
        inFlight += bytes;
        unsent -= bytes;
      }
      mostInFlight = Math.max(mostInFlight, inFlight);
    }
  }
}
