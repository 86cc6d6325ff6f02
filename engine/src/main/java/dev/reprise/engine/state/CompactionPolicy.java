package dev.reprise.engine.state;

import dev.reprise.engine.state.run.Layer;
import dev.reprise.engine.state.run.RunReader;
import java.time.Duration;
import java.util.List;

/**
 * Decides how many of the newest layers to merge. Layers are merged in tiers, which rewrites each
 * byte few times; filters keep the cost of the extra layers to a memory access each.
 */
final class CompactionPolicy {
  /** Everything is merged at least this often, unless nothing has changed. */
  static final Duration MAX_AGE = Duration.ofHours(6);

  /** With this many layers, a task that spills waits for compaction. */
  static final int STALL_LAYERS = 32;

  private static final int FEWEST_IN_TIER = 6;
  private static final int TIER_RATIO = 4;
  private static final int CROWDED_LAYERS = 20;
  private static final long SMALL_BYTES = 256 * 1024;

  private CompactionPolicy() {}

  /**
   * How many of the newest layers to merge, or 0.
   *
   * @param layers newest first
   * @param free how many of the newest are not being compacted already
   */
  static int choose(List<Layer> layers, int free, long nowMillis) {
    if (free > 0 && free == layers.size() && (isWasteful(layers) || isOld(layers, nowMillis))) {
      return free;
    }
    int chosen = layers.size() >= CROWDED_LAYERS && free >= FEWEST_IN_TIER ? FEWEST_IN_TIER : 0;
    long sum = 0;
    long largest = 0;
    for (int count = 1; count <= free; count++) {
      sum += layers.get(count - 1).bytes();
      largest = Math.max(largest, layers.get(count - 1).bytes());
      if (count >= FEWEST_IN_TIER && (largest <= sum / TIER_RATIO || sum < SMALL_BYTES)) {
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
    return layerBytes * 24 < allBytes ? 16 : layerBytes * 3 < allBytes ? 10 : 6;
  }

  /** Whether the newer layers outweigh the oldest so far that most bytes may be dead. */
  private static boolean isWasteful(List<Layer> layers) {
    long sum = layers.stream().mapToLong(Layer::bytes).sum();
    return layers.size() >= FEWEST_IN_TIER && sum >= TIER_RATIO * layers.getLast().bytes();
  }

  /** An object that a rescale split holds keys which another task may have deleted. */
  private static boolean isOld(List<Layer> layers, long nowMillis) {
    return layers.getLast().runs().stream()
        .filter(run -> layers.size() > 1 || run.isShared())
        .map(RunReader::run)
        .anyMatch(run -> nowMillis - run.writtenMillis() > MAX_AGE.toMillis());
  }
}
