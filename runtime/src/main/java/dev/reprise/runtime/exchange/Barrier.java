package dev.reprise.runtime.exchange;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends {@code epoch}, and names the operators to record in the next one.
 *
 * @param holds whether a task that has passed it does nothing until the epoch has committed, so
 *     that the next one's output can't take the room that this one needs
 * @param standings how the epoch before this one ended, from which each task works out the {@link
 *     IdleTargets}
 * @param inputs where that epoch left the inputs. Only sources are told
 * @param places by task id, the seat of the node that has the task in the next epoch. It is empty
 *     if no task moves
 */
public record Barrier(
    long epoch,
    Set<String> captureNext,
    boolean holds,
    Map<String, Standing> standings,
    Map<String, InputProgress> inputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Integer> places) {
  public Barrier {
    places = places == null ? List.of() : places;
  }

  public Barrier(
      long epoch,
      Set<String> captureNext,
      boolean holds,
      Map<String, Standing> standings,
      Map<String, InputProgress> inputs) {
    this(epoch, captureNext, holds, standings, inputs, List.of());
  }

  public Barrier(
      long epoch, Set<String> captureNext, boolean holds, Map<String, Standing> standings) {
    this(epoch, captureNext, holds, standings, Map.of());
  }

  public Barrier(long epoch, Set<String> captureNext) {
    this(epoch, captureNext, false, Map.of());
  }

  @Override
  public List<Integer> places() {
    return Objects.requireNonNull(places);
  }

  /** Whether tasks may be on other nodes after it. */
  public boolean moves() {
    return !places().isEmpty();
  }

  /** The same barrier, after which the tasks are in these seats. */
  public Barrier moving(List<Integer> seats) {
    return new Barrier(epoch, captureNext, holds, standings, inputs, List.copyOf(seats));
  }

  /** As a source passes it on. */
  public Barrier withoutInputs() {
    return new Barrier(epoch, captureNext, holds, standings, Map.of(), places);
  }
}
