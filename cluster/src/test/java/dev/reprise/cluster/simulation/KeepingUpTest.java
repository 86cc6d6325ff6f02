package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.KnownBug;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.PipelineStatus.Behind;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Setbacks;
import dev.reprise.store.manifest.Setbacks.Lag;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What status says of a pipeline's backlog and restarts. */
@Tag("slow")
class KeepingUpTest {
  private static final long USUAL_LAG_MILLIS = 30_000;

  private final Rig rig = new Rig(1, 3);
  private final World world = rig.world;
  private long behindMillis;

  @BeforeEach
  void start() {
    world.loads.put("p", 0.5);
    world.live = true;
    world.watermark = () -> rig.wall() - USUAL_LAG_MILLIS - behindMillis;
    rig.start("p", 3);
  }

  /** Runs for so many seconds, in each of which the backlog grows by so much. */
  private void run(int seconds, long growthMillis) {
    for (int second = 0; second < seconds; second++) {
      behindMillis += growthMillis;
      rig.time.run(1_000);
    }
  }

  @Test
  void aQuietInputAndABurstAreNotBehind() {
    run(600, 1_000);
    world.behind = true;
    run(5, 0);
    world.behind = false;
    run(20, 0);
    assertThat(rig.status("p").behind()).isNull();
    assertThat(rig.status("p").setbacks())
        .usingRecursiveComparison()
        .ignoringFields("startedMillis", "lag")
        .isEqualTo(Setbacks.NONE);
    assertThat(rig.status("p").setbacks().lag())
        .extracting(Lag::keptUpMillis, Lag::waitedMillis, Lag::worstMillis)
        .containsOnly(0L);
  }

  @Test
  void boundedInputIsNotBehind() {
    world.live = false;
    world.behind = true;
    run(60, 0);
    assertThat(rig.status("p").behind()).isNull();
  }

  @Test
  void aBacklogHasAStartASizeAndAnEnd() {
    long since = rig.wall();
    world.behind = true;
    run(1_200, 500);
    Behind growing = rig.status("p").behind();
    assertThat(growing.sinceMillis()).isBetween(since, since + 1_000);
    assertThat(growing.byMillis()).isBetween(598_000L, 602_000L);
    assertThat(growing.catchUpMillis()).isNull();

    run(30, -4_000);
    assertThat(rig.status("p").behind().byMillis()).isBetween(478_000L, 486_000L);
    assertThat(rig.status("p").behind().catchUpMillis()).isBetween(110_000L, 130_000L);

    run(120, -4_000);
    world.behind = false;
    long until = rig.wall();
    run(5, 0);
    assertThat(rig.status("p").behind()).isNull();
    Setbacks.Spell spell = rig.status("p").setbacks().spells().getFirst();
    assertThat(spell.fromMillis()).isEqualTo(growing.sinceMillis());
    assertThat(spell.toMillis()).isBetween(until, until + 1_000);
    assertThat(spell.worstMillis()).isBetween(598_000L, 602_000L);
  }

  @Test
  void aSpellOutlastsItsLeaderAndEachRestartHasItsReason() {
    world.behind = true;
    run(20, 500);
    long since = rig.status("p").behind().sinceMillis();
    SimulatedNode worker = rig.except(rig.leader("p")).getFirst();
    world.kill(worker, false);
    run(10, 500);
    world.restart();
    run(2, 500);
    SimulatedNode leader = rig.leader("p");
    world.kill(leader, false);
    run(8, 500);

    assertThat(rig.status("p").behind().sinceMillis()).isEqualTo(since);
    assertThat(rig.status("p").setbacks().restarts())
        .extracting(Setbacks.Restart::reason)
        .anyMatch(reason -> reason.contains(worker.member.address()))
        .contains("its leader changed, after the loss of " + leader.member);

    rig.status(new Request.Cancel("p"));
    rig.status(new Request.Purge("p", 0, rig.wall()));
    assertThat(rig.status("p").behind()).isNull();
    assertThat(rig.status("p").setbacks().restarts()).isEmpty();
  }

  @Test
  void theAmountAndItsWorstOutlastALeader() {
    run(20, 0);
    world.behind = true;
    run(200, 500);
    world.kill(rig.leader("p"), false);
    rig.timeUntil(() -> rig.status("p").behind() != null);
    assertThat(rig.status("p").behind().byMillis()).isBetween(80_000L, 110_000L);
    assertThat(rig.status("p").freshness().ageMillis()).isGreaterThan(80_000);

    run(20, -2_000);
    assertThat(rig.status("p").behind().byMillis()).isBetween(58_000L, 64_000L);
    run(30, -2_000);
    world.behind = false;
    run(5, 0);
    assertThat(rig.status("p").setbacks().spells().getFirst().worstMillis())
        .isBetween(80_000L, 110_000L);
  }

