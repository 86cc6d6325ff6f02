package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the event that a task failed on lies, beyond the last commit.
 *
 * @param partition of a source's record. Any other event has none, and its place is only an
 *     estimate, since another attempt may take its task's inputs in another order
 * @param number the record's line, or else which of the task's next events it is, both from 1
 */
public record EventAhead(
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String partition, long number) {
  /** The same after a commit of these snapshots, or null if they are past it. */
  @Nullable EventAhead after(List<TaskSnapshot> snapshots, Plan.Operator operator, int task) {
    List<TaskSnapshot> running =
        snapshots.stream()
            .filter(it -> it.operator().equals(operator.name()) && !it.drained())
            .toList();
    if (partition != null) {
      boolean unread =
          running.stream()
              .flatMap(it -> it.positions().stream())
              .anyMatch(it ->
                  it.nameIn(operator).equals(partition) && !it.ended() && it.lines() < number);
      return unread ? this : null;
    }
    return running.stream()
        .filter(it -> it.index() == task && it.events() < number)
        .findAny()
        .map(it -> new EventAhead(null, number - it.events()))
        .orElse(null);
  }
}
