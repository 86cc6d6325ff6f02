package dev.reprise.bench.stores;

import java.util.List;
import java.util.Map;

/** A keyed store with timers and incremental snapshots, as {@link Traffic} drives it. */
interface Backend {
  /** For each parcel: reads its value, applies {@link Traffic#update}, and moves its timer. */
  void scans(long[] parcels, long time) throws Exception;

  /** Removes the parcels whose timers are due, and returns the sum of their counts of scans. */
  long fire(long watermark) throws Exception;

  /** Begins a snapshot. The time that this call takes is the barrier's pause. */
  void snapshot(long epoch) throws Exception;

  /** Waits for the snapshots, closes, and returns the files of each with their lengths. */
  List<Map<String, Long>> finish() throws Exception;
}
