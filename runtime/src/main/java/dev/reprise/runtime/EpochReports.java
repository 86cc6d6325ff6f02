package dev.reprise.runtime;

import dev.reprise.capture.recorder.Recording;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Uploads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Gathers what a node's tasks finish, so that the leader hears once from each node. */
final class EpochReports {
  private final RunningTasks owner;
  private final List<Plan.Task> tasks;
  private final Map<Long, Open> open = new HashMap<>();
  private final Map<Long, Integer> passing = new ConcurrentHashMap<>();
  private final Unlanded unlanded;
  private int drained;
  private long lastActiveEpoch;

  private record Open(Recording recording, boolean recorded, List<TaskSnapshot> snapshots) {}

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

  EpochReports(RunningTasks owner, List<Plan.Task> tasks, Consumer<Report> reports) {
    this.owner = owner;
    this.tasks = tasks;
    Uploads uploads = owner.worker.uploads.open(owner.pipeline());
    unlanded = new Unlanded(uploads, reports, new ConcurrentHashMap<>());
  }

  AttemptLogs logs() {
    return unlanded;
  }

  /** Each task calls this as it enters an epoch, with the same operators. */
  synchronized Recording begin(long epoch, Set<String> captured) {
    return open.computeIfAbsent(epoch, _ -> open(epoch, captured)).recording;
  }

  private Open open(long epoch, Set<String> captured) {
    long logs = tasks.stream().filter(task -> captured.contains(task.operator().name())).count();
    String names = owner.objectName(epoch, Layout.Kind.LOG) + "-";
    var recording =
        new Recording(owner.worker.recorder, (int) logs, unlanded.uploads, names, owner);
    if (logs > 0) {
      unlanded.add(epoch, recording, captured);
    }
    return new Open(recording, logs > 0, new ArrayList<>());
  }

  /** Says that a task has something for the epoch to commit. */
  synchronized void active(long epoch) {
    if (epoch > lastActiveEpoch
        && owner.assignment.submission().epochMillis() == Submission.BY_WORK) {
      lastActiveEpoch = epoch;
      owner.report(new Report.Active(epoch));
    }
  }

  /** Says that a task has passed the epoch's barrier, and has nothing more for its packs. */
  void passed(long epoch) {
    if (passing.merge(epoch, 1, Integer::sum) == tasks.size()) {
      passing.remove(epoch);
      owner.runPacks.passed(epoch);
      owner.staging.passed(epoch);
    }
  }

  /** Takes a snapshot whose runs and staged output are durable. */
  synchronized void durable(long epoch, TaskSnapshot snapshot) {
    Open ending = Objects.requireNonNull(open.get(epoch));
    ending.snapshots.add(snapshot);
    if (ending.snapshots.size() == tasks.size()) {
      open.remove(epoch);
      ending.snapshots.sort(Comparator.comparingInt(TaskSnapshot::index));
      owner.report(new Report.Checkpointed(epoch, List.copyOf(ending.snapshots)));
      if (!ending.recorded) {
        owner.report(new Report.Recorded(epoch, List.of(), List.of(), Map.of()));
      }
    }
  }

  /** Each task calls this once. */
  synchronized void drained() {
    if (++drained == tasks.size()) {
      owner.report(new Report.Drained());
    }
  }

  /** Frees the logs of the epochs that were not checkpointed, and so can never commit. */
  synchronized void discard() {
    open.values().forEach(epoch -> epoch.recording.withdraw());
  }
}
