package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which node truly ran each of a pipeline's tasks in each epoch, against what its manifest says.
 */
final class Owners {
  private record Turn(long attempt, long epoch, int task) {}

  private record Seat(long attempt, int number) {}

  private final Map<Turn, Member> runners = new HashMap<>();
  private final Map<List<Long>, Barrier> barriers = new HashMap<>();
  private final Map<List<Long>, Set<Integer>> seats = new HashMap<>();
  private final Map<Seat, ModelTasks> seated = new HashMap<>();

  /** Notes that a node has run a task to the end of an epoch. */
  void ran(long attempt, long epoch, Plan.Task task, Member node) {
    check(
        runners.put(new Turn(attempt, epoch, task.id()), node) == null,
        "a task has one owner in each epoch",
        task + " in epoch " + epoch);
  }

  /** Notes that a node has been sent a barrier. */
  void injected(long attempt, Barrier barrier) {
    check(
        barriers.computeIfAbsent(List.of(attempt, barrier.epoch()), _ -> barrier).equals(barrier),
        "all nodes get the same barrier",
        barrier);
  }

  /** Notes the seats that a node knows to have had tasks up to a barrier. A guest knows none. */
  void passing(long attempt, Barrier barrier, List<Integer> before) {
    seatsAt(attempt, barrier).addAll(before);
  }

  /** The seats that have tasks on either side of a barrier, as far as that has been noted. */
  Set<Integer> seatsAt(long attempt, Barrier barrier) {
    return seats.computeIfAbsent(
        List.of(attempt, barrier.epoch()), _ -> new TreeSet<>(barrier.places()));
  }

  void deployed(long attempt, int seat, ModelTasks tasks) {
    check(seated.put(new Seat(attempt, seat), tasks) == null, "a seat is used once", seat);
  }

  ModelTasks tasksIn(long attempt, int seat) {
    return seated.get(new Seat(attempt, seat));
  }

  boolean hasDeployed(long attempt, int seat) {
    return seated.containsKey(new Seat(attempt, seat));
  }

  /** Checks a change against the history that it follows. */
  void changing(History before, Change change) {
    Seats seats = before.seats();
    boolean committed = false;
    for (Entry entry : change.entries()) {
      switch (entry) {
        case Entry.AttemptStarted _ -> {
          return; // Only an epoch that no task ran follows its attempt's start in one change.
        }
        case Entry.EpochCommitted commit -> {
          committed = true;
          checkOwners(before, commit);
        }
        case Entry.TasksMoved moved -> {
          check(committed, "tasks move only with a commit", moved);
          checkHeirs(before, moved.seats());
          seats = moved.seats();
        }
        case Entry.HeirsNamed named ->
            check(named.seats().hasOwnersOf(seats), "naming heirs moves no task", named);
        default -> {}
      }
    }
  }

  private void checkOwners(History before, Entry.EpochCommitted commit) {
    for (Plan.Task task : before.version(commit.attempt()).plan().tasks()) {
      Member runner = runners.get(new Turn(commit.attempt(), commit.epoch(), task.id()));
      check(
          runner != null && runner.address().equals(before.seats().owner(task)),
          "the manifest names each epoch's owners",
          task + " in epoch " + commit.epoch());
    }
  }

  private static void checkHeirs(History before, Seats after) {
    Seats was = before.seats();
    for (Plan.Task task : before.version(before.attempt()).plan().tasks()) {
      boolean stays = was.owner(task).equals(after.owner(task));
      check(
          Objects.equals(after.heir(task), stays ? was.heir(task) : was.owner(task)),
          "a move leaves a task to its last owner, and changes no other heir",
          task);
    }
  }
}
