package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What each fault costs, in simulated time, while it lasts. */
@Tag("slow")
class FailoverTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyKilledNodeCostsUnderASecondAndAtMostTwoGaps(long seed) {
    var rig = new Rig(seed, 2 + (int) seed % 3);
    Ledger ledger = rig.start("p", 4);
    rig.world.kill(rig.world.nodes.get((int) seed / 3 % rig.world.nodes.size()), false);
    assertThat(rig.timeToResume(ledger)).isLessThan(1_000);
    assertThat(rig.status("p").gaps()).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anySilentNodeIsReplacedWithinSevenSeconds(long seed) {
    var rig = new Rig(seed, 2 + (int) seed % 3);
    Ledger ledger = rig.start("p", 4);
    rig.world.nodes.get((int) seed / 3 % rig.world.nodes.size()).pause();
    assertThat(rig.timeToResume(ledger)).isBetween(4_000L, 7_000L);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPipelineWithNoTaskOnTheLostControllerDoesNotNotice(long seed) {
    var rig = new Rig(seed, 3);
    List<String> names = List.of("a", "b", "c");
    names.forEach(name -> rig.start(name, 1));
    SimulatedNode controller = rig.controller();
    List<String> elsewhere =
        names.stream().filter(name -> !rig.leader(name).equals(controller)).toList();
    rig.world.kill(controller, seed % 2 == 0);
    rig.time.run(20_000);
    assertThat(elsewhere)
        .hasSize(2)
        .allSatisfy(name -> assertThat(rig.status(name).attempt()).isOne());
    assertThat(names).allMatch(name -> rig.status(name).state() == PipelineStatus.State.RUNNING);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLastingCutBetweenAnyTwoNodesIsWorkedAround(long seed) {
    var rig = new Rig(seed, 3);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode from = rig.world.nodes.get((int) seed % 3);
    SimulatedNode to = rig.except(from).get((int) seed / 3 % 2);
    rig.world.network.cut(from.member, to.member);
    if (seed > 6) {
      rig.world.network.cut(to.member, from.member);
    }
    assertThat(rig.timeToResume(ledger)).isLessThan(12_000);
    long epoch = ledger.history().lastEpoch();
    rig.time.run(300_000);
    assertThat(ledger.history().lastEpoch() - epoch).isGreaterThan(135);
    assertThat(rig.world.term().number()).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anIsolatedNodeDoesNotTakeTheClusterOver(long seed) {
    var rig = new Rig(seed, 3);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode isolated = rig.world.nodes.get((int) seed % 3);
    for (SimulatedNode other : rig.except(isolated)) {
      rig.world.network.cut(isolated.member, other.member);
      rig.world.network.cut(other.member, isolated.member);
    }
    rig.time.run(15_000);
    long attempt = ledger.history().attempt();
    rig.time.run(120_000);
    assertThat(ledger.history().attempt()).isEqualTo(attempt);
    assertThat(ledger.history().nodes()).hasSize(2).doesNotContain(isolated.member.address());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeThatIsCutOffOrPausedDisturbsNoOtherPipeline(long seed) {
    var rig = new Rig(seed, 4);
    List<String> names = List.of("a", "b", "c", "d");
    names.forEach(name -> rig.start(name, 1));
    SimulatedNode victim =
        seed % 2 == 0 ? rig.controller() : rig.except(rig.controller()).getFirst();
    List<String> elsewhere =
        names.stream().filter(name -> !rig.leader(name).equals(victim)).toList();
    if (seed % 3 == 0) {
      victim.pause();
    }
    for (SimulatedNode other : rig.except(victim)) {
      rig.world.network.cut(victim.member, other.member);
      rig.world.network.cut(other.member, victim.member);
    }
    // Its connections fail at once, or when they time out.
    rig.time.run(seed % 3 == 1 ? 0 : 8_000);
    for (int second = 0; second < 20; second++) {
      rig.except(victim).forEach(other -> rig.world.network.reset(victim.member, other.member));
      rig.time.run(1_000);
    }
    victim.resume();
    rig.world.network.heal();
    rig.time.run(20_000);
    assertThat(elsewhere)
        .hasSize(3)
        .allSatisfy(name -> assertThat(rig.status(name).attempt()).isOne());
  }

  /** Links come back one by one, as TCP's retries fall due. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aControllerThatComesBackAsItGivesNodesUpDisturbsNoOtherPipeline(long seed) {
    for (long cutMillis = 3_000; cutMillis <= 5_500; cutMillis += 250) {
      var rig = new Rig(seed * cutMillis, 3 + (int) seed % 3);
      List<String> names = List.of("a", "b", "c", "d", "e");
      names.forEach(name -> rig.start(name, 1));
      SimulatedNode victim = rig.controller();
      List<String> elsewhere =
          names.stream().filter(name -> !rig.leader(name).equals(victim)).toList();
      for (SimulatedNode other : rig.except(victim)) {
        rig.world.network.cut(victim.member, other.member);
        rig.world.network.cut(other.member, victim.member);
        rig.time.after(
            cutMillis + rig.time.between(0, 1_500),
            () -> rig.world.network.heal(victim.member, other.member));
      }
      rig.time.run(25_000);
      assertThat(elsewhere)
          .as("after a cut of %d ms", cutMillis)
          .isNotEmpty()
          .allSatisfy(name -> assertThat(rig.status(name).attempt()).isOne());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeThatLosesTheStoreIsLeftOut(long seed) {
    var rig = new Rig(seed, 3);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode victim = rig.world.nodes.get((int) seed % 3);
    victim.store.cutOff = true;
    assertThat(rig.timeToResume(ledger)).isLessThan(25_000);
    assertThat(ledger.history().nodes()).doesNotContain(victim.member.address());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aTwoMinuteStoreOutageRollsNothingBack(long seed) {
    var rig = new Rig(seed, 3);
    Ledger ledger = rig.start("p", 3);
    rig.world.shared.down = true;
    rig.time.run(120_000);
    rig.world.shared.down = false;
    long epoch = ledger.history().lastEpoch();
    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() > epoch)).isLessThan(2_000);
    rig.time.run(30_000);
    assertThat(rig.status("p").attempt()).isOne();
    assertThat(rig.world.term().number()).isOne();
  }

  @Test
  void nodesThatAllStallTogetherBlameNobody() {
    var rig = new Rig(1, 3);
    rig.start("p", 3);
    rig.world.nodes.forEach(Host::pause);
    rig.time.run(60_000);
    for (SimulatedNode node : rig.world.nodes) {
      node.resume();
      rig.time.run(1_000);
    }
    rig.time.run(10_000);
    assertThat(rig.status("p").attempt()).isOne();
  }

  /** Only a script's state expires by a clock that can leave the stall out. */
  @ParameterizedTest
  @CsvSource({"p.jar, true, 1", "p.sql, false, 1", "p.sql, true, 2"})
  void aStallRestartsOnlyAScriptWithClockTimers(String file, boolean timers, long attempt) {
    var rig = new Rig(1, 3);
    rig.world.clockTimers = timers;
    Request.Submit plain =
        World.submission("p", 3, Rig.ENDLESS, Rig.EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT);
    Submission given = plain.submission().withFile(new CodeFile(file, "digest"));
    rig.status(new Request.Submit(plain.id(), given, plain.plan()));
    rig.time.run(3 * Rig.EPOCH_MILLIS);
    rig.world.nodes.forEach(Host::pause);
    rig.time.run(60_000);
    rig.world.nodes.forEach(Host::resume);
    rig.time.run(10_000);
    assertThat(rig.status("p").attempt()).isEqualTo(attempt);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theWholeClusterRestartsFromTheStore(long seed) {
    var rig = new Rig(seed, 3);
    Ledger ledger = rig.start("p", 3);
    rig.world.nodes.forEach(node -> rig.world.kill(node, false));
    rig.world.restart();
    assertThat(rig.timeToResume(ledger)).isLessThan(3_000);
    assertThat(ledger.history().nodes()).hasSize(3);
  }

  @Test
  void aReturningNodeTakesUpWorkAndNoCaptureIsLost() {
    var rig = new Rig(1, 3);
    Ledger ledger = rig.start("p", 3);
    List<String> before = ledger.history().nodes();
    rig.world.kill(rig.world.node(before.getLast()), false);
    rig.timeToResume(ledger);
    assertThat(ledger.history().nodes()).isEqualTo(before.subList(0, 2));
    long gaps = rig.status("p").gaps();
    rig.world.restart();
    rig.timeToReseat(ledger);
    assertThat(ledger.history().nodes()).isEqualTo(before);
    assertThat(rig.status("p").gaps()).isEqualTo(gaps);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderPausedAcrossATrimDoesNotBelieveThatItCommitted(boolean nothingIsLeft) {
    var rig = new Rig(1, 3);
    Ledger ledger = rig.start("p", 3, new Retention(1_000, Long.MAX_VALUE));
    SimulatedNode leader = rig.leader("p");
    long epoch = ledger.history().lastEpoch();
    rig.timeUntil(() -> ledger.history().published() > epoch);
    rig.time.run(100); // That change is followed by a read, which is not the call to pause at.
    rig.world.ambush =
        (host, name) -> {
          boolean aChange = name.matches(".*/changes/[0-9]{10}");
          if (aChange) {
            host.pause();
          }
          return aChange;
        };
    rig.time.run(90_000);
    if (nothingIsLeft) {
      rig.status(new Request.Cancel("p"));
      rig.time.run(90_000);
    }
    rig.except(leader).forEach(other -> rig.world.network.cut(other.member, leader.member));
    leader.resume();
    rig.time.run(20_000);
    // The ledger would have refused its output or its barrier.
    // Its successor's first change keeps its number taken for as long as any epoch is left.
    assertThat(ledger.forgeries).isEqualTo(nothingIsLeft ? 1 : 0);
  }

  @Test
  void codeThatKeepsThrowingBacksOffAndIsNamed() {
    var rig = new Rig(1, 3);
    Ledger healthy = rig.start("healthy", 3);
    rig.world.crashChance = 1;
    rig.world.crashWithinMillis = 100;
    Ledger ledger = rig.start("p", 1);
    rig.time.run(600_000);
    PipelineStatus status = rig.status("p");
    assertThat(status.attempt()).isBetween(20L, 30L);
    assertThat(status.problem()).isEqualTo("count[0] failed: java.lang.ArithmeticException");
    assertThat(status.crash().event()).isEqualTo("{}");
    assertThat(rig.world.shared.list("pipelines/p/data/", "")).hasSizeBetween(8, 9);
    assertThat(ledger.history().crashes()).hasSize(8);
    assertThat(healthy.history().attempt()).isOne();
    assertThat(rig.status(new Request.Cancel("p")).state())
        .isEqualTo(PipelineStatus.State.CANCELLED);
  }

  @Test
  void aCrashIsNotOverWhileCommitsFallShortOfItsRecord() {
    var rig = new Rig(1, 3);
    rig.world.crashChance = 1;
    rig.world.crashWithinMillis = 10 * Rig.EPOCH_MILLIS;
    rig.world.crashesAtABadLine = true;
    Ledger ledger = rig.start("p", 1);
    rig.time.run(60_000);
    for (int second = 0; second < 540; second++) {
      rig.time.run(1_000);
      assertThat(ledger.history().crashes().getLast().isOver(ledger.history().lastEpoch()))
          .isFalse();
    }
    assertThat(ledger.history().attempt()).isLessThan(30).isLessThan(ledger.history().lastEpoch());

    rig.world.crashChance = 0;
    rig.time.run(120_000);
    PipelineStatus status = rig.status("p");
    assertThat(status.crash().isOver(status.epoch())).isTrue();
    assertThat(status.problem()).isNull();
  }

  @Test
  void aDamagedManifestStopsOnlyItsPipelineAndSaysSo() throws StoreFull {
    var rig = new Rig(1, 3);
    rig.start("p", 3);
    Ledger healthy = rig.start("healthy", 3);
    rig.world.shared.put("pipelines/p/manifest/marks/summary-0000000099", new byte[100]);
    rig.world.nodes.forEach(node -> rig.world.kill(node, false));
    rig.world.restart();
    rig.timeToResume(healthy);
    assertThat(rig.world.call(new Request.Status("p")))
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.why()).contains("summary-0000000099 is damaged"));

    var overview = (Reply.Cluster) rig.world.call(new Request.Overview());
    var drain = new Request.Drain(overview.leaders().get("p").address(), false);
    assertThat(rig.world.call(drain)).isInstanceOf(Reply.Drained.class);
  }

  @Test
  void aPipelineRunsOnAStoreWhoseTermsAreOlderThanItsManifest() {
    var rig = new Rig(1, 1);
    Ledger ledger = rig.start("p", 1);
    for (int election = 0; election < 3; election++) {
      rig.world.kill(rig.controller(), false);
      rig.world.restart();
      rig.timeToResume(ledger);
    }
    rig.world.kill(rig.controller(), false);
    rig.time.run(10_000);
    rig.world.shared.list("cluster/terms/", "").stream()
        .skip(1)
        .forEach(term -> rig.world.shared.delete(term.name()));
    rig.world.restart();

    assertThat(rig.timeToResume(ledger)).isLessThan(30_000);
  }

  @Test
  void anImpossibleSubmissionIsRefusedAndLeavesNothing() {
    var rig = new Rig(1, 1);
    for (Request.Submit submit :
        List.of(
            World.submission("../p", 1, 1, 1_000, List.of(), Retention.DEFAULT),
            World.submission("p", 0, 1, 1_000, List.of(), Retention.DEFAULT),
            World.submission("p", 1, 1, Long.MAX_VALUE, List.of(), Retention.DEFAULT),
            World.submission("p", 1, 1, 1_000, List.of(), new Retention(0, 1)))) {
      assertThat(rig.world.call(submit)).isInstanceOf(Reply.Refused.class);
    }
    assertThat(rig.world.call(new Request.Status("p"))).isInstanceOf(Reply.Unknown.class);
    assertThat(rig.world.shared.list("pipelines/", "")).isEmpty();
  }

  @Test
  void aRescaleKeepsEveryCapture() {
    var rig = new Rig(1, 3);
    Ledger ledger = rig.start("p", 1);
    assertThat(rig.status(new Request.Rescale("p", 4)).nodes()).hasSize(3);
    rig.time.run(3 * Rig.EPOCH_MILLIS);
    assertThat(ledger.history().snapshots()).hasSize(8);
    assertThat(ledger.history().epochs()).noneMatch(epoch -> epoch.status() == Epoch.Status.GAP);
    assertThat(rig.world.call(new Request.Rescale("p", 9))).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aBoundedPipelineFinishesWithNoIdleWait() {
    var rig = new Rig(1, 3);
    long start = rig.time.now();
    rig.status(World.submission("p", 3, 1_100, 30_000, World.OPERATORS, Retention.DEFAULT));
    assertThat(rig.status(new Request.Await("p")).listed()).isOne();
    assertThat(rig.time.now() - start - 1_100).isLessThan(350);
    rig.world.ledger("p").closed();
  }

  @Test
  void leadersSpreadEvenlyAndALostNodeMovesOnlyItsOwn() {
    var rig = new Rig(1, 10);
    List<String> names = LongStream.range(0, 40).mapToObj(i -> "p" + i).toList();
    for (String name : names) {
      rig.world.ask(
          World.submission(name, 1, Rig.ENDLESS, 30_000, World.OPERATORS, Retention.DEFAULT),
          _ -> {});
    }
    rig.time.run(5_000);
    Map<String, Integer> led = new HashMap<>();
    names.forEach(name -> led.merge(rig.status(name).leader(), 1, Integer::sum));
    assertThat(led.values()).hasSize(10).allMatch(count -> count >= 3 && count <= 5);
    SimulatedNode victim = rig.controller();
    rig.world.kill(victim, false);
    rig.time.run(5_000);
    assertThat(names.stream().filter(name -> rig.status(name).attempt() > 1))
        .hasSize(led.get(victim.member.address()));
  }
}
