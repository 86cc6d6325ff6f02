package dev.reprise.cluster.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus.State;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LifecycleTest {
  private final Rig rig = new Rig(1, 3);

  @Test
  void aStopCommitsOnceMoreAndOutlivesItsLeaderAndTheRetention() {
    Ledger ledger = rig.start("p", 2, new Retention(5_000, Retention.NO_BUDGET));
    long before = ledger.history().lastEpoch();
    var stop = new Request.Switch("p", true, 0);

    assertThat(rig.status(stop).state()).isEqualTo(State.STOPPED);
    History stopped = ledger.history();
    assertThat(stopped.lastEpoch()).isGreaterThan(before);
    rig.world.kill(rig.leader("p"), false);
    rig.time.run(120_000);
    assertThat(rig.status("p").state()).isEqualTo(State.STOPPED);
    assertThat(ledger.history().attempt()).isEqualTo(stopped.attempt());
    assertThat(ledger.history().snapshots()).isEqualTo(stopped.snapshots());

    rig.status(new Request.Switch("p", false, 1));
    assertThat(refusal(stop)).as("a repeat that comes late").contains("resumed by someone else");
    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() > stopped.lastEpoch()))
        .isLessThan(2 * Rig.EPOCH_MILLIS);
    assertThat(rig.status("p").state()).isEqualTo(State.RUNNING);
  }

  @Test
  void anUpgradeEndsACrashLoopWithoutWaitingForItsBackOff() {
    Ledger ledger = rig.start("p", 2);
    rig.world.crashChance = 1;
    rig.world.crashWithinMillis = 10;
    rig.status(new Request.Rescale("p", 3));
    rig.timeUntil(() -> ledger.history().crashes().size() == 7);
    long epoch = ledger.history().lastEpoch();
    long asked = rig.time.now();

    rig.world.crashChance = 0;
    rig.status(Versions.next(ledger.history(), "fix", true, null));

    assertThat(rig.time.now() - asked).isLessThan(1_000);
    rig.timeUntil(() -> ledger.history().lastEpoch() > epoch);
    assertThat(ledger.history().committed().request()).isEqualTo("fix");
    assertThat(ledger.history().snapshots()).extracting(TaskSnapshot::operator).contains("extra");
  }

  @Test
  void anUpgradeThatIsRefusedLeavesThePipelineRunning() {
    Ledger ledger = rig.start("p", 2);
    History first = ledger.history();
    rig.status(Versions.next(first, "second", true, null));
    rig.time.run(2 * Rig.EPOCH_MILLIS);
    long attempt = ledger.history().attempt();
    var back = Versions.next(ledger.history(), "third", false, null);

    assertThat(refusal(Versions.next(first, "rival", true, null))).contains("someone else");
    assertThat(
            refusal(
                new Request.Upgrade(
                    back.id(), back.seen(), back.submission(), back.plan(), List.of(), null)))
        .contains("--drop extra");
    assertThat(ledger.history().attempt()).isEqualTo(attempt);
    assertThat(rig.status("p").state()).isEqualTo(State.RUNNING);
  }

  @Test
  void aJarGoesWithTheLastCaptureThatRanIt() throws IOException {
    Ledger ledger = rig.start("p", 2, new Retention(10_000, Retention.NO_BUDGET));
    String jar = ledger.history().version().submission().code().name();
    rig.world.shared.put(jar, new byte[1]);
    rig.status(Versions.next(ledger.history(), "second", false, null));

    assertThat(rig.timeUntil(() -> !rig.world.shared.has(jar))).isBetween(5_000L, 40_000L);
  }

  @Test
  void goingBackWaitsForNoCaptureAndItsCopiesAreCollected() {
    Ledger ledger = rig.start("p", 2, new Retention(20_000, Retention.NO_BUDGET));
    rig.time.run(10_000);
    Request.Origin origin = Versions.copy(rig.world, ledger.history(), "back");
    rig.time.run(10_000);
    long asked = rig.time.now();

    rig.status(Versions.next(ledger.history(), "back", false, origin));

    assertThat(rig.time.now() - asked).isLessThan(Rig.EPOCH_MILLIS / 2);
    assertThat(ledger.history().snapshots()).isEqualTo(origin.snapshots());
    var copies = TaskSnapshot.runs(origin.snapshots());
    assertThat(copies).isNotEmpty();
    rig.timeUntil(() -> copies.stream().noneMatch(run -> rig.world.shared.has(run.name())));
  }

  @Test
  void anEndedPipelineHasALeaderOnlyWhileItNeedsOne() {
    Ledger ledger = rig.start("p", 2, new Retention(7_200_000, Retention.NO_BUDGET));
    rig.status(new Request.Cancel("p"));
    assertThat(rig.timeUntil(this::rests)).isLessThan(60_000);
    assertThat(rig.status("p").state()).isEqualTo(State.CANCELLED);
    assertThat(rests()).isTrue();

    Epoch first = ledger.history().epochs().getFirst();
    rig.status(new Request.Purge("p", first.startMillis(), first.startMillis() + 1));
    assertThat(rests()).isFalse();
    rig.timeUntil(this::rests);
    rig.world.kill(rig.controller(), false);
    rig.timeUntil(this::rests);
    assertThat(ledger.history().epochs()).isNotEmpty();

    rig.time.run(7_200_000 + 900_000);
    assertThat(ledger.history().epochs()).isEmpty();
    assertThat(rests()).isTrue();
  }

  private boolean rests() {
    rig.time.run(1_000);
    return ((Reply.Cluster) rig.world.call(new Request.Overview())).resting().contains("p");
  }

  private String refusal(Request request) {
    return ((Reply.Refused) rig.world.call(request)).why();
  }

  @Test
  void aRequestThatOthersHaveOvertakenIsRefused() {
    Ledger ledger = rig.start("p", 2);
    var first = new Request.Rescale("p", 3, Request.Seen.in(ledger.history(), List.of()));
    rig.status(first);
    assertThat(rig.status(first).parallelism()).isEqualTo(3);
    rig.status(new Request.Rescale("p", 2));
    assertThat(refusal(first)).contains("rescaled by someone else");

    rig.status(new Request.Switch("p", true, 0));
    rig.status(new Request.Switch("p", false, 1));
    assertThat(refusal(new Request.Switch("p", true, 0))).contains("resumed by someone else");
  }

  /** Slow timers, or code that blocks, can keep a barrier from passing for any time. */
  @ParameterizedTest
  @CsvSource({
    "stop, false", "cancel, false", "rescale, false", "upgrade, false",
    "stop, true", "cancel, true", "rescale, true", "upgrade, true"
  })
  void aCommandReturnsThoughNoBarrierPasses(String command, boolean movesTasks) {
    Ledger ledger = rig.start("p", 3);
    rig.timeUntil(() -> ledger.history().lastEpoch() == 4);
    rig.world.nodes.forEach(node -> node.barrierDelayMillis = 3_600_000);
    if (movesTasks) {
      String drained = ledger.history().nodes().getLast();
      rig.world.ask(new Request.Drain(drained, false), _ -> {});
    }
    rig.time.run(2 * Rig.EPOCH_MILLIS);
    long asked = rig.time.now();

    rig.status(
        switch (command) {
          case "stop" -> new Request.Switch("p", true, 0);
          case "cancel" -> new Request.Cancel("p");
          case "rescale" -> new Request.Rescale("p", 2);
          default -> Versions.next(ledger.history(), "fix", true, null);
        });

    assertThat(rig.time.now() - asked).isLessThan(command.equals("upgrade") ? 10_000 : 35_000);
    assertThat(ledger.history().lastEpoch()).isEqualTo(4);
  }

  @Test
  void aRescaleAnswersWithTheProblemThatKeepsItFromStarting() {
    rig.start("p", 2);
    rig.world.output.down = true;
    rig.time.run(60_000);

    assertThat(rig.status(new Request.Rescale("p", 3)).problem()).contains("can't publish");
  }

  @Test
  void aPipelineThatIsCancelledInItsFirstEpochKeepsItsJarForItsRetention() throws IOException {
    var minute = new Retention(60_000, Retention.NO_BUDGET);
    var submit = World.submission("p", 1, Rig.ENDLESS, 600_000, World.OPERATORS, minute);
    String jar = submit.submission().code().name();
    rig.world.shared.put(jar, new byte[1]);
    rig.status(submit);
    rig.status(new Request.Cancel("p"));

    rig.time.run(50_000);
    assertThat(rig.world.shared.has(jar)).isTrue();
    rig.timeUntil(() -> !rig.world.shared.has(jar));
  }

  @Test
  void theMarksOfARestoreGoWithTheJar() throws IOException {
    var minute = new Retention(60_000, Retention.NO_BUDGET);
    String told = Layout.footprints("p") + "lost";
    var lost = new Footprint(new Stamp("f", "p", "out", "", 7, null, 1), null);
    rig.status(World.submission("p", 1, Rig.ENDLESS, 600_000, World.OPERATORS, minute));
    rig.world.shared.put(told, VersionedJson.seal(lost));
    rig.time.run(120_000);
    rig.status(new Request.Cancel("p"));

    rig.time.run(50_000);
    assertThat(rig.world.shared.has(told)).isTrue();
    // The last sweep may wait until the leader has had a rest.
    assertThat(rig.time.runUntil(() -> !rig.world.shared.has(told), 7_200_000)).isTrue();
  }

  @Test
  void aHoldThatRunsOutAsItIsWrittenIsAnsweredOnlyAfterThat() {
    Ledger ledger = rig.start("p", 2);
    var orders = new Orders(rig.world, "p");
    for (long millis = 1; millis <= 60; millis++) {
      var answered = new AtomicBoolean();
      orders.ask(
          new Request.Keep("p", new Hold(0, 1, rig.wall() + millis), ledger.history().change()),
          _ -> answered.set(true));
      rig.timeUntil(answered::get);
      rig.time.run(100);
    }
    assertThat(ledger.history().lastHold()).isPositive();
  }

  @Test
  void aPurgeIsRefusedForACrashThatIsHeld() {
    Ledger ledger = rig.start("p", 2);
    rig.world.crashChance = 1;
    rig.world.crashWithinMillis = 10;
    rig.status(new Request.Rescale("p", 3));
    rig.timeUntil(() -> ledger.history().crashes().size() == 4);
    long at = ledger.history().crashes().getLast().timeMillis();
    rig.status(new Request.Keep("p", new Hold(at, at, Long.MAX_VALUE)));

    assertThat(refusal(new Request.Purge("p", at, at))).contains("the crash of attempt");
  }

  @Test
  void aPurgedCrashLeavesTheManifestWhateverElseWasToBeWrittenThen() throws Exception {
    rig.status(World.submission("p", 2, Rig.ENDLESS, 500, World.OPERATORS, Retention.DEFAULT));
    Ledger ledger = rig.world.ledger("p");
    rig.world.crashChance = 1;
    rig.world.crashWithinMillis = 4_000;
    rig.status(new Request.Rescale("p", 3));
    rig.timeUntil(() -> ledger.history().crashes().size() == 6);
    rig.world.crashChance = 0;
    rig.time.run(60_000);
    for (var crash : ledger.history().crashes()) {
      rig.status(new Request.Purge("p", crash.timeMillis(), crash.timeMillis()));
    }
    rig.time.run(30_000);

    assertThat(ledger.history().epochs()).hasSizeGreaterThan(20);
    for (var object : rig.world.shared.list("pipelines/p/manifest/", "")) {
      assertThat(new String(rig.world.shared.get(object.name()), UTF_8))
          .as(object.name())
          .doesNotContain("ArithmeticException");
    }
  }
}
