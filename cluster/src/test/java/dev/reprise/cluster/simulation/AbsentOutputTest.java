package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pipeline with little input, whose only output has been away for three minutes. */
class AbsentOutputTest {
  private final Rig rig = new Rig(1, 3);
  private final World world = rig.world;
  private Ledger ledger;

  @BeforeEach
  void loseTheOutput() {
    world.loads.put("p", 0.01);
    world.events = 5_000_000;
    ledger = rig.start("p", 1);
    world.output.down = true;
    rig.time.run(60_000);
    world.events += 1_000;
    rig.time.run(120_000);
    assertThat(runs()).isTrue();
  }

  private boolean runs() {
    return rig.status("p").state() == PipelineStatus.State.RUNNING;
  }

  @Test
  void itGoesOnWithNoRestart() {
    assertThat(rig.status("p").problem()).startsWith("can't publish its output");
    long epoch = ledger.history().lastEpoch();
    assertThat(epoch - ledger.history().published()).isEqualTo(8);

    world.output.down = false;

    assertThat(rig.timeUntil(() -> ledger.history().published() > epoch)).isLessThan(10_000);
    assertThat(ledger.history().attempt()).isOne();
    rig.status(new Request.Cancel("p"));
    ledger.closed();
  }

  @Test
  void aBurstOfInputIsRolledBack() {
    world.events += 100_000;
    rig.time.run(3_000);
    assertThat(runs()).isFalse();
  }

  @Test
  void soIsATrickleAfterTenMinutes() {
    rig.time.run(430_000);
    assertThat(runs()).isFalse();
  }

  @Test
  void aStopDoesNotWaitForTheOutput() {
    long start = rig.time.now();
    world.call(new Request.Switch("p", true, 0));
    rig.timeUntil(() -> !runs());
    assertThat(rig.time.now() - start).isLessThan(5_000);
  }

  @Test
  void aDrainDoesNotWaitForTheOutput() {
    long start = rig.time.now();
    world.call(new Request.Drain(rig.leader("p").member.address(), false));
    assertThat(rig.time.now() - start).isLessThan(5_000);
  }
}
