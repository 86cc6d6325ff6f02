package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Retention;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One very slow machine does not set a pipeline's pace. */
@Tag("slow")
class SlowMachineTest {
  private Rig rig;
  private Ledger ledger;
  private ModelLoad input;

  private void start(int nodes, int parallelism, double cores) {
    rig = new Rig(1, nodes);
    rig.world.nodes.forEach(node -> node.processorShare = 1);
    input = rig.world.input = new ModelLoad(rig.world, cores);
    input.reading = 0.4;
    ledger = rig.start("p", parallelism, new Retention(40_000, Retention.NO_BUDGET));
    rig.time.run(30_000);
  }

  /** Its checkups show nothing, as with a host that favours an idle guest. */
  private void starve(SimulatedNode node) {
    node.speed = 0.05;
    node.processorShare = runsOn(node) ? 0.05 : 0;
    node.barrierDelayMillis = 3_000L * tasksOn(node);
  }

  /** Among them are the controller and the leader. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aStarvedNodeIsLeftWithinFourSeconds(int which) {
    start(4, 8, 9);
    SimulatedNode node = rig.world.nodes.get(which);
    starve(node);

    assertThat(rig.timeUntil(() -> !runsOn(node))).isLessThan(4_000);
    rig.time.run(5_000);
    assertThat(ledger.history().attempt()).isEqualTo(2);
  }

  @Test
  void itComesBackWithOneTaskEverMoreSeldomAndCostsNoOtherRestart() {
    start(8, 8, 30);
    SimulatedNode node = worker();
    starve(node);
    rig.timeUntil(() -> !runsOn(node));

    int trialSeconds = 0;
    for (int second = 0; second < 600; second++) {
      starve(node);
      rig.time.run(1_000);
      assertThat(tasksOn(node)).isLessThanOrEqualTo(1);
      trialSeconds += runsOn(node) ? 1 : 0;
    }

    assertThat(trialSeconds).isBetween(1, 45);
    assertThat(ledger.history().attempt()).isEqualTo(2);

    node.speed = node.processorShare = 1;
    node.barrierDelayMillis = 0;
    rig.time.run(700_000);
    assertThat(tasksOn(node)).isGreaterThan(1);
  }

  @Test
  void aNearlyIdlePipelineLeavesAStarvedNodeWithNoRestart() {
    start(4, 1, 0.01);
    SimulatedNode node = rig.leader("p");
    node.speed = node.processorShare = 0.1;

    assertThat(rig.timeUntil(() -> !runsOn(node))).isLessThan(6_000);
    rig.time.run(5_000);
    assertThat(ledger.history().attempt()).isOne();
  }

  @Test
  void nodesThatAllStarveAreKept() {
    start(4, 8, 9);
    rig.world.nodes.forEach(node -> node.processorShare = 0.1);
    rig.time.run(60_000);
    assertThat(ledger.seatings()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aNodeThatGetsItsTimeAndDoesLittleWithItLosesItsLastTaskToo(int which) {
    start(4, 8, 9);
    SimulatedNode node = rig.world.nodes.get(which);
    node.speed = 0.05;

    assertThat(rig.timeUntil(() -> !runsOn(node))).isLessThan(12_000);
    int trialSeconds = 0;
    for (int second = 0; second < 600; second++) {
      rig.time.run(1_000);
      trialSeconds += runsOn(node) ? 1 : 0;
    }

    assertThat(trialSeconds).isBetween(1, 60);
    assertThat(ledger.history().attempt()).isOne();
  }

  @Test
  void aLeaderWhoseTasksLeaveForBeingSlowGetsNoneBackAtOnce() {
    start(4, 8, 9);
    SimulatedNode slow = rig.leader("p");
    slow.speed = 0.05;
    rig.timeUntil(() -> !runsOn(slow));

    assertThat(rig.timeUntil(() -> runsOn(slow))).isBetween(25_000L, 60_000L);
    assertThat(ledger.history().attempt()).isOne();
  }

  /** With fewer tasks than nodes, a spare takes the leader's. */
  @ParameterizedTest
  @CsvSource({"16,32", "20,16"})
  void aNodeThatIsSlowBecauseItLeadsGoesOnLeading(int nodes, int parallelism) {
    start(nodes, parallelism, 20);
    SimulatedNode first = rig.leader("p");

    for (int second = 0; second < 120; second++) {
      rig.world.nodes.forEach(node -> node.speed = node.equals(first) ? 0.3 : 1);
      rig.time.run(1_000);
    }

    assertThat(rig.leader("p")).isEqualTo(first);
    assertThat(input.peak()).isGreaterThan(10);
    assertThat(ledger.history().attempt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSlowNodeStaysOutUnderTheNextLeader(boolean drained) {
    start(16, 32, 20);
    rig.world.call(new Request.Drain(rig.controller().member.address(), false));
    rig.time.run(20_000);
    SimulatedNode slow = worker();
    slow.speed = 0.05;
    rig.timeUntil(() -> !runsOn(slow));

    if (drained) {
      rig.world.call(new Request.Drain(rig.leader("p").member.address(), false));
    } else {
      rig.world.kill(rig.leader("p"), false);
    }

    assertThat(rig.timeUntil(() -> runsOn(slow))).isBetween(50_000L, 90_000L);
  }

  @Test
  void aSlowNodeIsBetterThanNone() {
    start(2, 4, 9);
    SimulatedNode slow = rig.except(rig.leader("p")).getFirst();
    slow.speed = 0.05;
    rig.timeUntil(() -> !runsOn(slow));

    rig.world.kill(rig.except(slow).getFirst(), false);

    assertThat(rig.timeToResume(ledger)).isLessThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeWithOneCostlyTaskIsExchangedForASpare(int which) {
    start(3, 2, 1.2);
    input.reading = 0.01;
    SimulatedNode slow = rig.world.node(ledger.history().nodes().get(which));
    slow.speed = 0.25;

    assertThat(rig.timeUntil(() -> !runsOn(slow))).isLessThan(12_000);
    rig.time.run(200_000);
    assertThat(ledger.seatings()).isEqualTo(2);
  }

  @Test
  void soItIsInACrowd() {
    rig = new Rig(1, 12);
    input = rig.world.input = new ModelLoad(rig.world, 1.2);
    ledger = rig.start("p", 2, new Retention(40_000, Retention.NO_BUDGET));
    for (int other = 0; other < 8; other++) {
      rig.start("other" + other, 1);
    }
    SimulatedNode slow = rig.world.node(ledger.history().nodes().getLast());
    slow.speed = 0.25;

    assertThat(rig.timeUntil(() -> !runsOn(slow))).isLessThan(12_000);
  }

  private SimulatedNode worker() {
    return rig.except(rig.leader("p")).stream()
        .filter(it -> !it.equals(rig.controller()))
        .findFirst()
        .orElseThrow();
  }

  private boolean runsOn(SimulatedNode node) {
    return ledger.history().nodes().contains(node.member.address());
  }

  private long tasksOn(SimulatedNode node) {
    return ledger.history().version().plan().tasks().stream()
        .filter(task -> node.member.address().equals(ledger.history().seats().owner(task)))
        .count();
  }
}
