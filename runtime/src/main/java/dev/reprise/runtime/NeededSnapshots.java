package dev.reprise.runtime;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.state.Runs;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Chooses the snapshots from which one node's tasks start just as they would from all. */
public final class NeededSnapshots {
  private NeededSnapshots() {}

  /**
   * A keyed operator needs its tasks' runs, its counts of dropped timers, the extremes of its
   * watermarks, and whether it is drained. A source needs all, since its partitions may have been
   * any task's.
   */
  public static List<TaskSnapshot> of(Set<Integer> tasks, Plan plan, List<TaskSnapshot> all) {
    List<TaskSnapshot> lean = Runs.neededBy(tasks, plan, all);
    Set<TaskSnapshot> extremes = Collections.newSetFromMap(new IdentityHashMap<>());
    for (var alike : lean.stream().collect(groupingBy(TaskSnapshot::operator)).values()) {
      extremes.add(Collections.min(alike, comparingLong(TaskSnapshot::watermark)));
      extremes.add(Collections.max(alike, comparingLong(TaskSnapshot::watermark)));
      extremes.add(Collections.max(alike, comparingLong(it -> EndOfInput.last(it.watermark()))));
      extremes.add(
          Collections.min(
              alike, comparing(TaskSnapshot::drained).thenComparingLong(TaskSnapshot::watermark)));
    }
    return lean.stream()
        .filter(it ->
            !it.runs().isEmpty()
                || it.droppedTimers() > 0
                || extremes.contains(it)
                || plan.isSource(it.operator()))
        .toList();
  }
}
