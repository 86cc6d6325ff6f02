package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Handover;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a task opens from on this node.
 *
 * @param snapshots the last commit's, as far as the node's tasks need them
 * @param early whether they have yet to commit, and are only those of sources
 * @param written the plan that took them
 * @param capture the operators to record in the task's first epoch here
 * @param handover null unless it has come from another node of the attempt
 */
record Outset(
    List<TaskSnapshot> snapshots,
    boolean early,
    Plan written,
    Set<String> capture,
    @Nullable Handover handover) {
  /** That of the tasks with which an attempt begins. */
  static Outset of(Assignment attempt) {
    Plan written = Objects.requireNonNullElse(attempt.restoredPlan(), attempt.plan());
    return new Outset(attempt.restore(), false, written, attempt.capture(), null);
  }
}
