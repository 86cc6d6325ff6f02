package dev.reprise.bench.peer.jet;

import com.hazelcast.jet.Traverser;
import com.hazelcast.jet.core.AbstractProcessor;
import com.hazelcast.jet.core.BroadcastKey;
import com.hazelcast.jet.core.EventTimePolicy;
import com.hazelcast.jet.core.Watermark;
import dev.reprise.bench.peer.Model;
import dev.reprise.bench.peer.Model.Scan;
import dev.reprise.bench.peer.PartitionMerger;
import dev.reprise.bench.peer.PartitionMerger.Position;
import dev.reprise.bench.peer.ScanJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The source. Jet calls {@link #complete} over and over, until it returns true. */
final class ScanProcessor extends AbstractProcessor {
  private final EventTimePolicy<? super Scan> policy;
  private final ArrayDeque<Object> unsent = new ArrayDeque<>();
  private final Traverser<Object> unsentTraverser = unsent::poll;
  private final List<Position> restored = new ArrayList<>();
  private List<Position> start;
  private Context context;
  private PartitionMerger<Scan> merger;
  private long emittedWatermark = Long.MIN_VALUE;

  ScanProcessor(List<Position> start, EventTimePolicy<? super Scan> policy) {
    this.start = start;
    this.policy = policy;
  }

  @Override
  protected void init(Context context) {
    this.context = context;
  }

  @Override
  public boolean complete() {
    if (!emitFromTraverser(unsentTraverser)) {
      return false;
    } else if (merger().isFinished()) {
      return true;
    }
    try {
      merger.readBatch((scan, time) -> unsent.add(policy.wrapFn().apply(scan, time)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!merger.isFinished() && merger.watermark() >= emittedWatermark + Model.WATERMARK_STEP_MS) {
      emittedWatermark = merger.watermark();
      unsent.add(new Watermark(emittedWatermark));
    }
    emitFromTraverser(unsentTraverser);
    return false;
  }

  @Override
  public boolean saveToSnapshot() {
    return emitFromTraverser(unsentTraverser)
        && tryEmitToSnapshot(
            BroadcastKey.broadcastKey(context.globalProcessorIndex()),
            merger().positions().toArray(Position[]::new));
  }

  @Override
  protected void restoreFromSnapshot(Object key, Object positions) {
    restored.addAll(List.of((Position[]) positions));
  }

  @Override
  public boolean finishSnapshotRestore() {
    start = restored;
    return true;
  }

  @Override
  public void close() throws IOException {
    if (merger != null) {
      merger.close();
    }
  }

  private PartitionMerger<Scan> merger() {
    if (merger == null) {
      merger = new PartitionMerger<>(ScanJson.DECODER);
      start.stream()
          .filter(p -> p.reader(context.totalParallelism()) == context.globalProcessorIndex())
          .forEach(merger::add);
    }
    return merger;
  }
}
