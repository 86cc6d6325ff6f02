package dev.reprise.bench.peer.flink;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Adds up two numbers for each key and pane before the shuffle, as Flink SQL's two-phase
 * aggregation does. It empties itself ahead of every checkpoint barrier, so it has no state to
 * save.
 */
abstract class PaneCombiner<T, K, R> extends AbstractStreamOperator<R>
    implements OneInputStreamOperator<T, R> {
  private static final class Sum {
    long first;
    long second;
  }

  private final TreeMap<Long, Map<K, Sum>> panesByEnd = new TreeMap<>();

  abstract R total(K key, long paneEnd, long first, long second);

  final void add(K key, long paneEnd, long first, long second) {
    Sum sum =
        panesByEnd
            .computeIfAbsent(paneEnd, _ -> new HashMap<>(1 << 18))
            .computeIfAbsent(key, _ -> new Sum());
    sum.first += first;
    sum.second += second;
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
          .forEach((key, sum) ->
              output.collect(new StreamRecord<>(total(key, end, sum.first, sum.second), end - 1)));
    }
  }
}
