package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** No task starts far from its runs, after a failure or a planned change. */
@Tag("slow")
class HeirsTest {
  /** A task may lack what the last commit or two added. */
  private static final long FEW_RUNS = 2;

  enum Planned {
    DRAIN,
    DRAIN_LEADER,
    JOIN,
    RESCALE,
    UPGRADE
  }

  private Rig rig;
  private Ledger ledger;

  /** Each task comes to have about twenty runs, and a node fetches five a second. */
  private void start(long seed, int nodes, int parallelism) {
    rig = new Rig(seed, nodes);
    rig.world.runBytes = 20_000_000;
    rig.world.leastRunsMerged = 1_000;
    ledger = rig.start("p", parallelism);
    rig.time.run(50_000);
  }

  @ParameterizedTest
  @CsvSource({"4,8", "4,4", "2,2", "3,1", "6,4", "5,4"})
  void aLostNodesTasksStartOnWarmHeirs(int nodes, int parallelism) {
    for (int which = 0; which < Math.min(nodes, parallelism); which++) {
      start(which, nodes, parallelism);
      History before = ledger.history();
      String lost = before.nodes().get(which);

      rig.world.kill(rig.world.node(lost), which % 2 == 1);
      rig.timeToResume(ledger);

      assertThat(ledger.coldestStart).isLessThanOrEqualTo(FEW_RUNS);
      for (Plan.Task task : before.version().plan().tasks()) {
        String owner = before.seats().owner(task);
        assertThat(ledger.hostOfTask.get(task.id()))
            .isEqualTo(owner.equals(lost) ? before.seats().heir(task) : owner);
      }
      rig.time.run(50_000);
      assertThat(ledger.history().nodes()).hasSize(Math.min(nodes - 1, parallelism));
      assertThat(ledger.coldestStart).isLessThanOrEqualTo(FEW_RUNS);
    }
  }

  @Test
  void anHeirThatIsLostOrComesBackEmptyIsWarmedAgain() {
    for (boolean returns : List.of(true, false)) {
      start(1, 4, 1);
      Plan.Task task = ledger.history().version().plan().tasks().getLast();
      rig.world.kill(rig.world.node(ledger.history().seats().heir(task)), false);
      if (returns) {
        rig.world.restart();
      }
      rig.time.run(30_000);
      assertThat(ledger.history().attempt()).isOne();

      rig.world.kill(rig.leader("p"), false);
      rig.timeToResume(ledger);

      assertThat(ledger.coldestStart).isLessThanOrEqualTo(FEW_RUNS);
    }
  }

  @Test
  void newHeirsGiveWayWhileThePipelineIsBehindAndTheOthersKeepWhatTheyHave() {
    rig = new Rig(1, 3);
    rig.world.runBytes = 20_000_000;
    rig.world.leastRunsMerged = 1_000;
    var input = new ModelLoad(rig.world, 1);
    rig.world.input = input;
    ledger = rig.start("p", 6);
    rig.time.run(50_000);
    SimulatedNode lost = rig.except(rig.leader("p")).getFirst();
    List<SimulatedNode> left = rig.except(lost);
    Supplier<List<StoredObject>> kept =
        () -> left.stream().flatMap(node -> node.disk.kept().stream()).toList();
    input.cores = 4;
    rig.time.run(5_000);
    List<StoredObject> before = kept.get();

    rig.world.kill(lost, false);
    rig.time.run(6_000);
    assertThat(kept.get()).containsAll(before).hasSizeLessThan(before.size() + 8);

    // Old runs of the two tasks that kept their heirs, and then a helping for each new heir.
    rig.time.run(50_000);
    int upkept = kept.get().size();
    rig.time.run(10_000);
    assertThat(upkept).isLessThan(2 * before.size());
    assertThat(kept.get().size()).isGreaterThan(upkept + 30);

    input.cores = 0.1;
    rig.timeUntil(() -> !input.behind());
    rig.time.run(90_000);
    rig.world.kill(left.getLast(), false);
    rig.timeToResume(ledger);
    assertThat(ledger.coldestStart).isLessThanOrEqualTo(FEW_RUNS);
  }

  @Test
  void anHeirThatMissedSomeChangesGetsTheWholeList() {
    start(1, 2, 1);
    SimulatedNode leader = rig.leader("p");
    SimulatedNode heir = rig.except(leader).getFirst();
    rig.world.network.cut(leader.member, heir.member);
    rig.time.run(3_000);
    rig.world.network.reset(leader.member, heir.member);
    rig.world.network.heal();

    rig.time.run(10_000);

    rig.timeUntil(
        () -> Set.copyOf(heir.disk.kept()).equals(TaskSnapshot.runs(ledger.history().snapshots())));
  }

