package dev.reprise.cluster.leader;

import dev.reprise.runtime.Assignment;
import dev.reprise.store.manifest.Baton;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.List;
import java.util.Set;

/**
 * Makes the assignments of the newest attempt of a history.
 *
 * @param capture the operators to record in its first epoch
 */
record Assignments(History history, Baton.Terms terms, Set<String> capture) {
  /** For a node that the attempt starts on. */
  Assignment of(Set<Integer> tasks) {
    return of(tasks, history.snapshots());
  }

  /** For a node that joins later. */
  Assignment vacant() {
    return of(Set.of(), List.of());
  }

  private Assignment of(Set<Integer> tasks, List<TaskSnapshot> restore) {
    Version version = history.version(history.attempt());
    Plan restored = history.committed().plan();
    return new Assignment(
        version.submission(),
        version.plan(),
        history.attempt(),
        terms.firstEpoch(),
        restore,
        tasks,
        capture,
        restored.equals(version.plan()) ? null : restored,
        history.committedAttempt(),
        carriesOn(version),
        history.pedigree(),
        terms.level(),
        terms.cautious(),
        terms.stoppedMillis());
  }

  /**
   * A rescale makes a version of the same request, and so does a step back, for its empty epoch.
   */
  private boolean carriesOn(Version version) {
    return history.epoch(history.lastEpoch()).filter(Epoch::isRestored).isEmpty()
        && history.versions().stream()
            .anyMatch(it ->
                it.request().equals(version.request())
                    && history.committedAttempt() >= it.firstAttempt());
  }
}
