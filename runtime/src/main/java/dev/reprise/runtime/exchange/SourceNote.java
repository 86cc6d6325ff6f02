package dev.reprise.runtime.exchange;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.manifest.TaskSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * What nodes tell each other about a source's task around a barrier at which sources move.
 *
 * @param epoch the one that the barrier ends
 * @param snapshot null unless the task has {@link Kind#PASSED}
 */
public record SourceNote(
    Kind kind,
    long epoch,
    int task,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TaskSnapshot snapshot) {
  public enum Kind {
    /** From its old node to each node of its consumers, behind its barrier. */
    LEFT,
    /** From each of those to its new node. */
    HEARD,
    /** From each task of an input to the nodes that gain any task of that input. */
    PASSED,
    /** From its old node to all, if it can't hold event time back while it is away. */
    AWAY,
    /** From its new node to all, once such a task has looked for partitions there. */
    BACK
  }

  public SourceNote(Kind kind, long epoch, int task) {
    this(kind, epoch, task, null);
  }
}
