package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Seats;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a pipeline does by itself about its load, and about nodes that are slow or silent. */
@Tag("slow")
class AdaptingTest {
  private Rig rig;
  private Ledger ledger;
  private ModelLoad input;

  private void start(int nodes, int parallelism, double cores) {
    rig = new Rig(1, nodes);
    start(parallelism, cores);
  }

  private void start(int parallelism, double cores) {
    input = rig.world.input = new ModelLoad(rig.world, cores);
    ledger = rig.start("p", parallelism, new Retention(40_000, Retention.NO_BUDGET));
    rig.time.run(30_000);
  }

  private void scaleWithin(int least, int most) {
    rig.status(new Request.AutoScale("p", new Scaling(least, most), ledger.history().change()));
  }

  private int width() {
    return ledger.history().version().width();
  }

  private SimulatedNode worker() {
    return rig.except(rig.leader("p")).stream()
        .filter(it -> !it.equals(rig.controller()))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFivefoldLoadIsCaughtUpWithInHalfAMinuteAndItShrinksAfterwards(boolean counts) {
    start(8, 2, 0.8);
    input.counts = counts;
    scaleWithin(1, Scaling.UNBOUNDED);

    input.cores = 4;
    rig.time.run(1_000);

    assertThat(rig.timeUntil(() -> !input.behind())).isLessThan(29_000);
    assertThat(ledger.history().setbacks().restarts().getFirst().reason())
        .startsWith("it was rescaled from 2 to ")
        .contains("its input needs");
    long seatings = ledger.seatings();
    rig.time.run(400_000);
    assertThat(ledger.seatings()).isEqualTo(seatings);
    assertThat(rig.status("p").capacity().wantedCores()).isBetween(6.0, 7.0);

    input.cores = 0.8;
    rig.time.run(290_000);
    assertThat(ledger.seatings()).isEqualTo(seatings);
    rig.time.run(400_000);
    assertThat(width()).isEqualTo(2);
    assertThat(ledger.seatings()).isEqualTo(seatings + 1);
    assertThat(ledger.rolledBack).isZero();
  }

  @Test
  void aLoadThatComesAndGoesDoesNotKeepItChanging() {
    start(4, 1, 0.3);
    scaleWithin(1, 4);

    for (int swing = 0; swing < 5; swing++) {
      input.cores = 2;
      rig.time.run(40_000);
      input.cores = 0.3;
      rig.time.run(360_000);
    }

    assertThat(ledger.seatings()).isLessThanOrEqualTo(6);
    assertThat(width()).isEqualTo(4);
  }

  @Test
  void aHotKeysTaskIsNeitherRescaledNorMoved() {
    start(8, 3, 1);
    scaleWithin(1, 8);
    Plan.Task hot = ledger.history().version().plan().tasks("count").getFirst();
    String owner = ledger.history().seats().owner(hot);

    input.hot = 0.8;
    input.cores = 1.5;
    rig.time.run(400_000);

    assertThat(ledger.history().attempt()).isOne();
    assertThat(ledger.seatings()).as("the other task leaves its node").isEqualTo(2);
    assertThat(ledger.history().seats().owner(hot)).isEqualTo(owner);
    assertThat(rig.status("p").capacity().decision()).startsWith("count[0] has a hot key");
  }

  @Test
  void boundsOutlastALeaderAndEndWithARescale() {
    start(8, 1, 0.1);
    long seen = ledger.history().change();
    scaleWithin(2, 3);
    rig.timeUntil(() -> ledger.history().nodes().size() == 2);
    rig.world.kill(rig.leader("p"), false);

    input.cores = 4;
    rig.time.run(60_000);
    assertThat(width()).isEqualTo(3);
    assertThat(rig.status("p").capacity().decision()).endsWith("it may have no more");

    rig.status(new Request.Rescale("p", 1));
    assertThat(rig.world.call(new Request.AutoScale("p", new Scaling(2, 3), seen)))
        .isInstanceOf(Reply.Refused.class);
    rig.time.run(60_000);
    assertThat(width()).isOne();
  }

  @Test
  void theBacklogIsGivenInRecordsAndInTime() {
    start(1, 1, 0.5);

    input.cores = 2;
    rig.time.run(40_000);

    Capacity.Waiting waiting = rig.status("p").capacity().waiting();
    assertThat(waiting.records()).isBetween(37_000L, 41_000L);
    assertThat(waiting.millis()).isBetween(17_000L, 21_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aNodeOfHalfSpeedLosesRangesAtABarrierAndRegainsThem(int which) {
    start(4, 8, 1.8);
    rig.world.nodes.get(which).speed = 0.5;

    assertThat(rig.timeUntil(() -> input.peak() > 2.5)).isLessThan(15_000);
    rig.time.run(200_000);
    assertThat(ledger.seatings()).isEqualTo(2);

    rig.world.nodes.get(which).speed = 1;
    input.cores = 2.5;
    assertThat(rig.timeUntil(() -> input.peak() > 3.9)).isLessThan(15_000);
    assertThat(ledger.rolledBack).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSlowNodeIsExchangedForASpare(int which) {
    start(6, 3, 2);
    input.reading = 0.4;
    String slow = ledger.history().nodes().get(which);
    rig.world.node(slow).speed = 0.5;

    assertThat(rig.timeUntil(() -> !ledger.history().nodes().contains(slow))).isLessThan(15_000);
    rig.time.run(200_000);
    assertThat(input.peak()).isGreaterThan(2.9);
    assertThat(ledger.seatings()).isEqualTo(2);
    assertThat(ledger.history().attempt()).isOne();
  }

  @Test
  void nodesThatTakeShortTurnsAtBeingSlowCostAtMostTwoMoves() {
    start(4, 8, 1.8);
    for (int turn = 0; turn < 12; turn++) {
      rig.world.nodes.get(turn % 4).speed = 0.5;
      rig.time.run(6_000);
      rig.world.nodes.get((turn + 1) % 4).speed = 0.5;
      rig.time.run(1_000);
      rig.world.nodes.get(turn % 4).speed = 1;
    }
    rig.world.nodes.getFirst().speed = 0.58;
    rig.time.run(40_000);

    assertThat(ledger.history().attempt()).isOne();
    assertThat(ledger.seatings()).isLessThanOrEqualTo(3);
  }

  @Test
  void afterTheirFirstListHeirsFetchNothingForAMinuteWhileTheirPipelineIsBehind() {
    rig = new Rig(1, 2);
    rig.world.runsAreDated = true;
    rig.world.leastRunsMerged = 1_000;
    start(2, 9);
    rig.time.run(20_000);
    assertThat(rig.world.nodes).allMatch(node -> node.disk.kept().size() == 1);

    rig.time.run(30_000);
    assertThat(rig.world.nodes).allMatch(node -> node.disk.kept().size() > 1);
  }

  @Test
  void aSlowNodeThatIsFarFromSaturatedKeepsItsTasks() {
    start(4, 8, 0.6);
    rig.world.nodes.getFirst().speed = 0.5;
    rig.time.run(100_000);

    assertThat(ledger.seatings()).isOne();
  }

  @Test
  void tasksFollowNodesThatTakeTurnsAtBeingSlowAndKeepTheirHomes() {
    start(4, 8, 2.2);
    Seats first = ledger.history().seats();
    for (int turn = 0; turn < 8; turn++) {
      SimulatedNode slow = rig.world.nodes.get(turn % 4);
      slow.speed = 0.5;
      assertThat(rig.timeUntil(() -> input.peak() > 2.2 && !input.behind())).isLessThan(25_000);
      rig.time.run(5_000);
      slow.speed = 1;
    }

    Seats last = ledger.history().seats();
    assertThat(ledger.history().attempt()).isOne();
    assertThat(ledger.history().version().plan().tasks("count"))
        .allMatch(task ->
            Set.of(first.owner(task), first.heir(task))
                .equals(Set.of(last.owner(task), last.heir(task))));
  }

  @Test
  void keyedTasksStayOnASlowNodeIfTheirHeirsHaveNoRoom() {
    rig = new Rig(1, 4);
    rig.world.runBytes = 200_000_000;
    rig.world.nodes.forEach(node -> node.disk.full = true);
    input = rig.world.input = new ModelLoad(rig.world, 2.2);
    ledger = rig.start("p", 8, new Retention(40_000, Retention.NO_BUDGET));
    rig.time.run(30_000);
    Seats first = ledger.history().seats();

    for (SimulatedNode slow : rig.world.nodes) {
      slow.speed = 0.5;
      rig.time.run(20_000);
      Seats now = ledger.history().seats();
      assertThat(ledger.history().version().plan().tasks("count"))
          .allMatch(task -> first.owner(task).equals(now.owner(task)));
      slow.speed = 1;
    }
  }

  @Test
  void aSickNodeThatIsOnlySlowCausesNoRollback() {
    start(4, 4, 0.4);
    worker().illness = Illness.SLOW_PROCESSOR;

    rig.timeUntil(() -> ledger.history().nodes().size() == 3);

    assertThat(ledger.rolledBack).isZero();
  }

  @Test
  void aBusyPipelineGivesASilentNodeUpWithinTwoSecondsButNotTheSameOneTwice() {
    start(4, 4, 1.5);
    SimulatedNode node = worker();

    node.pause();
    assertThat(rig.timeUntil(() -> ledger.history().attempt() == 2)).isLessThan(2_000);
    node.resume();
    assertThat(rig.timeUntil(() -> ledger.history().nodes().size() == 4)).isLessThan(6_000);
    long attempt = ledger.history().attempt();
    rig.time.run(100_000);
    long seatings = ledger.seatings();

    node.pause();
    rig.time.run(3_000);
    node.resume();
    rig.time.run(10_000);
    assertThat(ledger.history().attempt()).isEqualTo(attempt);
    assertThat(ledger.seatings()).isEqualTo(seatings);
  }

  @Test
  void everyBusyPipelineOfOneLeaderGivesASilentNodeUpEarly() {
    rig = new Rig(1, 3);
    rig.world.live = true;
    List<String> names = List.of("a", "b", "c", "d", "e", "f");
    for (String name : names) {
      rig.world.loads.put(name, 0.5);
      rig.start(name, 3);
    }
    rig.time.run(20_000);
    SimulatedNode silent = rig.except(rig.controller()).getFirst();

    silent.pause();
    rig.time.run(3_000);

    assertThat(names).allMatch(name -> rig.world.ledger(name).history().attempt() == 2);
  }

  @ParameterizedTest
  @CsvSource({"4,4,true", "4,4,false", "12,3,true", "12,3,false"})
  void aBusyPipelinesSilentLeaderIsReplacedWithinThreeSeconds(
      int nodes, int parallelism, boolean isController) {
    startWithLeader(nodes, parallelism, isController);
    SimulatedNode leader = rig.leader("p");
    long attempt = ledger.history().attempt();
    leader.pause();

    assertThat(rig.timeToResume(ledger)).isLessThan(3_000);
    assertThat(ledger.history().attempt()).isEqualTo(attempt + 1);
    assertThat(ledger.history().nodes()).doesNotContain(leader.member.address());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWorkerThatAloneMissesItsLeaderUnseatsNobody(boolean isController) {
    startWithLeader(4, 4, isController);
    SimulatedNode leader = rig.leader("p");
    rig.world.network.cut(leader.member, worker().member);
    rig.time.run(20_000);

    assertThat(rig.leader("p")).isEqualTo(leader);
    assertThat(rig.world.term().number()).isOne();
  }

  private void startWithLeader(int nodes, int parallelism, boolean isController) {
    rig = new Rig(1, nodes);
    input = rig.world.input = new ModelLoad(rig.world, 1.5);
    ledger = rig.start("p", parallelism);
    if (!isController) {
      String controller = rig.controller().member.address();
      rig.world.call(new Request.Drain(controller, false));
      rig.world.call(new Request.Drain(controller, true));
    }
    rig.time.run(20_000);
    assertThat(rig.leader("p").equals(rig.controller())).isEqualTo(isController);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1.2, 9})
  void aNewNodeHasOneTaskWithinThreeSecondsAndItsShareSoonAfter(double cores) {
    start(3, 8, cores);
    String joiner = rig.world.addNode().member.address();
    LongSupplier owned = () -> ledger.hostOfTask.values().stream().filter(joiner::equals).count();

    assertThat(rig.timeUntil(() -> owned.getAsLong() > 0)).isLessThan(3_000);
    assertThat(owned.getAsLong()).isOne();
    rig.time.run(30_000);
    assertThat(input.peak()).isGreaterThan(cores < 1 ? 2 : 3.9);
    assertThat(ledger.history().attempt()).isOne();
  }

  @Test
  void aNodeThatEndedSoonAfterItsLastStartGetsNoWorkAtFirst() {
    start(3, 4, 1.2);
    SimulatedNode brief = rig.world.addNode();
    rig.timeUntil(() -> ledger.history().nodes().size() == 4);
    rig.world.kill(brief, false);
    rig.timeToResume(ledger);
    rig.world.restart();

    assertThat(rig.timeUntil(() -> ledger.history().nodes().size() == 4))
        .isBetween(10_000L, 13_000L);
  }

  /** Below the level at which tasks move, a join costs a restart. */
  @ParameterizedTest
  @CsvSource({"1.2,6000,16000", "1.2,1000000,22000", "0.1,6000,10000", "9,6000,10000"})
  void aJoinDuringARollWaitsAWhileForCompiledCodeOnlyIfThatKeepsOutputFresh(
      double cores, long compileMillis, long joinMillis) {
    var world = new World(1, 0, 0);
    world.releaseAt = _ -> new FeatureLevel.Supported(5, Gate.MOVES.level() - 1);
    for (int i = 0; i < 3; i++) {
      world.addNode();
    }
    rig = new Rig(world);
    start(4, cores);
    world.addNode().compileMillis = compileMillis;

    assertThat(rig.timeUntil(() -> ledger.history().nodes().size() == 4))
        .isBetween(joinMillis, joinMillis + 3_000);
    rig.status(new Request.Cancel("p"));
    rig.time.run(26_000);
    assertThat(rig.world.nodes).allMatch(node -> node.compilations == 0);
  }

  @ParameterizedTest
  @CsvSource({"1.2,6000,6000", "1.2,1000000,12000", "0.1,6000,0", "9,6000,0"})
  void aRescaleWaitsAWhileForCompiledCodeOnlyIfThatKeepsOutputFresh(
      double cores, long compileMillis, long waitMillis) {
    start(4, 3, cores);
    rig.world.nodes.forEach(node -> node.compileMillis = compileMillis);
    rig.world.ask(new Request.Rescale("p", 4), _ -> {});

    assertThat(rig.timeUntil(() -> ledger.history().nodes().size() == 4))
        .isBetween(waitMillis, waitMillis + 3_000);
    rig.status(new Request.Cancel("p"));
    rig.time.run(26_000);
    assertThat(rig.world.nodes).allMatch(node -> node.compilations == 0);
  }

  @Test
  void nodesThatAreOftenLateGetTheFullWait() {
    start(4, 4, 1.5);
    SimulatedNode node = worker();

    for (long pause = 1_100; pause < 3_700; pause += 500) {
      node.pause();
      rig.time.run(pause);
      node.resume();
      rig.time.run(20_000);
    }

    assertThat(ledger.seatings()).isOne();
  }

  /** Its workers may tell the leader of the death before the leader's own connection closes. */
  @Test
  void aNodeThatIsKilledSoonAfterAnOverloadIsNotWaitedFor() {
    start(8, 8, 0.4);
    List<SimulatedNode> workers = new ArrayList<>(rig.except(rig.leader("p")));
    workers.remove(rig.controller());
    workers.forEach(Host::pause);
    rig.time.run(2_500);
    workers.forEach(Host::resume);
    rig.time.run(1_000);

    SimulatedNode victim = workers.getFirst();
    rig.world.network.reset(victim.member, workers.getLast().member);
    rig.timeUntil(() -> rig.status("p").state() != PipelineStatus.State.RUNNING);
    rig.world.kill(victim, false);

    assertThat(rig.timeToResume(ledger)).isLessThan(1_000);
  }

  @Test
  void anAttemptThatFailsFromOverloadIsNotTriedOnFewerNodes() {
    start(8, 8, 0.4);
    List<SimulatedNode> workers = new ArrayList<>(rig.except(rig.leader("p")));
    workers.remove(rig.controller());

    for (int round = 0; round < 4; round++) {
      long attempt = ledger.history().attempt();
      workers.forEach(Host::pause);
      rig.time.run(2_500);
      workers.forEach(Host::resume);
      rig.time.run(1_000);
      workers.get(round).pause();
      rig.time.run(6_000);
      workers.get(round).resume();

      rig.timeUntil(() -> ledger.history().attempt() > attempt);
      assertThat(ledger.history().nodes()).hasSize(8);
      rig.time.run(3_000);
    }
  }
}
