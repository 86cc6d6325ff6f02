package dev.reprise.engine.task;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.engine.output.Outbox;

/**
 * The deterministic core of a task, which production and replay both drive. What it puts in its
 * outbox is a function of its starting snapshot and the causes that it is given.
 */
public sealed interface Task permits SourceTask, KeyedTask {
  /**
   * Handles each event of the cause.
   *
   * @throws EventFailed if the pipeline's code throws, or a line can't be decoded
   */
  void apply(LogEntry.Cause cause);

  Outbox outbox();

  /** The watermark of the task's input. */
  long watermark();

  /** The same for a log's header or a snapshot, where it may be an {@code EndOfInput}. */
  default long recordedWatermark() {
    return watermark();
  }

  /**
   * The highest watermark of its input short of the end. Consumers must hear it before the end, so
   * that what their timers see does not depend on batches, or on which input ends last.
   */
  long lastWatermark();

  /** The watermark of the task's output, which stays behind its unfired timers. */
  long emittedWatermark();
}
