package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.sink.ForeignEpoch;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Layout;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** What the cluster says of a pipeline while its leader changes. */
class StatusInAChangeTest {
  /** Has a node's next call to a bucket take so long. */
  private static void stallOnce(Bucket bucket, Host node, long millis) {
    var hit = new AtomicBoolean();
    bucket.stallMillis = (host, _) -> host.equals(node) && !hit.getAndSet(true) ? millis : 0;
  }

  @Test
  void aLeaderThatFindsAnotherLeadersEpochInItsOutputAdvisesNoRestore() {
    var rig = new Rig(1, 3);
    World world = rig.world;
    world.call(new Request.Drain(rig.controller().member.address(), false));
    Ledger ledger = rig.start("p", 1);
    SimulatedNode old = rig.leader("p");
    world.output.down = true;
    rig.time.run(Rig.EPOCH_MILLIS);
    for (SimulatedNode other : rig.except(old)) {
      world.network.cut(old.member, other.member);
      world.network.cut(other.member, old.member);
    }
    // The next leader has read the manifest, but the last one commits on until it is fenced.
    var next = new AtomicReference<Host>();
    world.shared.stallMillis =
        (host, name) ->
            !host.equals(old)
                    && name.endsWith("/changes/" + Layout.number(ledger.history().change() + 1))
                    && next.compareAndSet(null, host)
                ? 200_000
                : 0;
    rig.timeUntil(() -> next.get() != null);
    stallOnce(world.output, next.get(), 8_000);
    world.output.down = false;
    long known = ledger.history().lastEpoch();
    rig.time.run(12_000);
    assertThat(ledger.history().published()).as(rig.time::story).isGreaterThan(known);

    PipelineStatus status = rig.status("p");

    assertThat(status.problem()).contains("another leader").matches(it -> !ForeignEpoch.isIn(it));
  }

  @Test
  void aNewControllerNamesAPipelineWhoseLeaderIsStillLoading() {
    var rig = new Rig(1, 5);
    World world = rig.world;
    SimulatedNode controller = rig.controller();
    world.call(new Request.Drain(controller.member.address(), false));
    rig.start("p", 1);
    SimulatedNode old = rig.leader("p");
    world.shared.stallMillis = (_, name) -> name.contains("/p/manifest/") ? 200_000 : 0;
    world.kill(old, false);
    rig.time.run(3_000);

    world.kill(controller, false);

    var overview = (Reply.Cluster) world.call(new Request.Overview());
    assertThat(overview.leaders()).isEmpty();
    assertThat(overview.pipelines()).containsExactly("p");
  }
}
