package dev.reprise.cluster.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How a node did at three small jobs that are the same on every node, whatever its tasks are doing.
 *
 * @param speed the share, from 0 to 1, of the processor time that it asked for and got
 * @param disk a write to its folder
 * @param store a write to the store
 * @param uploads how many of its other writes to the store were under way
 */
public record Checkup(double speed, Write disk, Write store, int uploads) {
  /** How long a write took, or has taken so far, and what it threw. */
  public record Write(long millis, @Nullable String failure) {}
}
