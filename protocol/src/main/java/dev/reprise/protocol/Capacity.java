package dev.reprise.protocol;

import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Warmth;
import org.jspecify.annotations.Nullable;

/**
 * What a running pipeline needs of the cluster, and how ready it is to move.
 *
 * @param scaling null unless it chooses its own parallelism
 * @param decision then, what it has chosen and why
 * @param wantedCores the cores that would keep up with its input, with room to recover
 * @param waiting null unless all its sources can count their backlog
 * @param heirs how much of its state its heirs hold
 * @param moving the planned change that it is preparing
 */
public record Capacity(
    @Nullable Scaling scaling,
    @Nullable String decision,
    double wantedCores,
    @Nullable Waiting waiting,
    Warmth heirs,
    @Nullable Moving moving) {
  /**
   * The input that has arrived and not been read.
   *
   * @param millis how long the oldest of it has waited, at least
   */
  public record Waiting(long records, long millis) {}

  /** {@code missingBytes} is the state that the next attempt's nodes have yet to fetch. */
  public record Moving(String why, long missingBytes) {}
}
