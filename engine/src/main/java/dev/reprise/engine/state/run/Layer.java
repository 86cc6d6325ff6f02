package dev.reprise.engine.state.run;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs whose hash ranges don't overlap: one flush or compaction, cut into objects. */
public final class Layer {
  private final List<RunReader> runs;
  private final long[] firstHashes;
  private final long bytes;

  public Layer(List<RunReader> unsorted) {
    runs =
        unsorted.stream()
            .sorted(Comparator.comparing(run -> run.range().first(), Long::compareUnsigned))
            .toList();
    firstHashes = runs.stream().mapToLong(run -> run.range().first() ^ Long.MIN_VALUE).toArray();
    bytes = runs.stream().mapToLong(RunReader::bytes).sum();
  }

  public List<RunReader> runs() {
    return runs;
  }

  public long bytes() {
    return bytes;
  }

  /** The layer's cell for a key, which may mark a removal, or null if it has none. */
  public @Nullable StoredCell get(long hash, byte[] key, int offset, int length)
      throws IOException {
    int found = Arrays.binarySearch(firstHashes, hash ^ Long.MIN_VALUE);
    RunReader run = found == -1 ? null : runs.get(found >= 0 ? found : -found - 2);
    return run != null && run.range().contains(hash) ? run.get(hash, key, offset, length) : null;
  }

  boolean mayHaveParts(long ownerHash) throws IOException {
    for (RunReader run : runs) {
      if (run.mayHaveParts(ownerHash)) {
        return true;
      }
    }
    return false;
  }

  CellCursor cells(HashRange range) {
    Iterator<RunReader> rest = runs.stream().filter(run -> run.range().overlaps(range)).iterator();
    return new CellCursor() {
      private @Nullable CellCursor current;

      @Override
      public boolean next() throws IOException {
        CellCursor cells = current;
        while (cells == null || !cells.next()) {
          if (!rest.hasNext()) {
            return false;
          }
          cells = rest.next().cells(range);
          current = cells;
        }
        pointAt(cells);
        return true;
      }
    };
  }
}
