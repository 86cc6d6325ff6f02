package dev.reprise.store.manifest;

import org.jspecify.annotations.Nullable;

/**
 * Runs that only tasks read, and that have left the snapshots. No capture keeps them.
 *
 * @param firstEpoch the first commit that may have let any go
 * @param lastEpoch the last commit that did
 */
public record SpentRuns(long firstEpoch, long lastEpoch, long bytes) {
  /** These, if there are any, and those of a later commit. */
  static @Nullable SpentRuns plus(@Nullable SpentRuns known, long epoch, long bytes) {
    if (bytes == 0) {
      return known;
    }
    return known == null
        ? new SpentRuns(epoch, epoch, bytes)
        : new SpentRuns(known.firstEpoch, epoch, known.bytes + bytes);
  }

  /** What is left once those of the same or an earlier history have been deleted. */
  public @Nullable SpentRuns less(@Nullable SpentRuns deleted) {
    if (deleted == null || deleted.lastEpoch < firstEpoch) {
      return this;
    }
    return deleted.lastEpoch >= lastEpoch
        ? null
        : new SpentRuns(deleted.lastEpoch + 1, lastEpoch, Math.max(0, bytes - deleted.bytes));
  }
}
