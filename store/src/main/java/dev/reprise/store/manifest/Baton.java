package dev.reprise.store.manifest;

import java.util.Map;

/**
 * All that a leader needs, beside the history, to lead an attempt from between two barriers.
 *
 * @param handovers how many leaders the attempt has had before
 * @param timeMillis when the last of those stopped watching it, or else when it began
 * @param openedMillis when its open epoch began
 * @param seats the seat of each of its nodes, by the id of the process
 * @param nextSeat no node has had this one or any above it
 * @param rollVersion how often its nodes have changed
 */
public record Baton(
    Terms terms,
    int handovers,
    long timeMillis,
    long openedMillis,
    Map<String, Integer> seats,
    int nextSeat,
    long rollVersion) {
  /**
   * What holds for all of an attempt's tasks, whenever their node came to it.
   *
   * @param level the feature level
   * @param stoppedMillis as in {@link RunningClock}
   * @param cautious whether it follows an attempt that was swamped by slow records
   */
  public record Terms(long firstEpoch, int level, long stoppedMillis, boolean cautious) {}
}