  @Test
  void aBacklogThatBeginsWithTheLossOfItsLeaderHasAnAmount() {
    run(20, 0);
    world.kill(rig.leader("p"), false);
    world.behind = true;
    run(40, 500);
    assertThat(rig.status("p").behind().byMillis()).isBetween(18_000L, 22_000L);
  }

  @Test
  void aSpellOutlastsAStop() {
    world.behind = true;
    run(20, 500);
    long since = rig.status("p").behind().sinceMillis();
    assertThat(rig.status(new Request.Switch("p", true, 0)).behind()).isNull();
    run(30, 1_000);
    rig.status(new Request.Switch("p", false, 1));
    run(3, 0);
    assertThat(rig.status("p").behind().sinceMillis()).isEqualTo(since);
  }

  @Test
  void aWatermarkThatStandsDoesNotShowWhetherTheBacklogShrinks() {
    world.behind = true;
    run(20, 500);
    assertThat(rig.status("p").behind().watermarkStands()).isFalse();
    long held = world.watermark.getAsLong();
    world.watermark = () -> held;
    run(35, 0);
    assertThat(rig.status("p").behind().watermarkStands()).isTrue();
  }

  @Test
  void theChartsOutlastALeader() {
    run(60, 0);
    long lost = rig.wall();
    world.kill(rig.leader("p"), false);
    run(20, 0);
    var first = ((Reply.Trend) world.call(new Request.Trend("p"))).points().getFirst();
    KnownBug.breaks(() -> assertThat(first.atMillis()).isLessThan(lost));
  }

  @Test
  void aRestartAfterAStopSaysSoUnderAnotherLeader() {
    rig.status(new Request.Switch("p", true, 0));
    world.kill(rig.leader("p"), false);
    run(10, 0);
    rig.status(new Request.Switch("p", false, 1));
    run(3, 0);
    assertThat(rig.status("p").setbacks().restarts().getLast().reason())
        .isEqualTo("it was stopped");
  }

  @Test
  void aLostNodeIsOnlyThePastOnceTheTasksRunAgain() {
    SimulatedNode worker = rig.except(rig.leader("p")).getFirst();
    long attempt = rig.status("p").attempt();
    world.kill(worker, false);
    rig.timeUntil(() -> {
      PipelineStatus now = rig.status("p");
      return now.attempt() > attempt && now.state() == PipelineStatus.State.RUNNING;
    });
    assertThat(rig.status("p").problem())
        .startsWith("it runs again, and has yet to commit")
        .contains(worker.member.address());
  }

  @Test
  void recordsThatQueueAtAnOperatorAreABacklog() {
    world.operatorBusy = 0.9;
    run(30, 0);
    assertThat(rig.status("p").behind()).isNull();
    world.operatorBusy = 1;
    run(15, 0);
    assertThat(rig.status("p").behind()).isNotNull();
  }

  @Test
  void theCalmJustAfterARestartDoesNotEndASpell() {
    world.behind = true;
    run(20, 500);
    long attempt = rig.status("p").attempt();
    world.kill(rig.except(rig.leader("p")).getFirst(), false);
    rig.timeUntil(() -> world.ledger("p").history().attempt() > attempt);
    world.behind = false;
    run(5, 500);
    world.behind = true;
    run(2, 500);

    assertThat(rig.status("p").behind()).isNotNull();
  }

  @Test
  void aQuietSpellBeforeABacklogIsNoPartOfIt() {
    run(600, 1_000);
    world.behind = true;
    run(20, 0);
    assertThat(rig.status("p").behind().byMillis()).isLessThan(22_000);
  }

  @Test
  void norIsItIfTheBacklogBeginsUnderANewLeader() {
    run(600, 1_000);
    world.kill(rig.leader("p"), false);
    world.behind = true;
    run(20, 0);
    assertThat(rig.status("p").behind().byMillis()).isBetween(18_000L, 24_000L);
  }

  @Test
  void aLeaderThatNeverSawItKeepUpGivesNoAmount() {
    world.behind = true;
    world.kill(rig.leader("p"), false);
    run(30, 0);
    assertThat(rig.status("p").behind().byMillis()).isNull();
  }

  @Test
  void aMomentsCalmAtAnOperatorWithALongQueueIsNotItsUsualLag() {
    world.operatorBusy = 1;
    world.queuedMillis = 480_000;
    run(510, 0); // No record can have waited since before the pipeline last kept up.
    world.kill(rig.leader("p"), false);
    run(20, 0);
    world.operatorBusy = 0.9;
    run(2, 0);
    world.operatorBusy = 1;
    world.queuedMillis += 30_000;
    run(5, 0);

    assertThat(rig.status("p").behind().byMillis()).isBetween(508_000L, 512_000L);
  }

  @Test
  void aLagThatWasLearntOnAQuietInputDoesNotHideTheAmount() {
    run(600, 1_000);
    world.kill(rig.leader("p"), false);
    run(30, 1_000);
    world.behind = true;
    behindMillis = 14_000;
    run(14, 0);

    assertThat(rig.status("p").behind().byMillis()).isBetween(13_000L, 15_000L);
  }
}
