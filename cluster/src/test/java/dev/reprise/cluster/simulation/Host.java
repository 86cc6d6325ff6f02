package dev.reprise.cluster.simulation;

import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import java.util.ArrayList;
import java.util.List;

/** A process, of a node or a client, which can be paused or killed. */
abstract class Host {
  final World world;
  final Timeline time;
  final Member member;
  final RemoteStore store;

  /** Whether the path of the output's directory leads to a bare mount point. */
  boolean mountDropped;

  /** The real time that its code has taken, on which nothing in a run depends. */
  long busyNanos;

  /** Those sent by it or to it. */
  long messages;

  private final List<Runnable> overdue = new ArrayList<>();
  private boolean paused;
  private boolean dead;

  Host(World world, Member member) {
    this.world = world;
    this.member = member;
    time = world.time;
    store = new RemoteStore(this, world.shared);
    world.network.attach(this);
  }

  abstract void receive(Member from, ControlMessage message);

  abstract void disconnected(Member peer);

  /** Runs {@code action} in this process, so late if it is paused and never if it dies. */
  void after(long millis, Runnable action) {
    time.after(millis, () -> run(action));
  }

  void run(Runnable action) {
    if (paused) {
      overdue.add(action);
    } else if (!dead) {
      long start = System.nanoTime();
      action.run();
      busyNanos += System.nanoTime() - start;
    }
  }

  boolean dead() {
    return dead;
  }

  void kill() {
    dead = true;
    paused = false;
    overdue.clear();
  }

  void pause() {
    paused = !dead;
  }

  void resume() {
    paused = false;
    List<Runnable> actions = List.copyOf(overdue);
    overdue.clear();
    actions.forEach(this::run);
  }

  @Override
  public String toString() {
    return member.id();
  }
}
