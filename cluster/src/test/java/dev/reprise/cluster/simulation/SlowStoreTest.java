package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A store that treats all nodes alike makes none sick, and restarts nothing. */
@Tag("slow")
class SlowStoreTest {
  private Rig rig;
  private List<Ledger> ledgers;

  private void start(long seed, int nodes) {
    rig = new Rig(seed, nodes);
    ledgers = IntStream.range(0, 6).mapToObj(it -> rig.start("p" + it, 1 + it % 3)).toList();
  }

  private void stall(LongSupplier millis) {
    rig.world.shared.stallMillis = (_, _) -> millis.getAsLong();
  }

  private boolean anySick() {
    return rig.world.nodes.stream().anyMatch(node -> node.heardOfSickness);
  }

  private void assertCalmThroughout() {
    rig.time.run(180_000);
    stall(() -> 0);
    rig.world.shared.refusedShare = 0;
    List<Long> epochs = ledgers.stream().map(it -> it.history().lastEpoch()).toList();
    rig.time.run(30_000);

    assertThat(anySick()).isFalse();
    for (int i = 0; i < ledgers.size(); i++) {
      assertThat(ledgers.get(i).history().attempt()).isOne();
      assertThat(ledgers.get(i).history().lastEpoch()).isGreaterThan(epochs.get(i));
    }
  }

  @ParameterizedTest
  @CsvSource({"3,0.1", "5,0.03", "5,0.1", "5,0.2", "18,0.1", "40,0.1"})
  void itStallsSomeRequests(int nodes, double share) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 2); seed++) {
      start(seed, nodes);
      stall(() -> rig.time.chance(share) ? 12_000 : 0);
      assertCalmThroughout();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,0.1", "5,0.2", "18,0.1"})
  void itRefusesSomeRequests(int nodes, double share) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 2); seed++) {
      start(seed, nodes);
      rig.world.shared.refusedShare = share;
      assertCalmThroughout();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,600", "18,600", "3,6000", "18,6000", "40,6000"})
  void itIsEvenlySlow(int nodes, long millis) {
    start(1, nodes);
    stall(() -> millis);
    assertCalmThroughout();
  }

  @ParameterizedTest
  @EnumSource(names = {"CANNOT_WRITE", "SLOW_LINK"})
  void aNodeWhoseOwnLinkIsBadIsFoundAmidStallsAllTheSame(Illness illness) {
    start(1, 5);
    stall(() -> rig.time.chance(0.03) ? 12_000 : 0);
    rig.time.run(30_000);
    rig.world.node(ledgers.get(2).history().nodes().getLast()).illness = illness;

    assertThat(rig.timeUntil(this::anySick)).isLessThan(30_000);
  }

  @Test
  void soAreMostOfTheNodesIfTheyCannotWrite() {
    start(1, 3);
    List<SimulatedNode> cut = rig.except(rig.controller());
    cut.forEach(node -> node.illness = Illness.CANNOT_WRITE);

    assertThat(rig.timeToResume(ledgers.get(2))).isLessThan(30_000);
  }

  @Test
  void aMoveOffASlowNodeThatWaitsOnlyForTheStoreIsNotRolledBack() {
    rig = new Rig(1, 4);
    Ledger ledger = rig.start("p", 4);
    SimulatedNode node = rig.except(rig.leader("p")).getLast();
    node.illness = Illness.SLOW_PROCESSOR;
    rig.timeUntil(this::anySick);

    rig.world.shared.stallMillis = (_, name) -> name.contains("/changes/") ? 15_000 : 0;
    rig.timeUntil(() -> !ledger.history().nodes().contains(node.member.address()));

    assertThat(ledger.history().attempt()).isOne();
  }
}
