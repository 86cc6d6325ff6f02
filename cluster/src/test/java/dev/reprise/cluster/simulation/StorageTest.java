package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Rig.EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention and a full store, in simulated time. */
@Tag("slow")
class StorageTest {
  private final Rig rig = new Rig(1, 3);
  private final World world = rig.world;

  @Test
  void storageStaysBoundedOnAPipelineThatRunsOn() {
    rig.start("p", 3, new Retention(60_000, Retention.NO_BUDGET));
    rig.time.run(300_000);
    int early = world.shared.list("", "").size();
    for (int node = 0; node < 3; node++) {
      world.kill(world.nodes.get(node), false);
      world.restart();
      rig.time.run(600_000);
      assertThat(world.shared.list("", "").size()).isLessThan(early * 5 / 4);
    }
  }

  @Test
  void capturesStayWithinTheirBudget() {
    rig.start("p", 3, new Retention(Retention.DEFAULT.millis(), 1_000_000));
    rig.time.run(300_000);
    for (int i = 0; i < 50; i++) {
      rig.time.run(1_700);
      long stored =
          world.shared.list("pipelines/p/data/", "").stream().mapToLong(o -> o.length()).sum();
      assertThat(stored).isBetween(800_000L, 1_100_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100, 5_000, 300_000})
  void aFullStoreCostsOldCapturesAndNotCommits(long room) {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(100_000);
    rig.status(
        new Request.Keep(
            "p", new Hold(0, ledger.history().epochs().getFirst().commitMillis(), Long.MAX_VALUE)));
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes() + room;
    long epoch = ledger.history().lastEpoch();
    rig.time.run(600_000);
    assertThat(ledger.history().lastEpoch() - epoch).as(rig.time::story).isGreaterThan(270);
    assertThat(rig.status("p").listed()).as(rig.time::story).isGreaterThan(15);
    assertThat(ledger.history().epoch(1).orElseThrow().status()).isEqualTo(Epoch.Status.LISTED);
  }

  @Test
  void capturesAreKeptWhileCommitsFitAndLogsDoNot() {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(400_000);
    long listed = rig.status("p").listed();
    takeAllButCrumbs(300_000);
    long kept = rig.status("p").listed();
    assertThat(kept).as(rig.time::story).isGreaterThanOrEqualTo(listed);

    world.shared.capacityBytes = Long.MAX_VALUE;
    long epoch = ledger.history().lastEpoch();
    rig.time.run(10 * EPOCH_MILLIS);
    assertThat(ledger.history().epoch(epoch + 5).orElseThrow().status())
        .isEqualTo(Epoch.Status.LISTED);
  }

  @ParameterizedTest
  @CsvSource({"250, 8000", "1000, 8000", "2000, 8000", "250, 300", "500, 300", "1000, 300"})
  void captureIsBackWithinTwoEpochsOfAFullStoreGettingRoom(long epochMillis, long fullMillis) {
    rig.status(
        World.submission("p", 3, Rig.ENDLESS, epochMillis, World.OPERATORS, Retention.DEFAULT));
    Ledger ledger = world.ledger("p");
    world.everFull = true;
    for (int trial = 0; trial < 10; trial++) {
      rig.time.run(20_000);
      world.shared.capacityBytes = 0;
      rig.time.run(fullMillis + 330L * trial);

      world.shared.capacityBytes = Long.MAX_VALUE;
      long freed = rig.wall();
      rig.time.run(20_000);

      assertThat(
              ledger.history().epochs().stream()
                  .filter(it -> it.startMillis() >= freed)
                  .skip(2)
                  .map(Epoch::status))
          .isNotEmpty()
          .doesNotContain(Epoch.Status.GAP);
    }
  }

  @Test
  void aRefusedWriteThatNoCommitWaitsForCostsNoCapture() {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(100_000);
    world.everFull = true;

    for (int i = 0; i < 50; i++) {
      world.nodes.getFirst().sawFullStore();
      rig.time.run(100);
    }

    assertThat(ledger.history().epoch(1).map(Epoch::status)).contains(Epoch.Status.LISTED);
  }

  @Test
  void aCommitThatIsRefusedGetsRoomLongBeforeItsEpochIsOverdue() {
    rig.status(World.submission("p", 3, Rig.ENDLESS, 60_000, World.OPERATORS, Retention.DEFAULT));
    Ledger ledger = world.ledger("p");
    rig.timeUntil(() -> ledger.history().lastEpoch() == 4);
    rig.time.run(55_000);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();

    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() == 5)).isLessThan(12_000);
  }

  @Test
  void capturesCanBeGivenUpThoughTheReserveHasGoneOnSomethingElse() {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(100_000);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    rig.status(new Request.Keep("p", new Hold(0, 1, Long.MAX_VALUE)));
    assertThat(world.shared.has(Layout.reserve("p"))).isFalse();
    world.shared.capacityBytes = world.shared.usedBytes();
    long epoch = ledger.history().lastEpoch();

    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() > epoch + 1)).isLessThan(10_000);
  }

  @Test
  void statusStopsSayingThatTheStoreIsFullThoughTheNextCommitIsFarOff() {
    rig.status(World.submission("p", 3, Rig.ENDLESS, 600_000, World.OPERATORS, Retention.DEFAULT));
    world.everFull = true;
    rig.time.run(5_000);
    world.nodes.getFirst().sawFullStore();
    rig.time.run(1_500);
    assertThat(rig.status("p").problem()).startsWith("the store is full");

    rig.time.run(10_000);

    assertThat(rig.status("p").problem()).isNull();
  }

  @Test
  void capturesAreNotKeptWhileRecordsWaitForTheirRoom() {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(400_000);
    takeAllButCrumbs(60_000);
    world.shared.capacityBytes = world.shared.usedBytes() - 1;
    long epoch = ledger.history().lastEpoch();
    for (long end = rig.time.now() + 6_000; rig.time.now() < end; rig.time.run(5)) {
      world.shared.capacityBytes =
          Math.min(world.shared.capacityBytes, world.shared.usedBytes() + 400);
    }

    assertThat(rig.timeUntil(() -> ledger.history().lastEpoch() > epoch + 10)).isLessThan(60_000);
  }

  @Test
  void anEpochWhoseOwnOutputFillsTheStoreRunsAgainInShorterOnes() throws Exception {
    rig.status(World.submission("p", 3, Rig.ENDLESS, 30_000, World.OPERATORS, Retention.DEFAULT));
    Ledger ledger = world.ledger("p");
    rig.time.run(8_000);
    String staged = Layout.data("p", 1, 1, Layout.Kind.OUTPUT, "early");
    world.shared.put(staged, new byte[20 << 20]);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();

    rig.timeUntil(() -> ledger.history().lastEpoch() >= 2);

    assertThat(world.shared.has(staged)).isFalse();
    assertThat(ledger.history().epochs())
        .allSatisfy(it -> assertThat(it.commitMillis() - it.startMillis()).isLessThan(10_000));
    rig.time.run(1_500_000);
    Epoch last = ledger.history().epochs().getLast();
    assertThat(last.commitMillis() - last.startMillis()).isGreaterThan(25_000);
    assertThat(last.attempt()).isEqualTo(2);
  }

  @Test
  void soDoesOneThatWaitsWhileTheNextOnesOutputFillsIt() throws Exception {
    rig.status(World.submission("p", 3, Rig.ENDLESS, 30_000, World.OPERATORS, Retention.DEFAULT));
    Ledger ledger = world.ledger("p");
    rig.time.run(8_000);
    world.shared.put(Layout.data("p", 1, 2, Layout.Kind.OUTPUT, "early"), new byte[20 << 20]);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();

    rig.timeUntil(() -> ledger.history().lastEpoch() >= 2);

    assertThat(ledger.history().attempt()).isEqualTo(2);
    assertThat(world.network.barrierHolds).as("epochs no longer overlap").isTrue();
    world.shared.capacityBytes = Long.MAX_VALUE;
    rig.time.run(1_800_000);
    assertThat(world.network.barrierHolds).as("epochs overlap again").isFalse();
  }

  @Test
  void aFailedAttemptsGarbageLeavesAStoreThatItFills() throws Exception {
    rig.status(World.submission("p", 3, Rig.ENDLESS, EPOCH_MILLIS, List.of(), Retention.DEFAULT));
    Ledger ledger = world.ledger("p");
    rig.time.run(20_000);
    long open = ledger.history().lastEpoch() + 2;
    rig.timeUntil(() -> ledger.history().lastEpoch() == open - 1);
    rig.time.run(EPOCH_MILLIS / 4);
    SimulatedNode worker =
        rig.except(rig.leader("p")).stream()
            .filter(it -> !it.equals(rig.controller()))
            .findFirst()
            .orElseThrow();
    world.shared.put(Layout.data("p", 1, open + 1, Layout.Kind.OUTPUT, "big"), new byte[20 << 20]);
    world.kill(worker, false);
    takeEveryByteOfLessThanAReserve(4 * EPOCH_MILLIS);

    assertThat(ledger.history().lastEpoch()).as(rig.time::story).isGreaterThan(open);
  }

  @Test
  void aPipelineWithNoCapturesCanBeCancelledOnAFullStore() {
    rig.status(World.submission("p", 3, Rig.ENDLESS, EPOCH_MILLIS, List.of(), Retention.DEFAULT));
    rig.time.run(20_000);
    takeEveryByteOfLessThanAReserve(10_000);

    world.ask(new Request.Cancel("p"), _ -> {});
    takeEveryByteOfLessThanAReserve(10_000);

    assertThat(world.ledger("p").history().ended()).as(rig.time::story).isTrue();
  }

  @Test
  void aStopACancelAndAPurgeEachHaveRoomThatNothingElseSpends() {
    rig.status(World.submission("p", 3, Rig.ENDLESS, EPOCH_MILLIS, List.of(), Retention.DEFAULT));
    rig.time.run(20_000);
    Ledger ledger = world.ledger("p");
    world.everFull = true;
    long evicted = ledger.history().lastEviction();

    askWhenFull(new Request.Switch("p", true, 0), () -> ledger.history().stopped());
    askWhenFull(new Request.Cancel("p"), () -> ledger.history().ended());
    askWhenFull(
        new Request.Purge("p", 0, rig.wall()), () -> ledger.history().lastEviction() > evicted);
  }

  /** Another writer takes all the room that comes before the request, for good. */
  private void askWhenFull(Request request, BooleanSupplier written) {
    for (long end = rig.time.now() + 10_000; rig.time.now() < end; rig.time.run(1)) {
      world.shared.capacityBytes = world.shared.usedBytes();
    }
    world.shared.capacityBytes = world.shared.usedBytes();
    assertThat(written.getAsBoolean()).isFalse();
    world.ask(request, _ -> {});
    assertThat(rig.timeUntil(written)).isLessThan(5_000);
  }

  private void takeEveryByteOfLessThanAReserve(long millis) {
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    for (long end = rig.time.now() + millis; rig.time.now() < end; rig.time.run(1)) {
      if (world.shared.capacityBytes - world.shared.usedBytes() < 100_000) {
        world.shared.capacityBytes = world.shared.usedBytes();
      }
    }
  }

  @Test
  void aClusterThatIsRestartedOnAFullStoreMakesRoom() {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(100_000);
    List.copyOf(world.nodes).forEach(node -> world.kill(node, false));
    rig.time.run(10_000);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    long epoch = ledger.history().lastEpoch();
    world.restart();

    rig.timeUntil(() -> ledger.history().lastEpoch() > epoch + 100);
  }

  /**
   * Something else takes the space that is freed, so a manifest's change fits but no capture does.
   */
  private void takeAllButCrumbs(long millis) {
    world.everFull = true;
    for (long end = rig.time.now() + millis; rig.time.now() < end; rig.time.run(5)) {
      world.shared.capacityBytes = world.shared.usedBytes() + 2L * ModelRoom.LOG.length - 1;
    }
  }

  @Test
  void aStoreTooFullForTheControllersPulseRollsNothingBack() {
    rig.start("p", 3);
    world.everFull = true;
    for (int seconds = 15; seconds < 30; seconds++) {
      // The pulse and its watchers' polls would otherwise keep in step.
      SimulatedNode controller = rig.controller();
      controller.pause();
      rig.time.run(700);
      controller.resume();
      world.shared.capacityBytes = 0;
      rig.time.run(seconds * 1_100L);
      world.shared.capacityBytes = Long.MAX_VALUE;
      rig.time.run(20_000);
    }
    assertThat(world.term().number()).isOne();
    assertThat(rig.status("p").attempt()).isOne();
  }

  @Test
  void statusSaysThatTheStoreIsFullUntilACommitShowsRoomHoweverSeldomItSaysSo() {
    Ledger ledger = rig.start("p", 3);
    world.everFull = true;
    world.shared.capacityBytes = 0;
    rig.time.run(3 * EPOCH_MILLIS);
    // A full S3 server also cuts uploads off, and answers with errors that don't say why.
    world.shared.capacityBytes = Long.MAX_VALUE;
    world.nodes.forEach(node -> node.illness = Illness.CANNOT_WRITE);
    rig.time.run(6_000);
    assertThat(rig.status("p").problem()).startsWith("the store is full");

    world.nodes.forEach(node -> node.illness = Illness.NONE);
    long epoch = ledger.history().lastEpoch();
    rig.timeUntil(() -> ledger.history().lastEpoch() > epoch);
    rig.time.run(5 * EPOCH_MILLIS);
    assertThat(rig.status("p").problem()).isNull();
  }

  @Test
  void aFinishedPipelinesCapturesMakeRoomForARunningOne() {
    rig.status(
        World.submission("old", 3, 200_000, EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT));
    long listed = rig.status(new Request.Await("old")).listed();
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes() + 50_000;
    rig.status(
        World.submission("new", 3, 60_000, EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT));
    assertThat(rig.status(new Request.Await("new")).listed()).isPositive();
    assertThat(rig.status("old").listed()).isBetween(1L, listed - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "finished", "restarted"})
  void aFullStoreTakesFromThePipelineThatHasTheMost(String heavy) {
    long input = heavy.equals("finished") ? 600_000 : Rig.ENDLESS;
    rig.status(
        World.submission("heavy", 3, input, EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT));
    rig.time.run(660_000);
    List<Ledger> small = List.of(rig.start("one", 1), rig.start("two", 1), rig.start("three", 1));
    long had = rig.status("heavy").captureBytes();
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    if (heavy.equals("restarted")) {
      List.copyOf(world.nodes).forEach(node -> world.kill(node, false));
      world.restart();
    }

    rig.time.run(120_000);

    assertThat(rig.status("heavy").captureBytes()).isLessThan(had);
    for (Ledger ledger : small) {
      assertThat(ledger.history().lastEpoch()).isGreaterThan(50);
      assertThat(ledger.history().epoch(1).map(Epoch::status)).contains(Epoch.Status.LISTED);
    }
  }

  @Test
  void capturesThatAreHeldDoNotKeepOthersFromMakingRoom() {
    Ledger heavy = rig.start("heavy", 3);
    rig.time.run(300_000);
    rig.status(new Request.Keep("heavy", new Hold(0, rig.wall(), Long.MAX_VALUE)));
    rig.status(new Request.Switch("heavy", true, 0));
    Ledger small = rig.start("small", 3);
    rig.time.run(100_000);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    long epoch = small.history().lastEpoch();

    assertThat(rig.timeUntil(() -> small.history().lastEpoch() >= epoch + 3))
        .isLessThan(5 * EPOCH_MILLIS);
    assertThat(heavy.history().epoch(1).map(Epoch::status)).contains(Epoch.Status.LISTED);
  }

  @Test
  void aPipelineThatCannotGiveUpItsCapturesIsNotWaitedForLong() throws Exception {
    Ledger heavy = rig.start("heavy", 3);
    rig.time.run(300_000);
    rig.start("small", 3);
    rig.time.run(100_000);
    String next = "pipelines/heavy/manifest/changes/" + Layout.number(heavy.history().change() + 1);
    var checked = world.shared.written;
    world.shared.written = (_, _) -> {};
    world.shared.put(next, new byte[] {'?'});
    world.shared.written = checked;
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    long epoch = rig.status("small").epoch();

    rig.time.run(120_000);

    assertThat(rig.status("small").epoch() - epoch).as(rig.time::story).isGreaterThan(40);
  }

  @Test
  void aHoldOutlastsRetentionRefusesAPurgeAndEnds() {
    Ledger ledger = rig.start("p", 3, new Retention(10_000, Retention.NO_BUDGET));
    long moment = ledger.history().epoch(2).orElseThrow().commitMillis() - EPOCH_MILLIS / 2;
    rig.status(new Request.Keep("p", new Hold(moment, moment, rig.wall() + 200_000)));
    rig.time.run(150_000);
    assertThat(ledger.history().epoch(2).orElseThrow().status()).isEqualTo(Epoch.Status.LISTED);
    assertThat(ledger.history().epoch(3)).isEmpty();
    assertThat(world.call(new Request.Purge("p", 0, moment))).isInstanceOf(Reply.Refused.class);
    rig.time.run(70_000);
    assertThat(ledger.history().epoch(2)).isEmpty();
    assertThat(ledger.epochs().get(1).logs).isNotEmpty().noneMatch(world.shared::has);
  }

  @Test
  void aPurgeTakesItsRangeAndNoMore() {
    Ledger ledger = rig.start("p", 3);
    rig.time.run(10 * EPOCH_MILLIS);
    long from = ledger.history().epoch(4).orElseThrow().commitMillis() - EPOCH_MILLIS / 2;
    rig.status(new Request.Purge("p", from, from + EPOCH_MILLIS));
    for (int number = 1; number <= 10; number++) {
      Ledger.Committed epoch = ledger.epochs().get(number - 1);
      boolean kept = number != 4 && number != 5;
      assertThat(epoch.logs).isNotEmpty().allMatch(name -> world.shared.has(name) == kept);
      assertThat(epoch.staged).isNotEmpty().allMatch(name -> world.shared.has(name) == kept);
    }
  }

  @Test
  void aPurgeTakesTheOpenEpoch() {
    Ledger ledger = rig.start("p", 3);
    long open = ledger.history().lastEpoch() + 1;

    rig.status(new Request.Purge("p", 0, rig.wall()));

    assertThat(ledger.history().lastEpoch()).isGreaterThanOrEqualTo(open);
    rig.time.run(10_000);
    assertThat(epochsWith(Layout.Kind.LOG)).isNotEmpty().allMatch(epoch -> epoch > open);
  }

  @Test
  void aPurgeOfAStoppedPipelineTakesWhatItsLastAttemptLeftAndItsOldChanges() throws Exception {
    Ledger ledger = rig.start("p", 3);
    rig.status(new Request.Switch("p", true, 0));
    History stopped = ledger.history();
    world.shared.put(
        Layout.data("p", stopped.attempt(), stopped.lastEpoch() + 1, Layout.Kind.CRASH, "0"),
        new byte[1]);

    rig.status(new Request.Purge("p", 0, rig.wall()));

    assertThat(epochsWith(Layout.Kind.CRASH)).isEmpty();
    rig.time.run(30_000);
    assertThat(world.shared.has("pipelines/p/manifest/changes/" + Layout.number(1))).isFalse();
  }

  private List<Long> epochsWith(Layout.Kind kind) {
    return world.shared.list(Layout.data("p"), "").stream()
        .flatMap(it -> Layout.parseData(it.name()).stream())
        .filter(it -> it.kind() == kind)
        .map(Layout.Data::epoch)
        .toList();
  }

  @Test
  void anOutputFolderThatIsDownStopsThePipelineUntilItReturns() {
    Ledger ledger = rig.start("p", 3);
    world.output.down = true;
    rig.time.run(120_000);
    PipelineStatus status = rig.status("p");
    assertThat(status.epoch() - status.published()).isEqualTo(8);
    assertThat(status.state()).isNotEqualTo(PipelineStatus.State.RUNNING);
    assertThat(status.problem()).startsWith("can't publish its output");
    world.output.down = false;
    assertThat(rig.timeToResume(ledger)).isLessThan(2_000);
    rig.status(new Request.Cancel("p"));
    ledger.closed();
  }
}
