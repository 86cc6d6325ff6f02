package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Rig.EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of captures whose logs are late. */
class LateCaptureTest {
  private final Rig rig = new Rig(1, 4);
  private final World world = rig.world;
  private final Ledger ledger = rig.start("p", 4);
  private final SimulatedNode leader = rig.leader("p");
  private final SimulatedNode worker = rig.except(leader).getFirst();

  @Test
  void theyWaitWithoutHoldingUpACommitAndAreListedWhenTheyLand() {
    stick(worker, 40);
    assertThat(captures()).matches("#+\\?{39,41}");
    assertThat(rig.status("p").pending()).isGreaterThanOrEqualTo(39);
    worker.logsStuck = false;
    assertAllListed();
    assertThat(ledger.history().attempt()).isOne();
  }

  @Test
  void aNodeThatHoldsUpEveryCommitCostsNoCapture() {
    worker.barrierDelayMillis = EPOCH_MILLIS + 200;
    worker.logDelayMillis = 1_700;
    rig.time.run(25 * EPOCH_MILLIS);
    worker.barrierDelayMillis = 0;
    worker.logDelayMillis = 0;
    assertAllListed();
  }

  @Test
  void theyOutliveARollbackAndARescale() {
    stick(worker, 5);
    world.network.reset(leader.member, worker.member);
    assertThat(rig.timeToResume(ledger)).isLessThan(1_000);
    rig.status(new Request.Rescale("p", 2));
    rig.time.run(60_000);
    worker.logsStuck = false;
    assertAllListed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainMovesTheWorkAtOnceAndEndsOnceTheyAreListed(boolean ofLeader) {
    SimulatedNode node = ofLeader ? leader : worker;
    stick(node, 5);
    List<Reply> replies = new ArrayList<>();
    world.ask(new Request.Drain(node.member.address(), false), replies::add);
    assertThat(rig.timeToReseat(ledger)).isLessThan(2_000);
    rig.time.run(30_000);
    assertThat(replies).isEmpty();
    node.logsStuck = false;
    assertThat(rig.timeUntil(() -> !replies.isEmpty())).isLessThan(3_000);
    world.kill(node, false);
    assertAllListed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatLosesTheStoreCostsNoGap(boolean ofLeader) {
    SimulatedNode node = ofLeader ? leader : worker;
    for (long millis : List.of(10_000L, 60_000L)) {
      rig.time.run(20_000);
      stick(node, 2);
      node.store.cutOff = true;
      node.logsStuck = false;
      rig.time.run(millis);
      node.store.cutOff = false;
      assertAllListed();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatIsPausedForAWhileCostsNoGap(boolean ofLeader) {
    SimulatedNode node = ofLeader ? leader : worker;
    stick(node, 5);
    node.pause();
    rig.time.run(12_000);
    node.logsStuck = false;
    node.resume();
    assertAllListed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatDiesTakesOnlyTheCapturesWhoseLogsItHeld(boolean ofLeader) {
    SimulatedNode node = ofLeader ? leader : worker;
    stick(node, 5);
    int waiting = ledger.history().pending().size();
    world.kill(node, false);
    rig.time.run(30_000);
    assertThat(captures()).matches("#+\\.{" + waiting + "}#+\\??");
  }

  @Test
  void aNodeThatDiesWithNoLogsTakesNoCaptureThatWaitsOnAnother() {
    stick(worker, 5);
    world.kill(rig.except(leader).getLast(), false);
    rig.time.run(60_000);
    worker.logsStuck = false;
    assertAllListed();
  }

  @Test
  void onceTheRoomRunsOutCapturesComeInRuns() {
    world.logRoomEpochs = 20;
    world.nodes.forEach(node -> node.logDelayMillis = 2 * EPOCH_MILLIS);
    rig.time.run(300 * EPOCH_MILLIS);
    assertThat(captures()).matches("#{30,}(\\.+#{15,}){4,}[#?.]{0,60}");
    assertThat(captures().replace(".", "").length()).isGreaterThan(150);
  }

  @Test
  void recordingStartsAgainOnceTenEpochsFitInALargeRoom() {
    world.logRoomEpochs = 200;
    world.nodes.forEach(node -> node.logDelayMillis = 2 * EPOCH_MILLIS);
    rig.time.run(560 * EPOCH_MILLIS);
    assertThat(captures()).matches("#+[#?]+(\\.{1,25}[#?]{15,}){3,}[?.]*");
  }

  @Test
  void captureIsBackWithinTwoEpochsOfThePressureEnding() {
    world.logRoomEpochs = 4;
    for (int round = 0; round < 30; round++) {
      stick(worker, rig.time.random.nextInt(6, 10));
      assertThat(rig.status("p").shed()).isEqualTo(World.OPERATORS);
      worker.logsStuck = false;
      long running = ledger.runningEpoch;
      rig.time.run(5 * EPOCH_MILLIS);
      assertThat(ledger.history().epoch(running + 2).orElseThrow().operators())
          .as(rig.time::story)
          .isEqualTo(World.OPERATORS);
    }
    assertThat(ledger.history().attempt()).isOne();
  }

  @Test
  void aPurgeTakesLogsThatAreStillWaiting() {
    stick(worker, 10);
    rig.status(new Request.Purge("p", rig.wall() - 5 * EPOCH_MILLIS, rig.wall()));
    rig.time.run(1_000);
    assertThat(worker.room.used() * world.logRoomEpochs).isBetween(3.0, 7.0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300, 700, 1_100, 1_500, 1_900})
  void nodesThatAreAllToldToStopWaitForTheirLogs(long delay) {
    List<SimulatedNode> nodes = List.copyOf(world.nodes);
    nodes.forEach(node -> node.logDelayMillis = 3_000);
    rig.time.run(3 * EPOCH_MILLIS + delay);

    List<SimulatedNode> gone = new ArrayList<>();
    for (SimulatedNode node : nodes) {
      node.terminate(() -> {
        gone.add(node);
        rig.time.after(0, () -> world.kill(node, false));
      });
    }

    assertThat(rig.timeUntil(() -> gone.size() == nodes.size())).isLessThan(15_000);
    assertThat(captures()).as(rig.time::story).matches("#+");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "drain", "rescale"})
  void logsThatWaitBeyondTheirRetentionLeaveNothingBehind(String meanwhile) {
    Ledger brief = rig.start("brief", 4, new Retention(5 * EPOCH_MILLIS, Retention.NO_BUDGET));
    SimulatedNode node = rig.except(rig.leader("brief")).getFirst();
    stick(node, 5);
    long waiting = brief.history().lastEpoch();
    assertThat(brief.history().epoch(waiting).orElseThrow().status())
        .isEqualTo(Epoch.Status.PENDING);
    List<Reply> replies = new ArrayList<>();
    switch (meanwhile) {
      case "drain" -> world.ask(new Request.Drain(node.member.address(), false), replies::add);
      case "rescale" -> world.ask(new Request.Rescale("brief", 2), replies::add);
      default -> world.ask(new Request.Status("brief"), replies::add);
    }

    rig.time.run(30 * EPOCH_MILLIS);
    assertThat(brief.history().lastEpoch()).isGreaterThan(waiting + 25);
    node.logsStuck = false;
    rig.time.run(30 * EPOCH_MILLIS);

    assertThat(replies).hasSize(1).noneMatch(Reply.Refused.class::isInstance);
    assertThat(brief.history().epochs())
        .as(rig.time::story)
        .hasSizeBetween(4, 10)
        .allMatch(it -> it.number() > waiting && it.gaps().isEmpty());
    assertThat(brief.history().pending()).hasSizeLessThan(2);
    assertThat(node.room.used() * world.logRoomEpochs).isLessThan(3.0);
    assertThat(world.shared.list("pipelines/brief/data/", ""))
        .noneMatch(it -> it.name().contains("/%010d/LOG".formatted(waiting)));
  }

  private void stick(SimulatedNode node, int epochs) {
    node.logsStuck = true;
    rig.time.run(epochs * EPOCH_MILLIS);
  }

  private void assertAllListed() {
    rig.time.run(5 * EPOCH_MILLIS);
    assertThat(captures()).as(rig.time::story).matches("#+\\??");
  }

  /** Of each epoch: {@code #} if listed, {@code ?} if pending, {@code .} for a gap. */
  private String captures() {
    return ledger.epochs().stream()
        .map(epoch -> epoch.open ? "?" : epoch.listed.isEmpty() ? "." : "#")
        .collect(Collectors.joining());
  }
}
