package dev.reprise.cluster.node;

import java.time.Duration;

/**
 * How long a node that is closing waits for each thing that may never end.
 *
 * @param notes for its farewell, and for its last footprints
 * @param calls for its control thread, and for that thread's calls to stores and sinks
 * @param work for its tasks and their uploads
 */
record StopLimits(Duration notes, Duration calls, Duration work) {
  static final StopLimits USUAL =
      new StopLimits(Duration.ofSeconds(1), Duration.ofSeconds(5), Duration.ofSeconds(3));
}
