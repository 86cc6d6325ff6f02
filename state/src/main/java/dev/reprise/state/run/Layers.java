package dev.reprise.state.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** State as runs hold it: layers, newest first, of which the first to have a key decides. */
public record Layers(List<Layer> list) {
  static final int MAX_READ_BYTES = 512 * 1024;

  private static final int SAMPLE_BYTES = 1 << 20;

  /** What a run takes for a cell besides its key and value, roughly. */
  private static final int CELL_OVERHEAD_BYTES = 16;

  public Layers {
    list = List.copyOf(list);
  }

  /** Stacks runs, given newest first, each as low as it can lie above the older ones. */
  public static Layers of(List<RunReader> runs) {
    var stack = new ArrayList<TreeMap<Long, RunReader>>();
    for (RunReader run : runs.reversed()) {
      if (run.range().isEmpty()) {
        continue;
      }
      int height = stack.size();
      while (height > 0 && !overlaps(stack.get(height - 1), run.range())) {
        height--;
      }
      if (height == stack.size()) {
        stack.add(new TreeMap<>(Long::compareUnsigned));
      }
      stack.get(height).put(run.range().first(), run);
    }
    return new Layers(
        stack.reversed().stream().map(layer -> new Layer(List.copyOf(layer.values()))).toList());
  }

  private static boolean overlaps(TreeMap<Long, RunReader> layer, HashRange range) {
    Map.Entry<Long, RunReader> before = layer.floorEntry(range.last());
    return before != null && before.getValue().range().overlaps(range);
  }

  public long bytes() {
    return list.stream().mapToLong(Layer::bytes).sum();
  }

  /** Newest first. */
  public List<RunReader> runs() {
    return list.stream().flatMap(layer -> layer.runs().stream()).toList();
  }

  /**
   * What must stay above the merge of these layers, once that is written up to a hash. A run stays
   * while any older one that it overlaps does, since it may hide that one's cells.
   */
  public Layers after(long mergedHash) {
    var kept = new ArrayList<Layer>();
    long needed = mergedHash + 1;
    for (Layer layer : list.reversed()) {
      var rest = new HashRange(needed, -1);
      List<RunReader> runs =
          layer.runs().stream().filter(run -> run.range().overlaps(rest)).toList();
      if (!runs.isEmpty()) {
        kept.addFirst(new Layer(runs));
        long first = runs.getFirst().range().first();
        needed = Long.compareUnsigned(first, needed) < 0 ? first : needed;
      }
    }
    return new Layers(kept);
  }

  /**
   * About how much a merge would leave, which is at least 1. Any narrow range of hashes is a fair
   * sample of keys.
   */
  public long liveBytes(HashRange range) throws IOException {
    long scale = Math.max(2, bytes() / SAMPLE_BYTES);
    long width = Long.divideUnsigned(range.last() - range.first(), scale);
    long first = range.first() + ThreadLocalRandom.current().nextLong(scale) * width;
    var sample = new HashRange(first, first + width);
    long[] all = {0};
    List<CellCursor> inputs =
        list.stream().map(layer -> weighed(layer.cells(sample, MAX_READ_BYTES / 2), all)).toList();
    long live = 0;
    // One key's parts may crowd the range.
    for (var cells = new MergeCursor(inputs, false); all[0] < 8 * SAMPLE_BYTES && cells.next(); ) {
      live += cells.length() + CELL_OVERHEAD_BYTES;
    }
    return all[0] == 0 ? bytes() : Math.max(1, (long) ((double) bytes() * live / all[0]));
  }

  private static CellCursor weighed(CellCursor cells, long[] total) {
    return new CellCursor() {
      @Override
      public boolean next() throws IOException {
        if (!cells.next()) {
          return false;
        }
        pointAt(cells);
        total[0] += length() + CELL_OVERHEAD_BYTES;
        return true;
      }
    };
  }

  /** Gives the parts of the key with this hash, and perhaps of others, until it is told to stop. */
  public void parts(long ownerHash, Predicate<StoredCell> more) throws IOException {
    var holding = new ArrayList<Layer>();
    for (Layer layer : list) {
      if (layer.mayHaveParts(ownerHash)) {
        holding.add(layer);
      }
    }
    for (var cells = new Layers(holding).cells(PartKeys.range(ownerHash), false); cells.next(); ) {
      StoredCell cell = cells.whole().copy();
      if (PartKeys.isPart(cell) && !more.test(cell)) {
        return;
      }
    }
  }

  /** Each key's newest cell. Removals are needed only if older layers lie under these. */
  public CellCursor cells(HashRange range, boolean withRemovals) {
    return cells(range, withRemovals, Runtime.getRuntime().maxMemory() / 64);
  }

  /** Likewise, sharing {@code room} bytes of the heap among the layers' buffers. */
  public CellCursor cells(HashRange range, boolean withRemovals, long room) {
    return new MergeCursor(
        list.stream().map(layer -> layer.cells(range, readBytes(layer, room))).toList(),
        withRemovals);
  }

  /** About how much such a cursor holds, which is at least a partition of each layer. */
  public long bufferBytes(long room) {
    return list.stream().mapToLong(layer -> Math.min(layer.bytes(), readBytes(layer, room))).sum();
  }

  /**
   * What copying their largest cell to a new run takes of the heap for a moment, if that is much.
   */
  public long copyBytes() throws IOException {
    long largest = 0;
    for (RunReader run : runs()) {
      largest = Math.max(largest, run.largestPartition());
    }
    return RunWriter.heapFor(largest);
  }

  /** Layers share the room by their sizes, so that each takes as many reads. */
  private int readBytes(Layer layer, long room) {
    long share = (long) ((double) room * layer.bytes() / Math.max(1, bytes()));
    return Math.clamp(share, RunWriter.PARTITION_BYTES, MAX_READ_BYTES);
  }
}
