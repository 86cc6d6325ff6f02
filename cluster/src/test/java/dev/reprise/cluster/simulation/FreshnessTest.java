package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.EpochDigest;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Retention;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How old output gets, and what that costs. */
class FreshnessTest {
  private final Rig rig = new Rig(1, 2);

  private Ledger start(long freshness) {
    rig.status(
        World.withFreshness(
            World.submission("p", 2, Rig.ENDLESS, 1, World.OPERATORS, Retention.DEFAULT),
            freshness));
    rig.time.run(5_000 + 3 * freshness);
    return rig.world.ledger("p");
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 10_000, 60_000})
  void theTargetIsMetWithFewEpochs(long target) {
    Ledger ledger = start(target);

    for (int i = 0; i < 10; i++) {
      int epoch = ledger.epochs().size() + 1;
      rig.timeUntil(() -> isOut(ledger, epoch));
      assertThat(rig.wall() - ledger.history().epoch(epoch).orElseThrow().startMillis())
          .isBetween(target * 7 / 10, target);
    }
    assertThat(rig.status("p").freshness().missed()).isNull();
  }

  private static boolean isOut(Ledger ledger, int epoch) {
    return ledger.epochs().size() >= epoch && ledger.epochs().get(epoch - 1).unpublished.isEmpty();
  }

  @Test
  void epochsDoNotQueueBehindThePublisherAndStatusSaysWhatIsSlow() {
    Ledger ledger = start(50);
    long changes = ledger.history().change();
    int epochs = ledger.epochs().size();
    for (int i = 0; i < 500; i++) {
      rig.time.run(10);
      assertThat(isOut(ledger, ledger.epochs().size() - 2)).isTrue();
    }
    assertThat(ledger.history().change() - changes).isEqualTo(ledger.epochs().size() - epochs);
    assertThat(rig.status("p").freshness().missed()).contains("ms more to publish");
  }

  @Test
  void withNoInputItSeldomCommitsAndTheNextInputIsStillFresh() {
    Ledger ledger = start(1_000);
    rig.world.inputPaused = true;
    rig.time.run(1_200_000);
    int epochs = ledger.epochs().size();
    rig.time.run(1_000_000);
    assertThat(ledger.epochs().size() - epochs).isBetween(1, 2);
    assertThat(rig.status("p").freshness().ageMillis()).isZero();

    rig.world.inputPaused = false;
    int next = ledger.epochs().size() + 1;
    assertThat(rig.timeUntil(() -> isOut(ledger, next))).isLessThan(1_000);
  }

  @Test
  void anAttemptThatTakesOverBeginsWithShortEpochs() {
    Ledger ledger = start(10_000);
    rig.world.kill(rig.except(rig.leader("p")).getFirst(), false);
    rig.timeToResume(ledger);
    int epochs = ledger.epochs().size();
    rig.time.run(8_000);
    assertThat(ledger.epochs().size() - epochs).isBetween(7, 8);
  }

  @Test
  @Tag("slow")
  void thousandsOfEpochsAreKeptThroughAFailoverAndThenFreed() {
    rig.status(
        World.submission(
            "p", 1, 520_000, 150, World.OPERATORS, new Retention(400_000, Retention.NO_BUDGET)));
    Ledger ledger = rig.world.ledger("p");
    rig.time.run(480_000);
    assertThat(ledger.history().epochTable().digests()).anyMatch(EpochDigest::allCaptured);
    rig.world.fetch("p");
    rig.world.kill(rig.leader("p"), false);
    rig.status(new Request.Await("p"));
    ledger.closed();
    rig.time.run(1_200_000);
    assertThat(rig.world.shared.list(Layout.data("p"), "")).isEmpty();
  }

  @Test
  void aLongEpochIsListedByTheChangeThatCommitsIt() {
    rig.world.captureDelayMillis = 40;
    Ledger ledger = start(10_000);
    assertThat(ledger.history().epochs())
        .isNotEmpty()
        .allMatch(it -> it.listChange() == it.commitChange());
  }

  @Test
  void theAgeGrowsWhileAnOutputIsAway() {
    start(1_000);
    rig.world.output.down = true;
    rig.time.run(60_000);
    assertThat(rig.status("p").freshness().ageMillis()).isBetween(60_000L, 61_500L);
    assertThat(rig.status("p").freshness().missed()).contains("has yet to be published");
  }

  @Test
  void theOutputAgesWhileAnInputIsStuckAtARecord() {
    rig.world.crashChance = 1;
    rig.world.crashWithinMillis = 10;
    rig.world.crashesAtABadLine = true;
    rig.world.inputPaused = true;
    start(1_000);
    rig.time.run(600_000);
    assertThat(rig.status("p").freshness().ageMillis()).isBetween(600_000L, 610_000L);

    rig.world.kill(rig.leader("p"), false);
    rig.time.run(30_000);
    assertThat(rig.status("p").freshness().ageMillis()).isBetween(630_000L, 640_000L);
  }

  @Test
  void theAgeOfOutputCountsNoTimeTwice() {
    rig.world.loads.put("p", 0.5);
    rig.world.live = true;
    rig.world.watermark = rig::wall;
    start(60_000);
    long since = rig.wall();
    rig.world.behind = true;
    rig.world.watermark = () -> since;
    rig.time.run(30_000);
    for (int look = 0; look < 20; look++) {
      rig.time.run(10_000);
      assertThat(rig.status("p").freshness().ageMillis())
          .isBetween(rig.wall() - since - 2_000, rig.wall() - since + (look < 6 ? 60_000 : 2_000));
    }
  }
}
