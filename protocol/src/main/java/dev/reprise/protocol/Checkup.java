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
  /** How long a write took, or has taken so far, and what it threw. */
  public record Write(long millis, @Nullable String failure) {}
}
