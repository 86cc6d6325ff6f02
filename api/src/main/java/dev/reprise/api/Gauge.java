package dev.reprise.api;

/**
 * A level that the pipeline's functions report, for status and the metrics. Each task has its own.
 * Code can't read it, so it has no part in a replay.
 */
public interface Gauge {
  void set(double value);
}
