package dev.reprise.history.lines;

import dev.reprise.replay.EventId;
import dev.reprise.store.manifest.Plan;

/**
 * Names the events of one epoch of production's from which the tried code's own records and lines
 * came. A cause is one number, with the task's id above the event's number.
 */
public record RecordedCauses(Plan plan, long attempt, long epoch) {
  public static final long UNKNOWN = -1;

  private static final int NUMBER_BITS = 40;

  public static long of(Plan.Task task, long event) {
    return ((long) task.id() << NUMBER_BITS) | event;
  }

  String idOf(long cause) {
    Plan.Task task =
        plan.tasks().stream()
            .filter(it -> it.id() == cause >> NUMBER_BITS)
            .findFirst()
            .orElseThrow();
    return new EventId(task.operator().name(), task.index(), attempt, epoch, cause - of(task, 0))
        .toString();
  }
}
