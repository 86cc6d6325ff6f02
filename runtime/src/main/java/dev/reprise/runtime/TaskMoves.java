package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.ByEpoch;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which tasks this node has in each epoch, and their comings and goings. The leader or any other
 * node may be the first to bring a barrier that moves tasks, so all that arrives passes here.
 *
 * <pre>
 * old node:  ends epoch E -&gt; its snapshot is durable -&gt; closes -&gt; sends its {@link Handover}
 * new node:  keeps what is sent for E+1 -&gt; has the handover, and every sender's barrier
 *            -&gt; reports E -&gt; E commits -&gt; opens
 * </pre>
 *
 * A commit so proves that the task has stopped on its old node, and that its new one has heard all
 * of E. Nothing that it does next can overtake anything, though it takes other connections. A
 * source's task need not wait for that, as {@link SourceMoves} says.
 */
final class TaskMoves implements Peer {
  /** The seat of each task, and the tasks in this node's. */
  private record Placing(List<Integer> seats, List<Plan.Task> here) {}

  final SourceMoves sources;

  private final RunningTasks owner;
  private final Neighbours neighbours;
  private final ByEpoch<Placing> placing;

  /** The epoch of the last barrier that moved tasks. */
  private volatile long lastMove;

  // The rest is guarded by this.
  private long committedMove;

  /** By task, for those that came at the last move. */
  private final Map<Integer, CompletableFuture<Handover>> handovers = new HashMap<>();

  /** By epoch, the snapshots that tasks wait for. */
  private final Map<Long, CompletableFuture<List<TaskSnapshot>>> commits = new HashMap<>();

  TaskMoves(RunningTasks owner, Neighbours neighbours) {
    this.owner = owner;
    this.neighbours = neighbours;
    this.placing = new ByEpoch<>(placing(neighbours.places()));
    this.sources = new SourceMoves(owner, this);
  }

  private Placing placing(List<Integer> seats) {
    return new Placing(
        seats,
        owner.assignment.plan().tasks().stream()
            .filter(it -> seats.get(it.id()) == neighbours.seat())
            .toList());
  }

  /** In order of id. */
  List<Plan.Task> tasksIn(long epoch) {
    return placing.at(epoch).here;
  }

  boolean isHere(int task, long epoch) {
    return seatOf(task, epoch) == neighbours.seat();
  }

  int seatOf(int task, long epoch) {
    return placing.at(epoch).seats.get(task);
  }

  /** The node in a seat, which may be this one. */
  Peer in(int seat) {
    return seat == neighbours.seat() ? this : neighbours.in(seat);
  }

  /**
   * The node of a task that is elsewhere, as this one has to do with it around an epoch's start.
   */
  Peer nodeOf(int task, long epoch) {
    return tasksIn(epoch).isEmpty() && tasksIn(epoch - 1).isEmpty()
        ? Peer.NOWHERE
        : neighbours.in(placing.at(epoch).seats.get(task));
  }

  /** Whether no task of an operator that has one here stays where it is after this epoch. */
  boolean allMoveAfter(long epoch, Plan.Operator operator) {
    List<Integer> before = placing.at(epoch).seats;
    List<Integer> after = placing.at(epoch + 1).seats;
    return owner.assignment.plan().tasks(operator.name()).stream()
        .noneMatch(it -> before.get(it.id()).equals(after.get(it.id())));
  }

  /** Takes note of a barrier, before anything else is done with it. */
  void learn(Barrier barrier) {
    if (barrier.moves() && barrier.epoch() > lastMove) {
      synchronized (this) {
        if (barrier.epoch() > lastMove) {
          move(barrier.epoch(), placing(barrier.places()));
          lastMove = barrier.epoch();
        }
      }
    }
  }

  private void move(long epoch, Placing next) {
    long first = epoch + 1;
    placing.change(first, next);
    List<Plan.Task> coming = next.here.stream().filter(it -> !isHere(it.id(), epoch)).toList();
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    awaited.add(
        owner.shuffles.place(
            owner.barriersBefore(first), it -> isHere(it, first), it -> nodeOf(it, first)));
    handovers.clear();
    for (Plan.Task task : coming) {
      awaited.add(handovers.computeIfAbsent(task.id(), _ -> new CompletableFuture<>()));
    }
    owner.epochs.moving(epoch, coming, allOf(awaited));
    if (!coming.isEmpty()) {
      var commit = new CompletableFuture<List<TaskSnapshot>>();
      commits.put(epoch, commit);
      List<CompletableFuture<?>> opened = new ArrayList<>(List.of(commit));
      for (Plan.Task task : coming) {
        opened.add(owner.add(task, first, outsetOf(task, epoch, commit)));
      }
      var _ = allOf(opened).thenRun(() -> owner.report(new Report.TookOver(epoch)));
    }
  }

