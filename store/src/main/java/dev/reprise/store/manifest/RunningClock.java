package dev.reprise.store.manifest;

import java.util.List;
import java.util.Objects;

/**
 * The clock by which a script's state expires. It runs only while the pipeline does, so each
 * attempt carries on from the time of the snapshots that it starts from, however old those are.
 *
 * @param stoppedMillis how far it is behind the wall clock as an attempt starts. It falls further
 *     behind while any task can't run
 */
public record RunningClock(long stoppedMillis) {
  /** The clock of an attempt that starts now. */
  public static RunningClock resumed(List<TaskSnapshot> from, long wallMillis, int level) {
    long last =
        from.stream()
            .filter(it -> countsFor(it, level))
            .mapToLong(it -> Objects.requireNonNullElseGet(it.runningMillis(), () -> written(it)))
            .max()
            .orElse(0);
    return new RunningClock(last == 0 ? 0 : wallMillis - last);
  }

  /** A snapshot with no time of its own was taken by the wall clock, after its newest run. */
  private static long written(TaskSnapshot snapshot) {
    return snapshot.runs().stream().mapToLong(Run::writtenMillis).max().orElse(0);
  }

  /**
   * Whether a snapshot may have state that goes by it. State that expires has a clock timer or an
   * alarm. No run shows alarms, so a task that may have them notes a time itself.
   */
  public static boolean countsFor(TaskSnapshot snapshot, int level) {
    return Gate.RUNNING_CLOCK.isOpenAt(level)
        && (snapshot.runningMillis() != null || snapshot.runs().stream().anyMatch(Run::alarms));
  }

  /** Notes the time of a snapshot's barrier in it, unless its task knows an earlier one. */
  public TaskSnapshot noteIn(TaskSnapshot snapshot, long wallMillis, int level) {
    long own = Objects.requireNonNullElse(snapshot.runningMillis(), Long.MAX_VALUE);
    return countsFor(snapshot, level)
        ? snapshot.withRunningMillis(Math.min(own, wallMillis - stoppedMillis))
        : snapshot;
  }
}
