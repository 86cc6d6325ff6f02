package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Caution;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node's share of an attempt.
 *
 * @param firstEpoch one more than the last committed epoch; a pipeline's first is 1
 * @param restore the last committed epoch's snapshots at any parallelism, or none
 * @param tasks the ids of the tasks that begin the attempt here. A node that joins it has none
 * @param capture the operators to record in the first epoch
 * @param restoredPlan the plan that took those snapshots, if it is another
 * @param restoredAttempt the attempt that took them, or 0
 * @param carriesOn whether that attempt ran this version too, or one that differs only by a rescale
 * @param pedigree has the token of the attempt, for the names of its parts
 * @param level the feature level, whose formats and rules all of the attempt's tasks keep to
 * @param cautious whether it follows an attempt that was swamped by slow records
 * @param stoppedMillis how far the {@code RunningClock} is behind the wall clock
 */
public record Assignment(
    Submission submission,
    Plan plan,
    long attempt,
    long firstEpoch,
    List<TaskSnapshot> restore,
    Set<Integer> tasks,
    Set<String> capture,
    @Nullable Plan restoredPlan,
    long restoredAttempt,
    boolean carriesOn,
    Pedigree pedigree,
    int level,
    boolean cautious,
    long stoppedMillis) {

  /** One of a version that has not committed. */
  public Assignment(
      Submission submission,
      Plan plan,
      long attempt,
      long firstEpoch,
      List<TaskSnapshot> restore,
      Set<Integer> tasks,
      Set<String> capture,
      @Nullable Plan restoredPlan,
      long restoredAttempt) {
    this(
        submission,
        plan,
        attempt,
        firstEpoch,
        restore,
        tasks,
        capture,
        restoredPlan,
        restoredAttempt,
        false,
        Pedigree.NONE,
        FeatureLevel.Supported.BY_THIS_RELEASE.newest(),
        false,
        0);
  }

  /** One that starts from snapshots that the attempt before took with the same plan, or none. */
  public Assignment(
      Submission submission,
      Plan plan,
      long attempt,
      long firstEpoch,
      List<TaskSnapshot> restore,
      Set<Integer> tasks,
      Set<String> capture) {
    this(
        submission,
        plan,
        attempt,
        firstEpoch,
        restore,
        tasks,
        capture,
        null,
        restore.isEmpty() ? 0 : attempt - 1);
  }

  Caution caution() {
    return cautious ? Caution.AFTER_SWAMPING : Caution.NONE;
  }

  /** The same, less the snapshots and runs that only other nodes need. */
  public Assignment lean() {
    return new Assignment(
        submission,
        plan,
        attempt,
        firstEpoch,
        NeededSnapshots.of(tasks, plan, restore),
        tasks,
        capture,
        restoredPlan,
        restoredAttempt,
        carriesOn,
        pedigree,
        level,
        cautious,
        stoppedMillis);
  }
}
