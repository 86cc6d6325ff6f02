package dev.reprise.engine.state.run;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** State as runs hold it: layers, newest first, of which the first to have a key decides. */
public record Layers(List<Layer> list) {
  private static final int MAX_READ_BYTES = 512 * 1024;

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

  /** Gives the parts of the key with this hash, and perhaps of others, until it is told to stop. */
  public void parts(long ownerHash, Predicate<StoredCell> more) throws IOException {
    var holding = new ArrayList<Layer>();
    for (Layer layer : list) {
      if (layer.mayHaveParts(ownerHash)) {
        holding.add(layer);
      }
    }
    for (var cells = new Layers(holding).cells(PartKeys.range(ownerHash), false); cells.next(); ) {
      StoredCell cell = cells.copy();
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
        list.stream().map(layer -> layer.cells(range, readBytes(room))).toList(), withRemovals);
  }

  /** About how much such a cursor holds, which is at least a partition of each layer. */
  public long bufferBytes(long room) {
    return list.stream().mapToLong(layer -> Math.min(layer.bytes(), readBytes(room))).sum();
  }

  private int readBytes(long room) {
    return Math.clamp(room / list.size(), RunWriter.PARTITION_BYTES, MAX_READ_BYTES);
  }
}
