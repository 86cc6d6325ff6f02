package dev.reprise.runtime;

import dev.reprise.capture.recorder.Recording;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Uploads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Gathers what a node's tasks finish, so that the leader hears once from each node. */
final class EpochReports {
  private final RunningTasks owner;
  private final Map<Long, Open> open = new HashMap<>();
  private final Map<Long, Integer> passing = new ConcurrentHashMap<>();
  private final Unlanded unlanded;
  private final Set<Integer> drained = new HashSet<>();
  private long lastActiveEpoch;
  private long lastCheckpoint;

  /** The epoch of the last barrier that moved tasks. */
  private long lastMove;

  private static final class Open {
    final List<TaskSnapshot> snapshots = new ArrayList<>();

    /** Null until a task enters the epoch. */
    @Nullable Recording recording;

    boolean recorded;

    /** Whether the tasks that come here at its barrier still lack something of the epoch. */
    boolean awaitsArrivals;
  }

  /** All that outlives the tasks, so it must not refer to them. */
  private record Unlanded(Uploads uploads, Consumer<Report> reports, Map<Long, Recording> epochs)
      implements AttemptLogs {
    void add(long epoch, Recording recording, Set<String> captured) {
      epochs.put(epoch, recording);
      var _ = recording.result().whenComplete((_, _) -> epochs.remove(epoch));
      var _ = recording.result().thenAccept(result -> report(epoch, result, captured));
    }

    private void report(long epoch, Recording.Result result, Set<String> captured) {
      Map<String, String> abandoned = new TreeMap<>();
      String lost = result.lost();
      if (lost != null) {
        captured.forEach(operator -> abandoned.put(operator, lost));
      }
      reports.accept(new Report.Recorded(epoch, result.logs(), result.objects(), abandoned));
    }

    @Override
    public void keepOnly(LongPredicate wanted) {
      epochs.forEach((epoch, recording) -> {
        if (!wanted.test(epoch)) {
          recording.withdraw();
        }
      });
    }
  }

  EpochReports(RunningTasks owner, Consumer<Report> reports) {
    this.owner = owner;
    Uploads uploads = owner.worker.uploads.open();
    unlanded = new Unlanded(uploads, reports, new ConcurrentHashMap<>());
  }

  AttemptLogs logs() {
    return unlanded;
  }

  /** Each task calls this as it enters an epoch, with the same operators. */
  synchronized Recording begin(long epoch, Set<String> captured) {
    Open entered = open(epoch);
    if (entered.recording == null) {
      long logs =
          owner.moves.tasksIn(epoch).stream()
              .filter(task -> captured.contains(task.operator().name()))
              .count();
      String names = owner.objectName(epoch, Layout.Kind.LOG) + "-";
      entered.recording =
          new Recording(owner.worker.recorder, (int) logs, unlanded.uploads, names, owner);
      entered.recorded = logs > 0;
      if (entered.recorded) {
        unlanded.add(epoch, entered.recording, captured);
      }
    }
    return entered.recording;
  }

  private Open open(long epoch) {
    return open.computeIfAbsent(epoch, _ -> new Open());
  }

  /** Says that tasks move at an epoch's barrier. It is not reported until {@code arrived}. */
  synchronized void moving(long epoch, List<Plan.Task> coming, CompletableFuture<?> arrived) {
    lastMove = epoch;
    coming.forEach(task -> drained.remove(task.id()));
    if (!coming.isEmpty()) {
      open(epoch).awaitsArrivals = true;
      var _ = arrived.thenRun(() -> arrived(epoch));
    }
  }

  private synchronized void arrived(long epoch) {
    open(epoch).awaitsArrivals = false;
    reportIfDone(epoch);
  }

  /** A node with no tasks answers a barrier too. */
  synchronized void injected(long epoch) {
    if (epoch > lastCheckpoint) {
      reportIfDone(epoch);
    }
  }

  /** Says that a task has something for the epoch to commit. */
  synchronized void active(long epoch) {
    if (epoch > lastActiveEpoch) {
      lastActiveEpoch = epoch;
      owner.uploads.active(epoch);
      owner.report(new Report.Active(epoch));
    }
  }

  /** Says that a task has passed the epoch's barrier, and has nothing more for its packs. */
  void passed(long epoch) {
    if (passing.merge(epoch, 1, Integer::sum) == owner.moves.tasksIn(epoch).size()) {
      passing.remove(epoch);
      owner.runPacks.passed(epoch);
      owner.staging.passed(epoch);
    }
  }

  /** Takes a snapshot whose runs and staged output are durable. */
  synchronized void durable(long epoch, TaskSnapshot snapshot) {
    open(epoch).snapshots.add(snapshot);
    reportIfDone(epoch);
  }

  private void reportIfDone(long epoch) {
    Open ending = open(epoch);
    if (ending.awaitsArrivals || ending.snapshots.size() < owner.moves.tasksIn(epoch).size()) {
      return;
    }
    open.remove(epoch);
    lastCheckpoint = epoch;
    ending.snapshots.sort(Comparator.comparingInt(TaskSnapshot::index));
    owner.report(new Report.Checkpointed(epoch, List.copyOf(ending.snapshots)));
    if (!ending.recorded) {
      owner.report(new Report.Recorded(epoch, List.of(), List.of(), Map.of()));
    }
    if (epoch == lastMove) {
      reportIfDrained();
    }
  }

  /** Each task calls this once. */
  synchronized void drained(Plan.Task task) {
    drained.add(task.id());
    if (lastCheckpoint >= lastMove) {
      reportIfDrained();
    }
  }

  private void reportIfDrained() {
    if (owner.moves.tasksIn(lastMove + 1).stream().allMatch(it -> drained.contains(it.id()))) {
      owner.report(new Report.Drained());
    }
  }

  /** Frees the logs of the epochs that were not checkpointed, and so can never commit. */
  synchronized void discard() {
    for (Open epoch : open.values()) {
      if (epoch.recording != null) {
        epoch.recording.withdraw();
      }
    }
  }
}
