package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a batch of keys in layers of runs. It can be used again, by one thread at a time.
 *
 * <p>A round takes each key down to the first layer whose filter passes it, and then reads all
 * those blocks together; only false positives need another round. Each step is a short loop over
 * the batch, so that the processor's cache misses overlap as the reads do. Keys that come in order
 * of hash, as the timers of one instant do, share reads.
 */
public final class KeyBatchReader {
  /** Copying this many unwanted bytes costs less than another read. */
  private static final int MAX_GAP_BYTES = 6 * 1024;

  /** Every task of a node may be reading a batch's cells onto the heap at once. */
  private static final long MOST_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 1 << 20, 16 << 20);

  /** Stands for the cell of a key that was left out. */
  private static final StoredCell UNREAD = new StoredCell(0, new byte[0], 0, -1, 0);

  private final Reads reads;
  private long bytesRead;
  private int count;

  // What is known of each key.
  private byte[][] keys = {};
  private int[] offsets = {};
  private int[] lengths = {};
  private long[] hashes = {};
  private Timer.@Nullable Copy[] copies = {};

  /** Complemented while the key waits for a block. */
  private int[] nextLayers = {};

  private OpenRun[] runs = {};
  private int[] partitions = {};
  private byte[][] indexes = {};
  private int[] blocks = {};
  private @Nullable StoredCell[] found = {};

  // Lists of keys: those not yet settled, those at the current layer, and those with a block to
  // read.
  private int[] pending = {};
  private int[] active = {};
  private int[] passed = {};

  /** Where each read's keys start in {@link #passed}. */
  private int[] readStarts = {};

  @SuppressWarnings("UnusedVariable") // Keeps loads alive whose purpose is to fill the cache.
  private long touched;

  public KeyBatchReader(Reads reads) {
    this.reads = reads;
  }

  /** The newest cell of one key, or null if it has none. */
  public static @Nullable StoredCell find(Layers layers, long hash, byte[] key) throws IOException {
    var lookups = new KeyBatchReader(Reads.inTurn());
    lookups.add(key, 0, key.length, hash);
    lookups.run(layers);
    return lookups.found(0);
  }

  public void clear() {
    Arrays.fill(keys, 0, count, null);
    Arrays.fill(runs, 0, count, null);
    Arrays.fill(copies, 0, count, null);
    Arrays.fill(indexes, 0, count, null);
    Arrays.fill(found, 0, count, null);
    count = 0;
  }

  public int size() {
    return count;
  }

  public void add(byte[] key, int offset, int length, long hash) {
    if (count == keys.length) {
      grow(Math.max(2, count * 2));
    }
    keys[count] = key;
    offsets[count] = offset;
    lengths[count] = length;
    hashes[count++] = hash;
  }

  /** Adds a timer's key. If it has a copy of a run's cell, only the layers above that are asked. */
  public void add(Timer timer) {
    add(timer.key(), 0, timer.key().length, timer.hash());
    copies[count - 1] = timer.copy();
  }

  private void grow(int capacity) {
    keys = Arrays.copyOf(keys, capacity);
    offsets = Arrays.copyOf(offsets, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
    hashes = Arrays.copyOf(hashes, capacity);
    copies = Arrays.copyOf(copies, capacity);
    nextLayers = new int[capacity];
    runs = new OpenRun[capacity];
    partitions = new int[capacity];
    indexes = new byte[capacity][];
    blocks = new int[capacity];
    found = new StoredCell[capacity];
    pending = new int[capacity];
    active = new int[capacity];
    passed = new int[capacity];
    readStarts = new int[capacity + 1];
  }

  /** Takes a key that was added, with its cell or null. */
  public interface Result {
    void take(byte[] key, int offset, int length, long hash, @Nullable StoredCell cell);
  }

  /** Gives each key that was settled, as the first always is, and a copy of each other. */
  @SuppressWarnings("ReferenceEquality")
  public void forEach(Result result, ObjLongConsumer<byte[]> leftOut) {
    for (int k = 0; k < count; k++) {
      if (found[k] != UNREAD) {
        result.take(keys[k], offsets[k], lengths[k], hashes[k], found(k));
      } else {
        leftOut.accept(Arrays.copyOfRange(keys[k], offsets[k], offsets[k] + lengths[k]), hashes[k]);
      }
    }
  }

  /** Gives the depth of the layer in which each key's cell was read. */
  @SuppressWarnings("ReferenceEquality")
  public void forEachDepth(IntConsumer depth) {
    for (int k = 0; k < count; k++) {
      if (found[k] != null && found[k] != UNREAD && nextLayers[k] > 0) {
        depth.accept(nextLayers[k] - 1);
      }
    }
  }

  private @Nullable StoredCell found(int k) {
    StoredCell cell = found[k];
    return cell == null || cell.isEmpty() ? null : cell;
  }

  /** Leaves out the keys whose blocks would take it beyond a few megabytes. */
  public void run(Layers layers) throws IOException {
    bytesRead = 0;
    List<Layer> list = layers.list();
    for (int k = 0; k < count; k++) {
      pending[k] = k;
      nextLayers[k] = 0;
    }
    for (int unsettled = count; unsettled > 0; ) {
      int passes = 0;
      for (int depth = 0; depth < list.size(); depth++) {
        int size = locate(list.get(depth), select(unsettled, depth));
        passes = filter(size, passes);
      }
      findBlocks(passes);
      passes = keepAffordable(passes);
      readBlocks(passes);
      unsettled = 0;
      for (int i = 0; i < passes; i++) {
        int k = passed[i];
        nextLayers[k] = ~nextLayers[k];
        pending[unsettled] = k;
        unsettled += found[k] == null ? 1 : 0;
      }
    }
  }

  /** Makes the keys that have reached a layer active, and moves them on to the next. */
  private int select(int unsettled, int depth) {
    int size = 0;
    for (int i = 0; i < unsettled; i++) {
      int k = pending[i];
      int here = nextLayers[k] == depth ? 1 : 0;
      active[size] = k;
      size += here;
      nextLayers[k] += here;
    }
    return size;
  }

  /** Finds each active key's partition and its index, and keeps the keys that have one. */
  private int locate(Layer layer, int size) throws IOException {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int k = active[i];
      partitions[k] = layer.runOf(hashes[k]);
      active[kept] = k;
      kept += partitions[k] < 0 || takeCopy(k, layer) ? 0 : 1;
    }
    if (!layer.isOpen()) {
      int[] unopened =
          Arrays.stream(active, 0, kept)
              .map(k -> partitions[k])
              .filter(run -> !layer.isOpen(run))
              .distinct()
              .toArray();
      reads.run(unopened.length, (i, _) -> layer.open(unopened[i]));
    }
    int inRange = kept;
    kept = 0;
    for (int i = 0; i < inRange; i++) {
      int k = active[i];
      OpenRun run = layer.opened(partitions[k]);
      runs[k] = run;
      partitions[k] = run.directory.partitionOf(hashes[k]);
      active[kept] = k;
      kept += partitions[k] < 0 ? 0 : 1;
    }
    findIndexes(kept);
    return kept;
  }

  /** Settles a key that has come down to the run whose cell it has a copy of. */
  private boolean takeCopy(int k, Layer layer) {
    Timer.Copy copy = copies[k];
    if (copy == null || !copy.run().equals(layer.runs().get(partitions[k]))) {
      return false;
    }
    found[k] = copy.cell();
    nextLayers[k] = -1;
    return true;
  }

  private void findIndexes(int size) throws IOException {
    List<Integer> missing = null;
    for (int i = 0; i < size; i++) {
      int k = active[i];
      byte[] index = runs[k].cachedIndex(partitions[k]);
      if (index != null) {
        indexes[k] = index;
      } else if (missing == null || !samePartition(k, active[missing.getLast()])) {
        missing = missing == null ? new ArrayList<>() : missing;
        missing.add(i);
      }
    }
    if (missing != null) {
      readIndexes(missing, size);
    }
  }

  /** Each read also serves the keys after its own that are in the same partition. */
  private void readIndexes(List<Integer> missing, int size) throws IOException {
    reads.run(
        missing.size(),
        (m, _) -> {
          int first = active[missing.get(m)];
          byte[] index = runs[first].index(partitions[first]);
          for (int i = missing.get(m);
              i < (m + 1 < missing.size() ? missing.get(m + 1) : size);
              i++) {
            if (samePartition(active[i], first)) {
              indexes[active[i]] = index;
            }
          }
        });
  }

  private boolean samePartition(int k, int other) {
    return runs[k] == runs[other] && partitions[k] == partitions[other];
  }

  /** Adds the active keys that pass their filter to {@link #passed}, and parks them. */
  private int filter(int size, int passesBefore) {
    int passes = passesBefore;
    for (int i = 0; i < size; i++) {
      blocks[active[i]] = PartitionIndex.filterOffset(indexes[active[i]], hashes[active[i]]);
    }
    for (int i = 0; i < size; i++) {
      int k = active[i];
      passed[passes] = k;
      passes += PartitionIndex.passes(indexes[k], blocks[k], hashes[k]) ? 1 : 0;
    }
    for (int i = passesBefore; i < passes; i++) {
      nextLayers[passed[i]] = ~nextLayers[passed[i]];
    }
    return passes;
  }

  private void findBlocks(int passes) {
    for (int i = 0; i < passes; i++) {
      int k = passed[i];
      blocks[k] =
          PartitionIndex.guess(indexes[k], runs[k].directory.fraction(partitions[k], hashes[k]));
    }
    long sum = 0;
    for (int i = 0; i < passes; i++) {
      sum += PartitionIndex.firstHash(indexes[passed[i]], blocks[passed[i]]);
    }
    touched = sum;
    for (int i = 0; i < passes; i++) {
      int k = passed[i];
      blocks[k] = PartitionIndex.blockOf(indexes[k], hashes[k], blocks[k]);
    }
  }

  private int keepAffordable(int passes) {
    int kept = 0;
    for (int i = 0; i < passes; i++) {
      int k = passed[i];
      boolean shared = kept > 0 && sameBlock(k, passed[kept - 1]);
      int bytes = shared ? 0 : distance(k, 0) - distance(k, 1);
      if (shared || k == 0 || bytesRead + bytes <= MOST_BYTES) {
        bytesRead += bytes;
        passed[kept++] = k;
      } else {
        found[k] = UNREAD;
      }
    }
    return kept;
  }

  private boolean sameBlock(int k, int other) {
    return samePartition(k, other) && blocks[k] == blocks[other];
  }

  private void readBlocks(int passes) throws IOException {
    int readCount = 0;
    for (int i = 0; i < passes; i++) {
      if (i == 0 || !follows(passed[i], passed[i - 1])) {
        readStarts[readCount++] = i;
      }
    }
    readStarts[readCount] = passes;
    reads.run(readCount, this::read);
  }

  private boolean follows(int k, int before) {
    return samePartition(k, before)
        && blocks[k] >= blocks[before]
        && distance(before, 1) - distance(k, 0) <= MAX_GAP_BYTES;
  }

  /** How far before its index a key's block starts, or with {@code after} of 1 ends. */
  private int distance(int k, int after) {
    return PartitionIndex.distance(indexes[k], blocks[k] + after);
  }

  private void read(int read, ByteWriter scratch) throws IOException {
    int from = readStarts[read];
    int to = readStarts[read + 1];
    int first = passed[from];
    int distance = distance(first, 0);
    int length = distance - distance(passed[to - 1], 1);
    OpenRun run = runs[first];
    long start = run.directory.indexStart(partitions[first]) - distance;
    run.source.read(
        start,
        length > ByteWriter.ORDINARY_BYTES ? new byte[length] : scratch.reserve(length),
        length,
        bytes -> {
          var cells = new BlockCursor();
          for (int i = from; i < to; i++) {
            int k = passed[i];
            int at = distance - distance(k, 0);
            int blockBytes = distance(k, 0) - distance(k, 1);
            if (i == from || blocks[k] != blocks[passed[i - 1]]) {
              RunFormat.verify(bytes, at, blockBytes, start + at);
              cells.reset(bytes, at, blockBytes);
            }
            found[k] = cells.seek(hashes[k], keys[k], offsets[k], lengths[k]) ? cells.copy() : null;
          }
          return bytes;
        });
  }
}
