package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One task at the end of an epoch.
 *
 * @param watermark the watermark of its input
 * @param positions how far a source has read
 * @param runs a keyed operator's state, newest first
 * @param staged its output in this epoch, in order
 * @param events the records and timers that it handled in this epoch
 * @param late the records that missed a window in this epoch
 * @param drained whether its input has ended and its timers have fired
 */
public record TaskSnapshot(
    String operator,
    int index,
    long watermark,
    List<Position> positions,
    List<Run> runs,
    List<StagedPart> staged,
    long events,
    long late,
    boolean drained) {

  public TaskSnapshot withRuns(List<Run> others) {
    return new TaskSnapshot(
        operator, index, watermark, positions, others, staged, events, late, drained);
  }

  /** The same state in other runs, as of an epoch in which the task did nothing. */
  public TaskSnapshot carriedOver(List<Run> copies) {
    return new TaskSnapshot(operator, index, watermark, positions, copies, List.of(), 0, 0, false);
  }

  /** The objects that hold these snapshots' state. After a rescale, tasks share some. */
  public static Set<StoredObject> runs(List<TaskSnapshot> snapshots) {
    Set<StoredObject> objects = new LinkedHashSet<>();
    snapshots.forEach(snapshot -> snapshot.runs().forEach(run -> objects.add(run.object())));
    return objects;
  }
}
