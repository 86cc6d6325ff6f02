package dev.reprise.store.manifest;

/**
 * The moves of a pipeline's tasks within its attempts.
 *
 * @param count the barriers at which any moved
 * @param tasks how many moved at all of them together
 * @param lastEpoch the epoch that the last such barrier ended
 * @param lastMillis when that committed
 */
public record MoveCounts(
    long count, long tasks, long lastEpoch, long lastMillis, String lastReason) {
  public static final MoveCounts NONE = new MoveCounts(0, 0, 0, 0, "");

  MoveCounts plus(long moved, long epoch, long nowMillis, String reason) {
    return new MoveCounts(count + 1, tasks + moved, epoch, nowMillis, reason);
  }
}
