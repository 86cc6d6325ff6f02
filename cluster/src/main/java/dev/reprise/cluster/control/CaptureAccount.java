package dev.reprise.cluster.control;

import java.util.HashMap;
import java.util.Map;

/**
 * How many bytes of captures each pipeline could give up, so that a full store takes from the one
 * that has the most. Deleting a small pipeline's captures would cost its history and free nothing.
 */
final class CaptureAccount {
  /** The figure of a pipeline whose leader has yet to read its manifest. It may have the most. */
  static final long UNKNOWN = Long.MAX_VALUE;

  /** How long commits wait for the pipeline that has the most to give any up. */
  private static final long PATIENCE_MILLIS = 15_000;

  private static final class Figure {
    long bytes = UNKNOWN;

    /** For how long commits have waited for it since it last fell. */
    long awaitedMillis;
  }

  private final Map<String, Figure> figures = new HashMap<>();
  private long most = UNKNOWN;
  private long tickedAt;

  CaptureAccount(long now) {
    tickedAt = now;
  }

  void reported(String pipeline, long bytes) {
    Figure figure = figures.computeIfAbsent(pipeline, _ -> new Figure());
    figure.awaitedMillis = bytes < figure.bytes ? 0 : figure.awaitedMillis;
    figure.bytes = bytes;
  }

  /** As of the last tick, and leaving out pipelines that were waited for in vain. */
  long most() {
    return most;
  }

  void tick(long now, boolean recordsWait) {
    long awaited = most;
    most = 0;
    for (Figure figure : figures.values()) {
      if (recordsWait && figure.bytes >= awaited) {
        figure.awaitedMillis += now - tickedAt;
      }
      if (figure.awaitedMillis < PATIENCE_MILLIS) {
        most = Math.max(most, figure.bytes);
      }
    }
    tickedAt = now;
  }
}
