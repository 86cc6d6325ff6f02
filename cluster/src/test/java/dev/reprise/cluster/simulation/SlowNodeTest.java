package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Rig.EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is shed when commits or logs are late, though no node finds the store slow. */
class SlowNodeTest {
  private final Rig rig = new Rig(1, 4);
  private final Ledger ledger = rig.start("p", 4);
  private final List<SimulatedNode> all = rig.world.nodes;
  private final List<SimulatedNode> one = rig.except(rig.leader("p")).subList(0, 1);

  @BeforeEach
  void learnWhatIsNormal() {
    rig.time.run(10 * EPOCH_MILLIS);
  }

  @Test
  void aNodeThatHoldsUpEveryCommitCostsNoCapture() {
    delay(one, EPOCH_MILLIS + 200, 400, 10);
    delay(one, 0, 0, 5);
    assertThat(captures()).matches("#{25,}");
  }

  @Test
  void eachHiccupOfABusyClusterCostsTheSourcesOneEpoch() {
    for (int hiccup = 0; hiccup < 3; hiccup++) {
      delay(all, EPOCH_MILLIS + 200, 400, 1);
      delay(all, 600, 0, 8);
    }
    assertThat(captures()).matches("(#+k){3}#+");
  }

  @Test
  void sourcesAreTriedEverMoreRarelyWhileTheyAreWhatMakesLogsLate() {
    for (int epoch = 0; epoch < 50; epoch++) {
      long logMillis = rig.status("p").shed().isEmpty() ? 1_100 : 0;
      all.forEach(node -> node.barrierDelayMillis = 1_000);
      long running = ledger.runningEpoch;
      rig.timeUntil(() -> ledger.runningEpoch > running);
      all.forEach(node -> node.logDelayMillis = logMillis);
    }
    // The first try waits an epoch more, for the late logs.
    assertThat(captures()).matches("#+k{2}#+k{2}#+k{4}#+k{8}#+k{16}#+k*");
  }

  @Test
  void oneNodeWhoseLogsTrailItsCheckpointsIsStillRelieved() {
    delay(one, 600, 1_700, 3);
    assertThat(rig.status("p").shed()).contains("read");
  }

  private void delay(List<SimulatedNode> nodes, long barrierMillis, long logMillis, int epochs) {
    for (SimulatedNode node : nodes) {
      node.barrierDelayMillis = barrierMillis;
      node.logDelayMillis = logMillis;
    }
    int until = ledger.epochs().size() + epochs;
    rig.timeUntil(() -> ledger.epochs().size() >= until);
  }

  /** Of each settled epoch: {@code #} if whole, {@code k} without sources, {@code .} for a gap. */
  private String captures() {
    return ledger.epochs().stream()
        .filter(epoch -> !epoch.open)
        .map(epoch -> epoch.listed.isEmpty() ? "." : epoch.listed.contains("read") ? "#" : "k")
        .collect(Collectors.joining());
  }
}
