package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work leaves a node that is sick, and only such a node. */
@Tag("slow")
class SickNodeTest {
  private final Rig rig = new Rig(1, 4);
  private final Ledger ledger = rig.start("p", 4);

  static Stream<Arguments> eachIllnessOfEachNode() {
    return Stream.of(Illness.values())
        .filter(illness -> illness != Illness.NONE)
        .flatMap(illness -> Stream.of(0, 1, 2, 3).map(node -> Arguments.of(illness, node)));
  }

  /** Among the four are the controller and the leader. */
  @ParameterizedTest
  @MethodSource("eachIllnessOfEachNode")
  void workLeavesAndComesBackOnceTheNodeIsWell(Illness illness, int which) {
    SimulatedNode node = rig.world.nodes.get(which);
    node.illness = illness;
    if (illness == Illness.FULL_DISK) { // It does no harm until something is deployed there.
      rig.world.ask(new Request.Rescale("p", 5), _ -> {});
    }
    assertThat(rig.timeUntil(() -> commitsWithout(node))).isLessThan(30_000);
    assertThat(sick()).containsOnlyKeys(node.member.id());

    rig.time.run(5_000);
    long seatings = ledger.seatings();
    rig.time.run(300_000);
    assertThat(ledger.seatings()).isEqualTo(seatings);

    node.illness = Illness.NONE;
    assertThat(rig.timeUntil(() -> runsOn(node))).isLessThan(20_000);
    assertThat(sick()).isEmpty();
  }

  @Test
  void aNodeThatIsWellOnlyWhileIdleGetsEverFewerChances() {
    SimulatedNode node = rig.except(rig.leader("p")).getFirst();
    for (int second = 0; second < 1_800; second++) {
      node.illness = runsOn(node) ? Illness.SLOW_PROCESSOR : Illness.NONE;
      rig.time.run(1_000);
    }
    assertThat(ledger.seatings()).isBetween(6L, 16L);
  }

  /** Their checkups fall in different rounds, so neither has all the others for witnesses. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, 2_000, 3_000, 4_000})
  void twoSickNodesAreWellAgainOnceTheySufferOnlyWhatAllDo(long apartMillis) {
    for (SimulatedNode node : rig.world.nodes.subList(2, 4)) {
      node.illness = Illness.SLOW_LINK;
      rig.timeUntil(() -> commitsWithout(node));
      rig.time.run(apartMillis);
    }
    assertThat(sick()).hasSize(2);

    rig.world.nodes.forEach(node -> node.illness = Illness.SLOW_PROCESSOR);
    rig.time.run(40_000);

    assertThat(sick()).isEmpty();
  }

  @Test
  void aNewControllerKeepsTheVerdict() {
    SimulatedNode controller = rig.controller();
    SimulatedNode node = rig.except(controller).getFirst();
    node.illness = Illness.SLOW_LINK;
    rig.timeUntil(() -> commitsWithout(node));
    rig.world.kill(controller, false);
    for (int turn = 0; turn < 600; turn++) {
      rig.time.run(100);
      assertThat(runsOn(node)).isFalse();
    }
  }

  @Test
  void aSickNodeWorksIfNoOtherIsLeft() {
    SimulatedNode node = rig.world.nodes.getLast();
    node.illness = Illness.SLOW_PROCESSOR;
    rig.timeUntil(() -> commitsWithout(node));
    rig.except(node).forEach(other -> rig.world.kill(other, false));
    rig.timeToResume(ledger);
    assertThat(ledger.history().nodes()).containsExactly(node.member.address());
  }

  @Test
  void aDrainLeavesNoWorkToANodeThatCannotDoIt() {
    SimulatedNode sick = rig.world.nodes.getLast();
    sick.illness = Illness.FULL_DISK;
    rig.world.ask(new Request.Rescale("p", 5), _ -> {});
    rig.timeUntil(() -> commitsWithout(sick) && !sick().isEmpty());
    List<SimulatedNode> well = rig.except(sick);

    assertThat(
            well.stream().map(it -> rig.world.call(new Request.Drain(it.member.address(), false))))
        .hasExactlyElementsOfTypes(Reply.Drained.class, Reply.Drained.class, Reply.Refused.class);
    rig.world.kill(well.getLast(), false);
    assertThat(rig.timeToResume(ledger)).isLessThan(10_000);
  }

  @Test
  void nothingMovesForAHotKey() {
    rig.world.loads.put("p", 1.0);
    rig.world.behind = true;
    rig.world.nodes.getLast().barrierDelayMillis = 8_000;
    assertNothingMoves();
  }

  @Test
  void nothingMovesForANodeThatHasFarMoreToUpload() {
    rig.world.loads.put("p", 1.0);
    rig.world.behind = true;
    rig.world.nodes.getLast().uploadsUnderWay = 40;
    assertNothingMoves();
  }

  @Test
  void nothingMovesForWhatAllNodesSuffer() {
    for (Illness illness : List.of(Illness.SLOW_LINK, Illness.SLOW_PROCESSOR, Illness.SLOW_DISK)) {
      rig.world.nodes.forEach(node -> node.illness = illness);
      assertNothingMoves();
    }
  }

  @Test
  void nothingMovesAmongNodesThatTakeTurnsOnTheSameCores() {
    rig.world.nodes.forEach(node -> node.cores = "shared");
    rig.world.nodes.getLast().illness = Illness.SLOW_PROCESSOR;
    assertNothingMoves();
  }

  @Test
  void nothingMovesForAHiccup() {
    SimulatedNode node = rig.world.nodes.getLast();
    for (int hiccup = 0; hiccup < 20; hiccup++) {
      node.illness = Illness.CANNOT_WRITE;
      rig.time.run(3_500);
      node.illness = Illness.NONE;
      rig.time.run(7_000);
    }
    assertNothingMoves();
  }

  private void assertNothingMoves() {
    rig.time.run(300_000);
    assertThat(sick()).isEmpty();
    assertThat(ledger.history().attempt()).isEqualTo(1);
  }

  private Map<String, String> sick() {
    return ((Reply.Cluster) rig.world.call(new Request.Overview())).sick();
  }

  private boolean runsOn(SimulatedNode node) {
    return ledger.history().nodes().contains(node.member.address());
  }

  private boolean commitsWithout(SimulatedNode node) {
    return !runsOn(node)
        && ledger.history().epochs().getLast().attempt() == ledger.history().attempt();
  }
}
