package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Producers with an endless backlog feed a consumer on another node, whose work moves the clock.
 */
class SlowConsumerTest {
  private static final long MILLI = 1_000_000;
  private static final int RECORD_BYTES = 40;

  private long nanos;
  private long queued;
  private List<Outlet> outlets;
  private Inbox inbox;

  private void connect(int producers, int level, Caution caution) {
    var ports = List.of(new Plan.Port(false, "step"));
    var plan =
        new Plan(
            1024,
            List.of(
                new Plan.Operator(
                    "in", Plan.Kind.SOURCE, producers, "", null, null, ports, List.of()),
                new Plan.Operator(
                    "step", Plan.Kind.PROCESS, 1, "", null, null, List.of(), List.of())));
    var nodes = new NodeShuffles[2];
    for (int i = 0; i < 2; i++) {
      int node = i;
      // Each node must be given the other before that exists.
      var other =
          (Peer)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Peer.class},
                  (_, method, arguments) ->
                      switch (method.getName()) {
                        case "equals" -> arguments[0] instanceof Proxy;
                        case "hashCode" -> 0;
                        default -> method.invoke(nodes[1 - node], arguments);
                      });
      nodes[i] =
          new NodeShuffles(
              plan,
              task -> task / producers == node,
              _ -> other,
              level,
              caution,
              () -> nanos / MILLI,
              (_, _) -> {});
    }
    inbox = nodes[1].inbox(plan.tasks().getLast(), 0, 0, () -> {});
    outlets =
        plan.tasks("in").stream().map(it -> nodes[0].outlets(it, 0, () -> {}).getFirst()).toList();
  }

  /** Returns the most records that a barrier would have waited behind. */
  private long run(long nanosARecord, long millis) {
    long most = 0;
    for (long end = nanos + millis * MILLI; nanos < end; ) {
      for (Outlet outlet : outlets) {
        while (!outlet.isBlocked()) {
          int records = 1 + 2 * Math.min(outlet.batchBytes(0), 32 << 10) / RECORD_BYTES;
          outlet.send(0, new Batch(new byte[records * RECORD_BYTES], 0, null));
          queued += records;
        }
      }
      most = Math.max(most, queued);
      int taken = inbox.poll().batch().length() / RECORD_BYTES;
      queued -= taken;
      nanos += taken * nanosARecord;
    }
    return most;
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 100", "1, 5000", "1, 100000", "32, 100", "32, 5000", "32, 100000"})
  void aBarrierWaitsForASecondAndForOneRecordOfEachProducer(int producers, long micros) {
    connect(producers, Gate.PACED_CREDIT.level(), Caution.NONE);
    assertThat((run(micros * 1_000, 10_000) - producers) * micros).isLessThan(1_200_000);
  }

  @Test
  void aQuickConsumerEarnsItsWholeWindowAndLosesItInAPause() {
    connect(1, Gate.PACED_CREDIT.level(), Caution.NONE);
    assertThat(run(1_000, 100) * RECORD_BYTES).isGreaterThan(Credit.window(1, 1));
    while (inbox.poll() != null) {
      queued = 0;
    }
    nanos += 5_000 * MILLI;
    assertThat(run(100 * MILLI, 10_000)).isLessThan(10);
  }

  @Test
  void recordsWhoseWaitsOverlapQueueForSeveralWaits() {
    connect(1, Gate.PACED_CREDIT.level(), Caution.NONE);
    inbox.overlap(2_000 * MILLI);
    assertThat(run(20 * MILLI, 60_000)).isBetween(200L, 700L);
  }

  @Test
  void afterSwampingSpeedAloneEarnsNoLongQueue() {
    connect(1, Gate.PACED_CREDIT.level(), Caution.AFTER_SWAMPING);
    assertThat(run(1_000, 100)).isLessThanOrEqualTo(2 * Caution.FIRST_RECORDS);
  }

  @Test
  void aNodeThatMayGrantOnlyHalfWindowsIsSentAWholeOne() {
    connect(1, Gate.PACED_CREDIT.level() - 1, Caution.NONE);
    assertThat(run(100 * MILLI, 1) * RECORD_BYTES).isGreaterThan(Credit.window(1, 1));
  }
}
