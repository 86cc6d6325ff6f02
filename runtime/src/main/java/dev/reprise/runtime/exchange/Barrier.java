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
 * @param inputs where that epoch left the inputs. Only sources are told
 */
public record Barrier(
    long epoch,
    Set<String> captureNext,
    boolean holds,
    Map<String, Standing> standings,
    Map<String, InputProgress> inputs) {
  public Barrier(
      long epoch, Set<String> captureNext, boolean holds, Map<String, Standing> standings) {
    this(epoch, captureNext, holds, standings, Map.of());
  }

  public Barrier(long epoch, Set<String> captureNext) {
    this(epoch, captureNext, false, Map.of());
  }

  /** As a source passes it on. */
  public Barrier withoutInputs() {
    return new Barrier(epoch, captureNext, holds, standings);
  }
}