  private static CompletableFuture<Void> allOf(List<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  synchronized CompletableFuture<Handover> handoverOf(int task) {
    return Objects.requireNonNull(handovers.get(task), "that task is not moving to this node");
  }

  private CompletableFuture<Outset> outsetOf(
      Plan.Task task, long epoch, CompletableFuture<List<TaskSnapshot>> commit) {
    CompletableFuture<Handover> handover = handoverOf(task.id());
    CompletableFuture<Outset> outset =
        commit.thenCombine(handover, (at, it) -> outset(at, false, it));
    if (task.operator().kind() == Plan.Kind.SOURCE) {
      var _ =
          sources
              .arrival(task, epoch)
              .thenAcceptBoth(
                  handover,
                  (at, it) -> {
                    if (Objects.requireNonNull(it.source()).inputs() != null) {
                      outset.complete(outset(at, true, it));
                    }
                  });
    }
    return outset;
  }

  private Outset outset(List<TaskSnapshot> snapshots, boolean early, Handover handover) {
    return new Outset(
        snapshots, early, owner.assignment.plan(), handover.barrier().captureNext(), handover);
  }

  /** Whether tasks whose first epoch here is this one still count as their last node's. */
  synchronized boolean isUncommitted(long firstEpoch) {
    return commits.containsKey(firstEpoch - 1);
  }

  /** Whether a task that is moving here has left its last node. */
  synchronized boolean hasHandover(int task) {
    CompletableFuture<Handover> handover = handovers.get(task);
    return handover != null && handover.isDone();
  }

  /** Tells the nodes that have tasks, or are getting some, how far the clock is behind. */
  synchronized void tellStopped(long millis) {
    Set<Integer> seats = new HashSet<>();
    for (long epoch = committedMove < lastMove ? lastMove : lastMove + 1;
        epoch <= lastMove + 1;
        epoch++) {
      if (!tasksIn(epoch).isEmpty()) {
        seats.addAll(placing.at(epoch).seats);
        seats.addAll(placing.newest().seats);
      }
    }
    seats.forEach(seat -> in(seat).stopped(neighbours.seat(), millis));
  }

  /** The other nodes that have tasks or are getting some, and those that owe this one a task. */
  synchronized Set<Integer> seatsDependedOn() {
    Set<Integer> seats = new HashSet<>(placing.newest().seats);
    handovers.forEach((task, handover) -> {
      if (!handover.isDone()) {
        seats.add(seatOf(task, lastMove));
      }
    });
    seats.remove(neighbours.seat());
    return seats;
  }

  /** Sends a task on its way, once it has closed here. */
  void send(Plan.Task task, Handover handover) {
    nodeOf(task.id(), handover.barrier().epoch() + 1).handOver(task.id(), handover);
  }

  /** As {@link Deployment#takeOver}. */
  synchronized void takeOver(long epoch, List<TaskSnapshot> snapshots) {
    CompletableFuture<List<TaskSnapshot>> commit = commits.remove(epoch);
    if (commit != null) {
      commit.complete(snapshots);
    }
  }

  /** Once a move has committed, nodes that it left with no task may go. */
  synchronized void committedBefore(long epoch) {
    if (epoch > lastMove && committedMove < lastMove) {
      committedMove = lastMove;
      Placing now = placing.newest();
      neighbours.keepOnly(now.here.isEmpty() ? Set.of() : new HashSet<>(now.seats));
    }
  }

  @Override
  public void deliver(int task, int channel, Batch batch) {
    owner.shuffles.deliver(task, channel, batch);
  }

  @Override
  public void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier) {
    if (barrier != null) {
      learn(barrier);
    }
    owner.shuffles.announce(shuffle, producer, watermark, barrier);
  }

  @Override
  public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {
    owner.shuffles.grant(shuffle, consumer, bytes, consumerWatermark);
  }

  @Override
  public void handOver(int task, Handover handover) {
    learn(handover.barrier());
    // Its old node has counted its absence up to here, and has just said so.
    owner.runners().stream()
        .filter(it -> it.self.id() == task && !it.opened.isDone())
        .forEach(it -> it.lookForStandstill(System.nanoTime()));
    handoverOf(task).complete(handover);
  }

  @Override
  public void note(SourceNote note) {
    sources.take(note);
  }

  @Override
  public void stopped(int seat, long millis) {
    owner.standstills.hear(seat, millis);
  }
}
