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
 * @param fullestDisk of the nodes that run it
 * @param moving the planned change that it is preparing
 */
public record Capacity(
    @Nullable Scaling scaling,
    @Nullable String decision,
    double wantedCores,
    @Nullable Waiting waiting,
    Warmth heirs,
    @Nullable Disk fullestDisk,
    @Nullable Moving moving) {
  /**
   * The input that has arrived and not been read.
   *
   * @param millis how long the oldest of it has waited, at least
   */
  public record Waiting(long records, long millis) {}

  /** {@code used} is the size of all the state that a node's tasks use, as a share of its disk. */
  public record Disk(String node, double used) {
    /** Leaves time to act before a snapshot's usual swings take it past the disk. */
    private static final double NEARLY_FULL = 0.7;

    /** What to tell an operator, or null if there is room. */
    public @Nullable String warning() {
      return used < NEARLY_FULL
          ? null
          : "state is %d%% of --disk on %s, %s: raise --disk, or add nodes"
              .formatted(
                  Math.round(100 * used),
                  node,
                  used > 1 ? "so some is read from the store" : "and will slow down past 100%");
    }
  }

  /** {@code missingBytes} is the state that the next attempt's nodes have yet to fetch. */
  public record Moving(String why, long missingBytes) {}
}
