package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each output has its own position. */
class SeparateOutputsTest {
  private final Rig rig = new Rig(1, 2);

  private Ledger start(String side, long epochMillis) {
    rig.status(
        World.withSideOutput(
            World.submission("p", 2, Rig.ENDLESS, epochMillis, List.of(), Retention.DEFAULT),
            side));
    rig.time.run(3 * epochMillis);
    return rig.world.ledger("p");
  }

  /** Runs for so many seconds, in each of which the first output must be at most that old. */
  private void staysFresh(Ledger ledger, int seconds, long millis) {
    for (int i = 0; i < seconds; i++) {
      rig.time.run(1_000);
      var last = ledger.history().epoch(ledger.history().published("out")).orElseThrow();
      assertThat(rig.wall() - last.commitMillis()).isLessThan(millis);
    }
  }

  @Test
  void oneThatIsAwayKeepsNoOldState() {
    Ledger ledger = start(rig.world.side.url, 1_000);
    rig.world.side.down = true;
    rig.time.run(300_000);
    assertThat(rig.world.shared.list("pipelines/p/data/", ""))
        .filteredOn(it -> it.name().contains("STATE"))
        .hasSizeLessThan(50);

    rig.world.side.down = false;
    rig.time.run(120_000);
    rig.status(new Request.Cancel("p"));
    ledger.closed();
  }

  @Test
  void aStoreThatItFilledEmptiesOnceItIsBack() throws Exception {
    Ledger ledger = start(rig.world.side.url, 1_000);
    rig.world.side.down = true;
    rig.time.run(60_000);
    rig.world.everFull = true;
    rig.world.shared.delete(Layout.reserve("p"));
    for (long end = rig.time.now() + 60_000; rig.time.now() < end; rig.time.run(5)) {
      rig.world.shared.capacityBytes = rig.world.shared.usedBytes();
    }
    long last = ledger.history().lastEpoch();

    rig.world.side.down = false;
    assertThat(rig.timeUntil(() -> ledger.history().published() > last + 10)).isLessThan(120_000);
  }

  @Test
  void oneThatIsAwayHoldsNoOtherBackEvenAsItCatchesUp() {
    Ledger ledger = start(rig.world.side.url, 1_000);
    rig.world.side.down = true;
    staysFresh(ledger, 100, 2_500);
    rig.world.kill(rig.leader("p"), false);
    rig.timeToResume(ledger);
    rig.time.run(1_000);
    staysFresh(ledger, 100, 2_500);
    assertThat(rig.status("p").freshness().lagging()).containsOnlyKeys("side");

    rig.world.side.down = false;
    staysFresh(ledger, 60, 2_500);
    assertThat(rig.status("p").freshness().lagging()).isEmpty();
    rig.status(new Request.Cancel("p"));
    ledger.closed();
  }

  @Test
  void norDoesOneThatCatchesUpWhileTheLeaderIsDrained() {
    Ledger ledger = start(rig.world.side.url, 1_000);
    rig.world.side.down = true;
    rig.time.run(200_000);
    rig.world.side.stallMillis = (_, _) -> 30;
    rig.world.side.down = false;
    rig.timeUntil(() -> ledger.history().published("side") > 10);
    SimulatedNode old = rig.leader("p");

    rig.world.ask(new Request.Drain(old.member.address(), false), _ -> {});

    staysFresh(ledger, 20, 4_000);
    assertThat(rig.status("p").freshness().lagging()).containsOnlyKeys("side");
    assertThat(rig.leader("p")).isNotEqualTo(old);
    assertThat(ledger.history().attempt()).isOne();
    rig.timeUntil(() -> ledger.history().published() > ledger.history().lastEpoch() - 3);
    rig.status(new Request.Cancel("p"));
    ledger.closed();
  }

  @Test
  @Tag("slow")
  void afterHalfAnHourThePipelineWaitsForIt() {
    Ledger ledger = start(rig.world.side.url, 10_000);
    rig.world.side.down = true;
    staysFresh(ledger, 1_790, 12_000);
    rig.time.run(300_000);
    assertThat(ledger.history().lastEpoch() - ledger.history().published()).isBetween(180L, 183L);

    rig.world.side.down = false;
    rig.timeToResume(ledger);
    rig.status(new Request.Cancel("p"));
    ledger.closed();
  }

  @Test
  void aTableCommitsAtItsOwnPaceAndAtOnceAtTheEnd() {
    Ledger ledger = start(ModelTable.URL, 500);
    staysFresh(ledger, 100, 1_500);
    assertThat(rig.world.tableCommits).isBetween(9, 11);
    int commits = rig.world.tableCommits;
    rig.timeUntil(() -> rig.world.tableCommits > commits);

    long asked = rig.time.now();
    rig.status(new Request.Cancel("p"));
    assertThat(rig.time.now() - asked).isLessThan(ModelTable.INTERVAL.toMillis() / 2);
    ledger.closed();
  }

  @Test
  void aTableThatHangsMakesTheOutputOldButOneThatIsSlowDoesNot() {
    start(ModelTable.URL, 1_000);
    rig.timeUntil(() -> rig.world.tableCommits > 1);
    rig.world.side.hangs = true;
    rig.time.run(60_000);
    assertThat(rig.status("p").freshness().ageMillis()).isLessThan(5_000);

    rig.time.run(90_000);
    assertThat(rig.status("p").freshness().lagging()).containsOnlyKeys("side");
    assertThat(rig.status("p").freshness().ageMillis()).isBetween(145_000L, 165_000L);

    rig.world.side.hangs = false;
    rig.time.run(20_000);
    assertThat(rig.status("p").freshness().ageMillis()).isLessThan(5_000);
  }
}
