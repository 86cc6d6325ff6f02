package dev.reprise.protocol;

import dev.reprise.runtime.ProcessorShare;
import org.jspecify.annotations.Nullable;

/**
 * How a node did at three small jobs that are the same on every node, whatever its tasks are doing.
 *
 * @param disk a write to its folder
 * @param store a write to the store
 * @param uploads how many other writes of that size, or their parts, shared its link
 */
public record Checkup(ProcessorShare processor, Write disk, Write store, double uploads) {
  /**
   * How long a write took, and what it threw.
   *
   * @param unfinished whether it was still under way, so that its time is only a lower bound
   */
  public record Write(long millis, @Nullable String failure, boolean unfinished) {
    /** The longest that it may take to succeed. */
    public double mostMillis() {
      return failure != null || unfinished ? Double.POSITIVE_INFINITY : millis;
    }
  }
}
