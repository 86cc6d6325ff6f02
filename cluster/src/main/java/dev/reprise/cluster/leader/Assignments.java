package dev.reprise.cluster.leader;

import dev.reprise.runtime.Assignment;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.util.Set;

/**
 * Makes the assignments by which an attempt's nodes open tasks from its last commit.
 *
 * @param level the feature level as the attempt began
 * @param stoppedMillis as in {@link Assignment}
 */
record Assignments(long attempt, Version version, int level, long stoppedMillis) {
  /** For tasks that start where {@code history} ends, and record {@code capture} at first. */
  Assignment of(History history, Set<Integer> tasks, Set<String> capture, boolean cautious) {
    Plan restored = history.committed().plan();
    return new Assignment(
        version.submission(),
        version.plan(),
        attempt,
        history.lastEpoch() + 1,
        history.snapshots(),
        tasks,
        capture,
        restored.equals(version.plan()) ? null : restored,
        history.committedAttempt(),
        carriesOn(history),
        history.pedigree(),
        level,
        cautious,
        stoppedMillis);
  }

  /**
   * A rescale makes a version of the same request, and so does a step back, for its empty epoch.
   */
  private boolean carriesOn(History history) {
    return history.epoch(history.lastEpoch()).filter(Epoch::isRestored).isEmpty()
        && history.versions().stream()
            .anyMatch(it ->
                it.request().equals(version.request())
                    && history.committedAttempt() >= it.firstAttempt());
  }
}
