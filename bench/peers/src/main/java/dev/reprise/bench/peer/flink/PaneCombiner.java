package dev.reprise.bench.peer.flink;

import dev.reprise.bench.peer.Model;
import dev.reprise.bench.peer.Model.Lane;
import dev.reprise.bench.peer.Model.LaneWindow;
import dev.reprise.bench.peer.Model.Scan;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Adds up each lane's five-minute panes before the shuffle, as Flink SQL's two-phase aggregation
 * does. It empties itself ahead of every checkpoint barrier, so it has no state to save.
 */
final class PaneCombiner extends AbstractStreamOperator<LaneWindow>
    implements OneInputStreamOperator<Scan, LaneWindow> {
  private static final class Sum {
    long scans;
    long weight;
  }

  private final TreeMap<Long, Map<Lane, Sum>> panesByEnd = new TreeMap<>();

  static long paneEnd(Scan scan) {
    return (Math.floorDiv(scan.ts(), Model.SLIDE_MS) + 1) * Model.SLIDE_MS;
  }

  @Override
  public void processElement(StreamRecord<Scan> element) {
    Scan scan = element.getValue();
    Sum sum =
        panesByEnd
            .computeIfAbsent(paneEnd(scan), end -> new HashMap<>(1 << 18))
            .computeIfAbsent(scan.lane(), lane -> new Sum());
    sum.scans++;
    sum.weight += scan.weight();
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    flush(watermark.getTimestamp());
    super.processWatermark(watermark);
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpoint) {
    flush(Long.MAX_VALUE);
  }

  private void flush(long watermark) {
    while (!panesByEnd.isEmpty() && panesByEnd.firstKey() - 1 <= watermark) {
      long end = panesByEnd.firstKey();
      panesByEnd
          .remove(end)
          .forEach((lane, sum) ->
              output.collect(
                  new StreamRecord<>(new LaneWindow(lane, end, sum.scans, sum.weight), end - 1)));
    }
  }
}
