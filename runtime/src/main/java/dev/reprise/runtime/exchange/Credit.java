package dev.reprise.runtime.exchange;

import dev.reprise.data.batch.Rows;

/** The terms of flow control, on which both ends of a shuffle must agree. */
public final class Credit {
  /** What may be in flight to one task that is quick enough for it. */
  private static final int TASK_BYTES = 1 << 20;

  private static final int LEAST_NODE_BYTES = 8 << 10;
  private static final int BATCH_OVERHEAD_BYTES = 64;

  private Credit() {}

  /**
   * The credit of a node that has so many of a task's channels. Any credit lets a whole batch go.
   */
  static int window(int producers, int channels) {
    return (int) Math.max(LEAST_NODE_BYTES, (long) TASK_BYTES * producers / channels);
  }

  /**
   * How many times the usual buffers a node takes that has so many of an operator's tasks. On many
   * nodes a packet costs more, credit returns later, and each node has fewer buffers.
   */
  public static int room(int parallelism, int tasksHere) {
    return Math.clamp(parallelism / Math.max(1, tasksHere) / 2, 1, 4);
  }

  /** How many times the usual credit it takes. Beyond 16 nodes, that grows with a link's tick. */
  static int windows(int parallelism, int tasksHere) {
    int nodes = parallelism / Math.max(1, tasksHere);
    return Math.max(room(parallelism, tasksHere), Math.min(nodes / 4, 16));
  }

  static int cost(Batch batch) {
    return Rows.weight(batch.records()) + BATCH_OVERHEAD_BYTES;
  }
}
