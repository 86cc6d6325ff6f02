package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InboxTest {
  private static final Plan PLAN =
      new Plan(
          8,
          List.of(
              new Plan.Operator(
                  "in",
                  Plan.Kind.SOURCE,
                  2,
                  "",
                  null,
                  null,
                  List.of(new Plan.Port(false, "step")),
                  List.of()),
              new Plan.Operator(
                  "step", Plan.Kind.PROCESS, 1, "", null, null, List.of(), List.of())));

  private long nanos;
  private final NodeShuffles node =
      new NodeShuffles(
          PLAN,
          _ -> true,
          null,
          Gate.PACED_CREDIT.level(),
          Caution.NONE,
          () -> nanos / 1_000_000,
          (_, _) -> {});
  private final Inbox inbox = node.inbox(PLAN.tasks().getLast(), 0, 10, () -> {});

  private void add(int channel, int record, long watermark, boolean barrier) {
    node.deliver(2, channel, new Batch(new byte[] {(byte) record}, watermark, null));
    if (barrier) {
      say(channel, watermark, true);
    }
  }

  private List<Integer> drain() {
    List<Integer> records = new ArrayList<>();
    for (Inbox.Arrival next; !inbox.allAligned() && (next = inbox.poll()) != null; ) {
      if (next.batch().length() > 0) {
        records.add((int) next.batch().array()[0]);
      }
    }
    return records;
  }

  @Test
  void aChannelPastItsBarrierWaitsAndKeepsItsOrder() {
    add(0, 1, 0, true);
    add(0, 2, 0, false);
    add(1, 3, 0, false);
    add(1, 4, 0, true);
    add(0, 5, 0, false);

    assertThat(drain()).containsExactly(1, 3, 4);
    inbox.beginEpoch();
    assertThat(drain()).containsExactly(2, 5);
  }

  @Test
  void theWatermarkIsTheLowestChannelsAndNeverFalls() {
    add(0, 1, 50, false);
    add(1, 2, 5, false);
    drain();
    assertThat(inbox.watermark()).isEqualTo(10);

    add(1, 3, 70, false);
    drain();
    assertThat(inbox.watermark()).isEqualTo(50);
  }

  private void say(int channel, long watermark, boolean barrier) {
    node.announce(0, channel, watermark, barrier ? new Barrier(1, Set.of()) : null);
  }

  private void bothFallIdle() {
    say(0, Batch.IDLE, false);
    say(1, Batch.IDLE, false);
    inbox.poll();
    inbox.poll();
  }

  @Test
  void pacedRecordsWaitOnlyUntilAnotherTaskIsKnownToHaveInput() {
    inbox.awaitTasksOf("in");
    add(0, 1, 50, false);
    assertThat(drain()).isEmpty();

    add(1, 2, 50, false);
    assertThat(drain()).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void pacedRecordsWaitOutTheGraceAndThenComeWithTheirWatermark() {
    inbox.awaitTasksOf("in");
    bothFallIdle();
    add(0, 1, 50, false);
    nanos += 4_000_000_000L;
    assertThat(drain()).isEmpty();
    assertThat(inbox.idle()).isFalse();
    assertThat(inbox.graceLeftNanos()).isEqualTo(1_000_000_000L);

    nanos += inbox.graceLeftNanos();
    assertThat(drain()).containsExactly(1);
    assertThat(inbox.watermark()).isEqualTo(50);
  }

  @Test
  void recordsThatWaitedCostTheNextWakingNoGrace() {
    inbox.awaitTasksOf("in");
    bothFallIdle();
    add(0, 1, 20, false);
    say(0, Batch.IDLE, false);
    nanos += 3_000_000_000L;
    add(1, 2, 90, false);
    nanos += 3_000_000_000L;
    add(1, 3, 95, false);
    add(0, 4, 50, false);
    while (inbox.poll() != null) {
      assertThat(inbox.watermark()).isLessThanOrEqualTo(50);
    }
    assertThat(inbox.watermark()).isEqualTo(50);
  }

  @Test
  void aSlowTaskEndsNoGraceForWhatHasArrived() {
    bothFallIdle();
    add(0, 1, 20, false);
    add(0, 2, 90, false);
    add(1, 3, 30, false);
    inbox.poll();
    nanos += 7_000_000_000L;
    assertThat(drain()).containsExactly(2, 3);
    assertThat(inbox.watermark()).isEqualTo(30);
  }

  @Test
  void aChannelThatWakesBehindItsBarrierHoldsTheWatermark() {
    bothFallIdle();
    add(0, 1, 20, false);
    say(1, Batch.IDLE, true);
    add(1, 2, 30, false);
    nanos += 7_000_000_000L;
    add(0, 3, 90, true);
    while (!inbox.allAligned()) {
      inbox.poll();
    }
    assertThat(inbox.watermark()).isEqualTo(10);
  }

  @Test
  void aProducerThatAsksIsAnsweredWithTheWatermark() {
    Outlet outlet = node.outlets(PLAN.tasks().get(1), 0, () -> {}).getFirst();
    outlet.say(20, 20, Idleness.AWAKE, null);
    drain();
    outlet.askForWatermark();
    assertThat(outlet.consumersWatermark()).isEqualTo(Long.MIN_VALUE);

    drain();
    assertThat(outlet.consumersWatermark()).isEqualTo(10);
  }
}
