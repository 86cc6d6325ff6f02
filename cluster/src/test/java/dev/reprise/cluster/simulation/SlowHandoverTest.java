package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned changes of leader while the store is slow, or a node has lately paused. */
class SlowHandoverTest {
  private static final long STALL_MILLIS = 40_000;

  private static void drain(Rig rig, SimulatedNode node) {
    rig.world.ask(new Request.Drain(node.member.address(), false), _ -> {});
  }

  /** Drains the leader, and runs until it has left its baton. */
  private static SimulatedNode handOver(Rig rig, Ledger ledger) {
    SimulatedNode leader = rig.leader("p");
    drain(rig, leader);
    rig.timeUntil(() -> ledger.history().baton() != null);
    return leader;
  }

  private static void assertGoesOn(Rig rig, Ledger ledger, long attempt) {
    long epoch = ledger.history().lastEpoch();
    rig.timeUntil(() -> ledger.history().lastEpoch() > epoch + 3);
    assertThat(ledger.history().attempt()).as(rig.time::story).isEqualTo(attempt);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 16, 20, 24, 28, 32})
  void anyOneCallOfTheNextLeaderMayStall(int call) {
    var rig = new Rig(call, 4);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode old = handOver(rig, ledger);
    var calls = new AtomicInteger();
    rig.world.shared.stallMillis =
        (host, name) ->
            !host.equals(old) && name.contains("/p/") && calls.incrementAndGet() == call
                ? STALL_MILLIS
                : 0;

    assertGoesOn(rig, ledger, 1);
    assertThat(calls).hasValueGreaterThan(call);
    assertThat(ledger.history().epochs()).noneMatch(it -> it.status() == Epoch.Status.GAP);
  }

  @Test
  void aTakeoverWhoseReplyIsLostStands() {
    for (long seed = 1; seed <= 5; seed++) {
      var rig = new Rig(seed, 4);
      Ledger ledger = rig.start("p", 3);
      handOver(rig, ledger);
      var lost = new AtomicBoolean();
      rig.world.shared.losesReply =
          _ -> ledger.history().baton() == null && lost.compareAndSet(false, true);

      assertGoesOn(rig, ledger, 1);
      assertThat(lost).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20, 50, 100, 200, 300, 400, 600, 800, 1_000, 1_500, 2_000, 3_000})
  void aDrainedControllerMayBeKilledAtOnce(long callMillis) {
    var rig = new Rig(1, 3);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode controller = rig.controller();
    List<SimulatedNode> others = rig.except(controller);
    others.forEach(it -> rig.world.call(new Request.Drain(it.member.address(), false)));
    others.forEach(it -> rig.world.call(new Request.Drain(it.member.address(), true)));
    rig.time.run(10_000);
    assertThat(rig.leader("p")).isEqualTo(controller);
    long attempt = ledger.history().attempt();
    rig.world.shared.stallMillis = (_, name) -> name.contains("/p/") ? callMillis / 10 : 0;

    rig.world.call(new Request.Drain(controller.member.address(), false));
    rig.world.kill(controller, false);

    assertGoesOn(rig, ledger, attempt);
  }

  @Test
  void tasksWaitForAnElectionThatWaitsForTheStore() {
    var rig = new Rig(1, 5);
    Ledger ledger = rig.start("p", 2);
    SimulatedNode controller = rig.controller();
    rig.world.call(new Request.Drain(controller.member.address(), false));
    handOver(rig, ledger);
    rig.world.shared.hangs = true;
    rig.world.kill(controller, false);
    rig.time.run(STALL_MILLIS);
    rig.world.shared.hangs = false;

    assertGoesOn(rig, ledger, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tasksThatNoLeaderWillTakeOverStop(boolean cutOff) {
    var rig = new Rig(1, 4);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode old = handOver(rig, ledger);
    SimulatedNode worker = rig.world.node(ledger.history().nodes().getLast());
    assertThat(worker).isNotIn(old, rig.controller());
    ModelTasks orphans = worker.tasks;
    rig.world.intercepts =
        sent ->
            sent.to().equals(worker.member)
                && (cutOff || sent.message() instanceof ControlMessage.ToWorker);

    assertThat(rig.timeUntil(orphans::isClosed)).isLessThan(25_000);
  }

  /** Leaves a pipeline's only node, which is not the controller, waiting for a leader. */
  private static SimulatedNode handOverToOneNode(Rig rig, Ledger ledger) {
    SimulatedNode old = handOver(rig, ledger);
    SimulatedNode worker = rig.world.node(ledger.history().nodes().getFirst());
    assertThat(ledger.history().nodes()).hasSize(1);
    assertThat(worker).isNotIn(old, rig.controller());
    return worker;
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "5, 1", "12, 0", "12, 2"})
  void tasksThatAreCutOffInAHandoverStop(int nodes, int neighbours) {
    var rig = new Rig(1, nodes);
    Ledger ledger = rig.start("p", 1);
    rig.world.call(new Request.Drain(rig.controller().member.address(), false));
    rig.time.run(10_000);
    SimulatedNode old = rig.leader("p");
    SimulatedNode worker = handOverToOneNode(rig, ledger);
    ModelTasks orphans = worker.tasks;
    rig.world.shared.stallMillis = (_, name) -> name.contains("/p/") ? 1_000 : 0;
    rig.time.run(500);
    var few = new ArrayList<>(List.of(worker));
    rig.except(worker).stream()
        .filter(it -> !it.equals(rig.controller()) && !it.equals(old))
        .limit(neighbours)
        .forEach(few::add);

    rig.isolate(few);

    assertThat(rig.timeUntil(orphans::isClosed)).isLessThan(20_000);
  }

  @ParameterizedTest
  @CsvSource({
    "2, false, false",
    "4, false, false",
    "2, true, true",
    "4, true, true",
    "5, false, true"
  })
  void aLeaderThatIsCutOffWithAllItsTasksStopsThem(
      int nodes, boolean controls, boolean withTheController) {
    var rig = new Rig(1, nodes);
    SimulatedNode controller = rig.controller();
    List<SimulatedNode> spared = controls ? rig.except(controller) : List.of(controller);
    spared.forEach(it -> rig.world.call(new Request.Drain(it.member.address(), false)));
    Ledger ledger = rig.start("p", 1);
    spared.forEach(it -> rig.world.call(new Request.Drain(it.member.address(), true)));
    rig.time.run(5_000);
    SimulatedNode leader = rig.leader("p");
    ModelTasks orphans = leader.tasks;
    List<SimulatedNode> few =
        withTheController && !controls ? List.of(leader, controller) : List.of(leader);

    rig.isolate(few);

    assertThat(rig.timeUntil(orphans::isClosed)).isLessThan(few.size() > 1 ? 25_000 : 15_000);
    assertGoesOn(rig, ledger, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void tasksRunOnIfTheControllerDiesWhileTheStoreIsAwayFromAll(int nodes) {
    var rig = new Rig(1, nodes);
    SimulatedNode controller = rig.controller();
    rig.world.call(new Request.Drain(controller.member.address(), false));
    Ledger ledger = rig.start("p", 2);

    rig.world.shared.hangs = true;
    rig.world.kill(controller, false);
    rig.time.run(STALL_MILLIS);
    rig.world.shared.hangs = false;

    assertGoesOn(rig, ledger, 1);
  }

  @Test
  void aLeaderIsDrainedWithNoRestartJustAfterSlowRecordsAndTheNextIsAsCautious() {
    var rig = new Rig(1, 4);
    rig.world.recordsTurnSlow = true;
    Ledger ledger = rig.start("p", 3);
    long attempt = ledger.history().attempt();
    rig.world.recordsTurnSlow = false;

    handOver(rig, ledger);
    assertGoesOn(rig, ledger, attempt);

    long epoch = ledger.history().lastEpoch();
    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() == epoch + 10)).isLessThan(12_000);
    rig.time.run(40_000);
    long later = ledger.history().lastEpoch();
    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() == later + 10))
        .isGreaterThan(8 * Rig.EPOCH_MILLIS);
  }

  @Test
  void tasksOnANodeThatIsNoElectorWaitForAnElectionToo() {
    var rig = new Rig(1, 7);
    rig.time.run(10_000);
    List<SimulatedNode> first = List.copyOf(rig.world.nodes);
    rig.world.addNode();
    rig.world.addNode();
    rig.time.run(20_000);
    first.forEach(it -> rig.world.call(new Request.Drain(it.member.address(), false)));
    Ledger ledger = rig.start("p", 1);
    SimulatedNode controller = rig.controller();
    assertThat(handOverToOneNode(rig, ledger)).isNotIn(first);
    rig.world.shared.hangs = true;
    rig.world.kill(controller, false);
    rig.time.run(STALL_MILLIS);
    rig.world.shared.hangs = false;

    assertGoesOn(rig, ledger, 1);
  }

  @Test
  void manyPipelinesLeaveANodeThroughAStoreThatStallsAtRandom() {
    var rig = new Rig(1, 6);
    List<Ledger> ledgers = IntStream.range(0, 24).mapToObj(i -> rig.start("p" + i, 1)).toList();
    rig.time.run(20_000);
    List<Long> attempts = ledgers.stream().map(it -> it.history().attempt()).toList();
    rig.world.shared.stallMillis =
        (_, name) -> name.startsWith("pipelines/") && rig.time.chance(0.05) ? 16_000 : 0;

    drain(rig, rig.leader("p0"));
    drain(rig, rig.leader("p1"));
    rig.time.run(120_000);
    rig.world.shared.stallMillis = (_, _) -> 0;
    rig.time.run(30_000);

    assertThat(ledgers).map(Ledger::history).map(History::attempt).isEqualTo(attempts);
  }

  @Test
  void aNodeJoinsAndAStopIsAnsweredThoughEachCallTakesASecond() {
    var rig = new Rig(1, 3);
    rig.start("p", 1);
    SimulatedNode leader = rig.leader("p");
    SimulatedNode idle =
        rig.except(leader).stream().filter(it -> !it.equals(rig.controller())).toList().getLast();
    rig.world.kill(idle, false);
    rig.world.shared.stallMillis = (host, _) -> host instanceof SimulatedNode ? 1_000 : 0;
    var answered = new AtomicBoolean();

    rig.world.restart();
    rig.world.ask(new Request.Switch("p", true, 0), _ -> answered.set(true));

    assertThat(rig.timeUntil(answered::get)).isLessThan(60_000);
    rig.world.ask(new Request.Switch("p", true, 1), _ -> answered.set(false));
    assertThat(rig.timeUntil(() -> !answered.get())).isLessThan(20_000);
    assertThat(((Reply.Cluster) rig.world.call(new Request.Overview())).nodes()).hasSize(3);
  }

  @Test
  void aLeaderLeavesForItsOnlyPeerThoughThatOncePaused() {
    var rig = new Rig(1, 2);
    Ledger ledger = rig.start("p", 2);
    SimulatedNode leader = rig.leader("p");
    SimulatedNode other = rig.except(leader).getFirst();
    other.pause();
    rig.timeUntil(() -> ledger.history().attempt() == 2);
    other.resume();
    rig.time.run(2_000);

    leader.terminate(() -> rig.world.kill(leader, false));

    assertThat(rig.timeUntil(leader::dead)).isLessThan(5_000);
    assertGoesOn(rig, ledger, 2);
  }

  @Test
  void aNodeThatWakesToAClosedConnectionLeavesTheControllerInPlace() {
    var rig = new Rig(1, 2);
    rig.time.run(20_000);
    SimulatedNode controller = rig.controller();
    SimulatedNode other = rig.except(controller).getFirst();
    long term = rig.world.term().number();
    other.pause();
    rig.time.run(6_000);
    rig.world.network.reset(controller.member, other.member);
    rig.time.run(4_000);

    other.resume();
    rig.time.run(20_000);

    assertThat(rig.world.term().number()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leadersListFootprintsOnlyForANodeThatHasReportedSome(boolean reported) {
    var rig = new Rig(1, 3);
    rig.start("p", 1);
    rig.world.kill(rig.except(rig.leader("p")).getLast(), false);
    rig.time.run(10_000);
    var listed = new AtomicBoolean();
    rig.world.ambush = (_, name) -> name.contains("footprints") && !listed.getAndSet(true);

    rig.world.restart();
    rig.world.nodes.forEach(node -> node.reportedLosses = reported);
    rig.time.run(10_000);

    assertThat(listed.get()).isEqualTo(reported);
  }
}
