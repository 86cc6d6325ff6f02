package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** A healthy simulated cluster, for tests that each stage one situation. */
final class Rig {
  static final long EPOCH_MILLIS = 2_000;
  static final long ENDLESS = Long.MAX_VALUE / 4;

  final World world;
  final Timeline time;

  Rig(long seed, int nodes) {
    this(new World(seed, nodes, 0));
  }

  Rig(World world) {
    this.world = world;
    time = world.time;
    time.run(2_000);
  }

  /** Starts an endless pipeline and lets it commit. */
  Ledger start(String name, int parallelism, Retention retention) {
    status(World.submission(name, parallelism, ENDLESS, EPOCH_MILLIS, World.OPERATORS, retention));
    time.run(2 * EPOCH_MILLIS + time.between(0, EPOCH_MILLIS));
    return world.ledger(name);
  }

  Ledger start(String name, int parallelism) {
    return start(name, parallelism, Retention.DEFAULT);
  }

  PipelineStatus status(Request request) {
    Reply reply = world.call(request);
    assertThat(reply).isInstanceOf(Reply.Done.class);
    return ((Reply.Done) reply).status();
  }

  PipelineStatus status(String name) {
    return status(new Request.Status(name));
  }

  SimulatedNode leader(String name) {
    return world.node(status(name).leader());
  }

  SimulatedNode controller() {
    return world.node(world.term().controller().address());
  }

  List<SimulatedNode> except(SimulatedNode node) {
    return world.nodes.stream().filter(other -> !other.equals(node)).toList();
  }

  /** Cuts some nodes off from all the others and from the store, in silence. */
  void isolate(List<SimulatedNode> few) {
    for (SimulatedNode node : few) {
      node.store.cutOff = true;
      for (SimulatedNode other : world.nodes) {
        if (!few.contains(other)) {
          world.network.cut(node.member, other.member);
          world.network.cut(other.member, node.member);
        }
      }
    }
  }

  /** Runs until some node is about to fence other writers, and pauses it there. */
  Host pauseBeforeAFence() {
    var paused = new AtomicReference<Host>();
    world.aboutToFence =
        host -> {
          if (paused.compareAndSet(null, host)) {
            host.pause();
          }
        };
    timeUntil(() -> paused.get() != null);
    return paused.get();
  }

  long wall() {
    return Timeline.START_MILLIS + time.now();
  }

  /** The simulated milliseconds until {@code done}. */
  long timeUntil(BooleanSupplier done) {
    long start = time.now();
    assertThat(time.runUntil(done, 300_000)).as(time::story).isTrue();
    return time.now() - start;
  }

  /** The time until tasks start in a new seating, with or without a restart, that commits. */
  long timeToReseat(Ledger ledger) {
    long start = time.now();
    long before = ledger.seatings();
    timeUntil(() -> ledger.seatings() > before);
    long epoch = ledger.history().lastEpoch();
    timeUntil(() -> ledger.history().lastEpoch() > epoch);
    return ledger.startedAt - start;
  }

  /** The time until tasks start in an attempt that goes on to commit. */
  long timeToResume(Ledger ledger) {
    long start = time.now();
    History before = ledger.history();
    timeUntil(() ->
        ledger.history().lastEpoch() > before.lastEpoch()
            && ledger.history().epochs().getLast().attempt() > before.attempt());
    return ledger.startedAt - start;
  }
}
