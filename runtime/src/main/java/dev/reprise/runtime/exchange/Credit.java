package dev.reprise.runtime.exchange;

import dev.reprise.data.batch.Rows;

/** The terms of flow control, on which both ends of a channel must agree. */
final class Credit {
  /** What may be in flight to one task, which bounds how long a barrier queues. */
  private static final int TASK_BYTES = 1 << 20;

  private static final int LEAST_CHANNEL_BYTES = 8 << 10;
  private static final int BATCH_OVERHEAD_BYTES = 64;

  private Credit() {}

  /** The credit that each of a task's channels starts with. Any credit lets a whole batch go. */
  static int window(int channels) {
    return Math.max(LEAST_CHANNEL_BYTES, TASK_BYTES / channels);
  }

  static int cost(Batch batch) {
    return Rows.weight(batch.records()) + BATCH_OVERHEAD_BYTES;
  }

  /**
   * A batch that says nothing new asks for a grant, for the sake of the watermark on it. So does an
   * idle barrier, so that a task with no partition knows what time a new one should have.
   */
  static boolean asksForWatermark(Batch batch, long channelWatermark) {
    return batch.barrier() == null
        ? batch.length() == 0 && batch.watermark() <= channelWatermark
        : Idleness.is(batch.watermark());
  }
}
