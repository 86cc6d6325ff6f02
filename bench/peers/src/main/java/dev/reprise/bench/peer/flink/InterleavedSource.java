package dev.reprise.bench.peer.flink;

import dev.reprise.bench.peer.Model;
import dev.reprise.bench.peer.PartitionMerger;
import dev.reprise.bench.peer.PartitionMerger.Position;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.util.InstantiationUtil;

/**
 * The stock FileSource reads one file after another, which would make records late. This source
 * interleaves them.
 */
final class InterleavedSource<T>
    implements Source<T, InterleavedSource.Split, List<InterleavedSource.Split>> {
  record Split(Position position) implements SourceSplit, Serializable {
    @Override
    public String splitId() {
      return position.rank() + " " + position.file();
    }
  }

  private final List<Split> splits;
  private final PartitionMerger.Decoder<T> decoder;

  InterleavedSource(List<Position> positions, PartitionMerger.Decoder<T> decoder) {
    this.decoder = decoder;
    splits = positions.stream().map(Split::new).toList();
  }

  @Override
  public Boundedness getBoundedness() {
    return Boundedness.BOUNDED;
  }

  @Override
  public SourceReader<T, Split> createReader(SourceReaderContext context) {
    return new Reader<>(new PartitionMerger<>(decoder));
  }

  @Override
  public SplitEnumerator<Split, List<Split>> createEnumerator(
      SplitEnumeratorContext<Split> context) {
    return restoreEnumerator(context, splits);
  }

  @Override
  public SplitEnumerator<Split, List<Split>> restoreEnumerator(
      SplitEnumeratorContext<Split> context, List<Split> state) {
    return new Enumerator(context, new ArrayList<>(state));
  }

  @Override
  public SimpleVersionedSerializer<Split> getSplitSerializer() {
    return new JavaSerializer<>();
  }

  @Override
  public SimpleVersionedSerializer<List<Split>> getEnumeratorCheckpointSerializer() {
    return new JavaSerializer<>();
  }

  private static final class Reader<T> implements SourceReader<T, Split> {
    private final PartitionMerger<T> merger;

    /** No watermark is safe until the reader has all its partitions. */
    private final CompletableFuture<Void> assigned = new CompletableFuture<>();

    private long emittedWatermark = Long.MIN_VALUE;

    Reader(PartitionMerger<T> merger) {
      this.merger = merger;
    }

    @Override
    public InputStatus pollNext(ReaderOutput<T> output) throws IOException {
      if (!assigned.isDone()) {
        return InputStatus.NOTHING_AVAILABLE;
      } else if (merger.isFinished()) {
        return InputStatus.END_OF_INPUT;
      }
      merger.readBatch(output::collect);
      if (!merger.isFinished()
          && merger.watermark() >= emittedWatermark + Model.WATERMARK_STEP_MS) {
        emittedWatermark = merger.watermark();
        output.emitWatermark(new Watermark(emittedWatermark));
      }
      return InputStatus.MORE_AVAILABLE;
    }

    @Override
    public void addSplits(List<Split> splits) {
      splits.forEach(split -> merger.add(split.position));
    }

    @Override
    public List<Split> snapshotState(long checkpoint) {
      return merger.positions().stream().map(Split::new).toList();
    }

    @Override
    public void start() {}

    @Override
    public CompletableFuture<Void> isAvailable() {
      return assigned;
    }

    /** The merger keeps its own partitions together. */
    @Override
    public void pauseOrResumeSplits(Collection<String> pause, Collection<String> resume) {}

    @Override
    public void notifyNoMoreSplits() {
      assigned.complete(null);
    }

    @Override
    public void close() throws IOException {
      merger.close();
    }
  }

  private record Enumerator(SplitEnumeratorContext<Split> context, List<Split> unassigned)
      implements SplitEnumerator<Split, List<Split>> {
    @Override
    public void addReader(int reader) {
      for (Split split : List.copyOf(unassigned)) {
        if (split.position.reader(context.currentParallelism()) == reader) {
          unassigned.remove(split);
          context.assignSplit(split, reader);
        }
      }
      context.signalNoMoreSplits(reader);
    }

    @Override
    public void start() {}

    @Override
    public void handleSplitRequest(int reader, String host) {}

    @Override
    public void addSplitsBack(List<Split> splits, int reader) {
      unassigned.addAll(splits);
    }

    @Override
    public List<Split> snapshotState(long checkpoint) {
      return List.copyOf(unassigned);
    }

    @Override
    public void close() {}
  }

  private static final class JavaSerializer<T> implements SimpleVersionedSerializer<T> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(T value) throws IOException {
      return InstantiationUtil.serializeObject(value);
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
      try {
        return InstantiationUtil.deserializeObject(bytes, InterleavedSource.class.getClassLoader());
      } catch (ClassNotFoundException e) {
        throw new IOException(e);
      }
    }
  }
}
