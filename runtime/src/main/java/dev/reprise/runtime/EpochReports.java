package dev.reprise.runtime;

import dev.reprise.capture.recorder.Recording;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Gathers what a node's tasks finish, so that the leader hears once from each node. */
final class EpochReports {
  private final RunningTasks owner;
  private final List<Plan.Task> tasks;
  private final Map<Long, Open> open = new HashMap<>();
  private final NavigableMap<Long, Recording> unsettled = new TreeMap<>();
  private int drained;

  private record Open(Recording recording, boolean recorded, List<TaskSnapshot> snapshots) {}

  EpochReports(RunningTasks owner, List<Plan.Task> tasks) {
    this.owner = owner;
    this.tasks = tasks;
  }

  /** Each task calls this as it enters an epoch, with the same operators. */
  synchronized Recording begin(long epoch, Set<String> captured) {
    return open.computeIfAbsent(epoch, _ -> open(epoch, captured)).recording;
  }

  private Open open(long epoch, Set<String> captured) {
    long logs = tasks.stream().filter(task -> captured.contains(task.operator().name())).count();
    var recording =
        new Recording(
            owner.worker.recorder,
            (int) logs,
            owner.uploads,
            () -> owner.objectName(epoch, Layout.Kind.LOG),
            owner::busy);
    var _ =
        recording
            .result()
            .thenAccept(result ->
                owner.report(
                    new Report.Recorded(
                        epoch, result.logs(), result.objects(), result.abandoned())));
    unsettled.put(epoch, recording);
    return new Open(recording, logs > 0, new ArrayList<>());
  }

  /** Takes a snapshot whose runs and staged output are durable. */
  synchronized void durable(long epoch, TaskSnapshot snapshot) {
    Open ending = Objects.requireNonNull(open.get(epoch));
    ending.snapshots.add(snapshot);
    if (ending.snapshots.size() == tasks.size()) {
      open.remove(epoch);
      owner.report(new Report.Checkpointed(epoch, List.copyOf(ending.snapshots)));
      if (!ending.recorded) {
        owner.report(new Report.Recorded(epoch, List.of(), List.of(), Map.of()));
      }
    }
  }

  synchronized void settledBefore(long epoch) {
    unsettled.headMap(epoch).values().forEach(Recording::withdraw);
    unsettled.headMap(epoch).clear();
  }

  /** Each task calls this once. */
  synchronized void drained() {
    if (++drained == tasks.size()) {
      owner.report(new Report.Drained());
    }
  }

  synchronized void discard() {
    open.values().forEach(epoch -> epoch.recording.discard());
  }
}
