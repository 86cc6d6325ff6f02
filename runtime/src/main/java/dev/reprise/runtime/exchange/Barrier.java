package dev.reprise.runtime.exchange;

import java.util.Map;
import java.util.Set;

/**
 * Ends {@code epoch}, and names the operators to record in the next one.
 *
 * @param holds whether a task that has passed it does nothing until the epoch has committed, so
 *     that the next one's output can't take the room that this one needs
 * @param standings how the epoch before this one ended, from which each task works out the {@link
 *     IdleTargets}
 */
public record Barrier(
    long epoch, Set<String> captureNext, boolean holds, Map<String, Standing> standings) {
  public Barrier(long epoch, Set<String> captureNext) {
    this(epoch, captureNext, false, Map.of());
  }
}