  @ParameterizedTest
  @EnumSource
  void aPlannedChangeWaitsForWarmNodesAndRollsNothingBack(Planned change) {
    start(1, 3, 4);
    Map<Integer, String> before = Map.copyOf(ledger.hostOfTask);

    begin(change);
    rig.timeUntil(() -> ledger.seatings() == 2);
    long epoch = ledger.history().lastEpoch();
    long lastCommit = ledger.history().epochs().getLast().commitMillis();
    rig.timeUntil(() -> ledger.history().lastEpoch() > epoch);

    assertThat(Timeline.START_MILLIS + ledger.startedAt - lastCommit).isLessThan(1_000);
    assertThat(ledger.rolledBack).isZero();
    assertThat(ledger.coldestStart).isLessThanOrEqualTo(FEW_RUNS);
    assertThat(ledger.hostOfTask.equals(before)).isEqualTo(change == Planned.UPGRADE);
    rig.time.run(20_000);
    long seatings = ledger.seatings();
    rig.time.run(30_000);
    assertThat(ledger.seatings()).isEqualTo(seatings);
    assertThat(ledger.regroupings()).isEqualTo(2);
    assertThat(ledger.coldestStart).isLessThanOrEqualTo(FEW_RUNS);
  }

  /**
   * The kill comes while the nodes warm up, at the last barrier, at its commit, or at the start.
   */
  @ParameterizedTest
  @EnumSource
  void aKillAtAnyStepOfAChangeCostsOnlyTime(Planned change) {
    for (int trial = 0; trial < 16; trial++) {
      start(trial, 3, 4);
      List<Reply> replies = begin(change);
      int step = trial % 4;
      rig.timeUntil(() -> step == 0 || ledger.turningEpoch > 0);
      rig.timeUntil(() -> step < 2 || ledger.history().lastEpoch() == ledger.turningEpoch);
      rig.timeUntil(() -> step < 3 || ledger.seatings() > 1);
      rig.time.run(step > 0 ? 0 : change == Planned.JOIN ? 12_000 : 300);

      rig.world.kill(rig.world.nodes.get(trial / 4 % rig.world.nodes.size()), false);
      rig.time.run(3_000);
      rig.world.restart();
      rig.time.run(70_000);

      assertThat(replies).hasSize(change == Planned.JOIN ? 0 : 1);
      History settled = ledger.history();
      rig.time.run(10_000);
      assertThat(ledger.history().attempt()).isEqualTo(settled.attempt());
      assertThat(ledger.history().published()).isGreaterThan(settled.lastEpoch() + 2);
      assertThat(settled.version().width()).isEqualTo(change == Planned.RESCALE ? 7 : 4);
    }
  }

  @Test
  void nodesWithNoRoomHoldNoChangeUp() {
    start(1, 3, 4);
    rig.world.addNode().disk.full = true;

    assertThat(rig.timeUntil(() -> ledger.history().nodes().size() == 4)).isLessThan(13_000);
  }

  @Test
  void aNodeThatIsToldToEndDoesNotWaitForColdHeirs() {
    start(1, 3, 4);
    rig.world.nodes.forEach(node -> node.disk.cached.clear());
    var over = new AtomicBoolean();

    rig.except(rig.leader("p")).getFirst().terminate(() -> over.set(true));

    assertThat(rig.timeUntil(over::get)).isLessThan(3_000);
    assertThat(ledger.rolledBack).isZero();
  }

  @Test
  void anUpgradeDoesNotWaitLongForCodeThatIsStuck() {
    start(1, 3, 4);
    rig.world.nodes.getLast().barrierDelayMillis = 3_600_000;

    List<Reply> replies = begin(Planned.UPGRADE);

    assertThat(rig.timeUntil(() -> !replies.isEmpty())).isLessThan(7_000);
    assertThat(ledger.rolledBack).isPositive();
  }

  @Test
  void anUpgradeThatIsTurnedDownWhileItWaitsRestartsNothingMore() {
    start(1, 3, 4);
    long attempt = ledger.history().attempt();
    rig.world.nodes.getLast().barrierDelayMillis = 500;
    List<Reply> replies = begin(Planned.UPGRADE);
    rig.time.run(100);

    begin(Planned.RESCALE);
    rig.timeUntil(() -> !replies.isEmpty());
    rig.world.nodes.getLast().barrierDelayMillis = 0;
    rig.time.run(10_000);

    assertThat(replies).singleElement().isInstanceOf(Reply.Outdated.class);
    assertThat(ledger.history().attempt()).isEqualTo(attempt + 1);
  }

  @Test
  void heirsLetGoOfAPipelineThatHasEnded() {
    start(1, 3, 4);
    assertThat(rig.world.nodes).anyMatch(node -> !node.disk.kept().isEmpty());

    rig.status(new Request.Cancel("p"));
    rig.time.run(26_000);

    assertThat(rig.world.nodes).allMatch(node -> node.disk.kept().isEmpty());
  }

  private List<Reply> begin(Planned change) {
    List<Reply> replies = new ArrayList<>();
    SimulatedNode leader = rig.leader("p");
    SimulatedNode drained = change == Planned.DRAIN ? rig.except(leader).getFirst() : leader;
    switch (change) {
      case DRAIN, DRAIN_LEADER ->
          rig.world.ask(new Request.Drain(drained.member.address(), false), replies::add);
      case JOIN -> rig.world.addNode();
      case RESCALE -> rig.world.ask(new Request.Rescale("p", 7), replies::add);
      case UPGRADE ->
          rig.world.ask(Versions.next(ledger.history(), "next", false, null), replies::add);
    }
    return replies;
  }
}
