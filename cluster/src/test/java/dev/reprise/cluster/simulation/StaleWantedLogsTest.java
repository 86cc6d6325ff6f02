package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.protocol.WantedLogs;
import org.junit.jupiter.api.Test;

class StaleWantedLogsTest {
  @Test
  void noHistoryRulesOutTheFirstEpochOfALaterPipelineOfItsName() {
    var rig = new Rig(1, 2);
    Ledger ledger = rig.start("p", 2);
    rig.status(new Request.Rescale("p", 3));
    rig.time.run(10_000);
    rig.status(new Request.Cancel("p"));
    long next = ledger.history().attempt() + 1;

    assertThat(ledger.since(1)).allMatch(stale -> WantedLogs.of(stale).includes(next, 1));
    assertThat(WantedLogs.of(ledger.history()).includes(next - 1, 1)).isFalse();
  }
}
