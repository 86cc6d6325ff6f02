package dev.reprise.runtime;

import static java.util.stream.Collectors.toSet;

import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.runtime.exchange.SourceNote.Kind;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Lets a source's task that moves read on before its barrier's epoch has committed, as it would if
 * it stayed. It needs two things that the commit would have given it:
 *
 * <ul>
 *   <li>Word that each node of its consumers has had its barrier. Its next records take other
 *       connections, and must not overtake that.
 *   <li>The snapshots of all its input's tasks. No consumer takes the next epoch's records before
 *       those have passed the barrier, so waiting for them costs little.
 * </ul>
 *
 * All that it reads belongs to the next epoch, which can't commit unless this one does. If a note
 * comes late or never, the task opens from the commit.
 */
final class SourceMoves {
  /** What has been heard of one barrier, which this node may itself have yet to hear. */
  private static final class Notes {
    final long epoch;
    final Map<Integer, Integer> heard = new HashMap<>();
    final Map<Integer, TaskSnapshot> snapshots = new TreeMap<>();
    final Set<Integer> away = new HashSet<>();
    final Set<Integer> back = new HashSet<>();
    final Map<Plan.Task, Awaited> awaited = new HashMap<>();

    Notes(long epoch) {
      this.epoch = epoch;
    }
  }

  private record Awaited(int nodes, CompletableFuture<List<TaskSnapshot>> snapshots) {}

  private final RunningTasks owner;
  private final TaskMoves moves;
  private final Plan plan;
  final boolean allowed;

  private Notes notes = new Notes(0);

  /** The epoch in which no source may read for now, or 0. */
  private volatile long pausedEpoch;

  SourceMoves(RunningTasks owner, TaskMoves moves) {
    this.owner = owner;
    this.moves = moves;
    this.plan = owner.assignment.plan();
    this.allowed = Gate.EARLY_SOURCES.isOpenAt(owner.assignment.level());
  }

  /** For a task that comes here at a barrier: its input's snapshots, once it may open from them. */
  synchronized CompletableFuture<List<TaskSnapshot>> arrival(Plan.Task task, long epoch) {
    var arrival = new Awaited(consumersSeats(task, epoch).size(), new CompletableFuture<>());
    notesOf(epoch).awaited.put(task, arrival);
    openThoseThatMay();
    return arrival.snapshots;
  }

  /** Says that a task has sent the barrier at which it leaves this node. */
  void left(Plan.Task task, long epoch) {
    tell(consumersSeats(task, epoch), new SourceNote(Kind.LEFT, epoch, task.id()));
  }

  /** Shares a task's snapshot, all of whose objects are durable, with its fellows that move. */
  void passed(Plan.Task task, Barrier barrier, TaskSnapshot snapshot) {
    long epoch = barrier.epoch();
    Set<Integer> gaining =
        seatsAfter(
            epoch,
            fellows(task).stream()
                .filter(it -> moves.seatOf(it.id(), epoch) != moves.seatOf(it.id(), epoch + 1)));
    tell(gaining, new SourceNote(Kind.PASSED, epoch, task.id(), snapshot));
  }

  /**
   * Keeps all sources from reading until a task that leaves is {@link #back}. A partition may come
   * to it meanwhile, whose first records they would make late.
   */
  void away(Plan.Task task, long epoch) {
    tell(seatsAfter(epoch, plan.tasks().stream()), new SourceNote(Kind.AWAY, epoch, task.id()));
  }

  void back(Plan.Task task, long epoch) {
    tell(seatsAfter(epoch, plan.tasks().stream()), new SourceNote(Kind.BACK, epoch, task.id()));
  }

  /** Whether a task is {@link #away} at the start of this epoch. */
  boolean pause(long epoch) {
    return pausedEpoch == epoch;
  }

  void take(SourceNote note) {
    if (note.kind() == Kind.LEFT) {
      tell(
          Set.of(moves.seatOf(note.task(), note.epoch() + 1)),
          new SourceNote(Kind.HEARD, note.epoch(), note.task()));
    } else {
      keep(note);
    }
    if (note.kind() == Kind.BACK) {
      owner.runners().forEach(TaskRunner::wake);
    }
  }

  private synchronized void keep(SourceNote note) {
    Notes its = notesOf(note.epoch());
    switch (note.kind()) {
      case HEARD -> its.heard.merge(note.task(), 1, Integer::sum);
      case PASSED -> its.snapshots.put(note.task(), Objects.requireNonNull(note.snapshot()));
      case AWAY -> its.away.add(note.task());
      case BACK -> its.back.add(note.task());
      case LEFT -> throw new IllegalArgumentException("that is only passed on");
    }
    pausedEpoch = notes.back.containsAll(notes.away) ? 0 : notes.epoch + 1;
    openThoseThatMay();
  }

  /** Those of a barrier before the last are not kept. */
  private Notes notesOf(long epoch) {
    notes = epoch > notes.epoch ? new Notes(epoch) : notes;
    return epoch == notes.epoch ? notes : new Notes(epoch);
  }

  private void openThoseThatMay() {
    notes.awaited.forEach((task, arrival) -> {
      if (notes.heard.getOrDefault(task.id(), 0) == arrival.nodes
          && fellows(task).stream().allMatch(it -> notes.snapshots.containsKey(it.id()))) {
        arrival.snapshots.complete(List.copyOf(notes.snapshots.values()));
      }
    });
  }

  private List<Plan.Task> fellows(Plan.Task task) {
    return plan.tasks(task.operator().name());
  }

  private Set<Integer> consumersSeats(Plan.Task task, long epoch) {
    return seatsAfter(
        epoch, plan.routes(task).stream().flatMap(it -> Stream.ofNullable(it.consumer())));
  }

  private Set<Integer> seatsAfter(long epoch, Stream<Plan.Task> tasks) {
    return tasks.map(it -> moves.seatOf(it.id(), epoch + 1)).collect(toSet());
  }

  private void tell(Set<Integer> seats, SourceNote note) {
    if (allowed) {
      seats.forEach(seat -> moves.in(seat).note(note));
    }
  }
}
