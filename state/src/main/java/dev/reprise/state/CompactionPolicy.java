package dev.reprise.state;

import dev.reprise.state.run.Layer;
import dev.reprise.state.run.RunReader;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides how many of the newest layers to merge. Layers are merged in tiers, which rewrites each
 * byte few times; filters keep the cost of the extra layers to a memory access each.
 */
final class CompactionPolicy {
  /** Everything is merged at least this often, unless nothing has changed. */
  static final Duration MAX_AGE = Duration.ofHours(6);

  /** With this many layers beside the longest merge, a task that spills waits for compaction. */
  static final int STALL_LAYERS = 24;

  private static final int FEWEST_IN_TIER = 6;
  private static final int TIER_RATIO = 4;

  /** Merging large layers takes the network for minutes, and saves only a memory access each. */
  private static final int LARGE_TIER_RATIO = 10;

  private static final int CROWDED_LAYERS = 20;

  /** Layers that come to less are merged whatever their sizes. Captures keep each such merge. */
  private static final long SMALL_BYTES = 16 * 1024;

  private final long largeBytes;
  private final BooleanSupplier filtersFit;

  /** What a full merge was last found to leave, without being done. */
  private long liveBytes;

  /**
   * A layer of {@code largeBytes} or more is not rewritten lightly, while the filters fit in
   * memory.
   */
  CompactionPolicy(long largeBytes, BooleanSupplier filtersFit) {
    this.filtersFit = filtersFit;
    this.largeBytes = largeBytes;
  }

  /** Whether it pays to find out first what a full merge of these layers would leave. */
  boolean wantsSample(List<Layer> layers) {
    return filtersFit.getAsBoolean()
        && layers.stream().mapToLong(Layer::bytes).sum() >= TIER_RATIO * largeBytes;
  }

  /** Notes about how much of the state is live, or with 0 that the oldest layer tells. */
  void setLiveBytes(long bytes) {
    liveBytes = bytes;
  }

  /**
   * How many of the newest layers to merge, or 0.
   *
   * @param layers newest first
   * @param free how many of the newest are not being compacted already
   */
  int choose(List<Layer> layers, int free, long nowMillis) {
    boolean lazy = filtersFit.getAsBoolean();
    if (free > 0
        && free == layers.size()
        && (isWasteful(layers, lazy ? liveBytes : 0) || isOld(layers, nowMillis))) {
      return free;
    }
    int chosen = layers.size() >= CROWDED_LAYERS && free >= FEWEST_IN_TIER ? FEWEST_IN_TIER : 0;
    long sum = 0;
    long largest = 0;
    for (int count = 1; count <= free; count++) {
      sum += layers.get(count - 1).bytes();
      largest = Math.max(largest, layers.get(count - 1).bytes());
      int ratio = lazy && largest >= largeBytes ? LARGE_TIER_RATIO : TIER_RATIO;
      if (count >= FEWEST_IN_TIER && (largest <= sum / ratio || sum < SMALL_BYTES)) {
        chosen = count;
      }
    }
    return chosen;
  }

  /**
   * The bits a key for the filters of a new layer. Every lookup asks every layer, so a false
   * positive costs the same in each, while bits cost memory in proportion to the layer's size.
   */
  static int filterBits(long layerBytes, long allBytes) {
    return layerBytes * 24 < allBytes ? 16 : layerBytes * 3 < allBytes ? 10 : 8;
  }

  /** Whether the newer layers outweigh what was last live so far that most may be dead. */
  private static boolean isWasteful(List<Layer> layers, long liveBytes) {
    long sum = layers.stream().mapToLong(Layer::bytes).sum();
    return layers.size() >= FEWEST_IN_TIER
        && sum >= TIER_RATIO * Math.max(layers.getLast().bytes(), liveBytes);
  }

  /** A pack, or an object that a rescale split, holds keys which another task may have deleted. */
  private static boolean isOld(List<Layer> layers, long nowMillis) {
    return layers.stream()
        .flatMap(layer -> layer.runs().stream())
        .filter(run -> layers.size() > 1 || run.isShared() || run.run().object().isPiece())
        .map(RunReader::run)
        .anyMatch(run -> nowMillis - run.writtenMillis() > MAX_AGE.toMillis());
  }
}
