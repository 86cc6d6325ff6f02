package dev.reprise.engine.state;

import dev.reprise.engine.record.Keys;
import dev.reprise.engine.state.run.CellCursor;
import dev.reprise.engine.state.run.PartKeys;
import dev.reprise.engine.state.run.RunWriter;
import dev.reprise.engine.state.run.StoredCell;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** Divides runs among tasks, and makes runs outside a task. */
public final class Runs {
  /** The order of cells in a run. */
  public static final Comparator<Cell> ORDER =
      Comparator.<Cell, Long>comparing(cell -> hash(cell.key()), Long::compareUnsigned)
          .thenComparing(Cell::key, Arrays::compareUnsigned);

  private Runs() {}

  static long hash(byte[] key) {
    return Keys.hash(key, 0, key.length);
  }

  /** The runs that a task starts from, whatever parallelism wrote them. Nothing is rewritten. */
  public static List<Run> forTask(
      List<TaskSnapshot> ofOneOperator, int firstKeyGroup, int lastKeyGroup) {
    return ofOneOperator.stream()
        .flatMap(task -> task.runs().stream())
        .filter(run -> run.firstKeyGroup() <= lastKeyGroup && run.lastKeyGroup() >= firstKeyGroup)
        .map(run -> run.within(firstKeyGroup, lastKeyGroup))
        .toList();
  }

  /** One run of the given cells, which may come in any order but must have distinct keys. */
  public static byte[] encode(int keyGroups, Iterable<Cell> cells) {
    var sorted = new ArrayList<Cell>();
    cells.forEach(sorted::add);
    sorted.sort(ORDER);
    var out = new ByteArrayOutputStream();
    try {
      encode(keyGroups, sorted.iterator(), out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** Writes one run from cells in {@link #ORDER}. It holds only the keys that have a wake time. */
  public static void encode(int keyGroups, Iterator<Cell> cells, OutputStream out)
      throws IOException {
    var writer = new RunWriter(out, keyGroups, CompactionPolicy.filterBits(1, 1));
    // Cells that share the high half of a hash, whose parts are interleaved.
    var neighbours = new ArrayList<StoredCell>();
    Cell previous = null;
    while (cells.hasNext()) {
      Cell cell = cells.next();
      if (previous != null && ORDER.compare(previous, cell) >= 0) {
        throw new IllegalArgumentException("cells are repeated or out of order at " + cell);
      }
      previous = cell;
      long hash = hash(cell.key());
      if (!neighbours.isEmpty() && !PartKeys.range(hash).contains(neighbours.getFirst().hash())) {
        write(neighbours, writer);
      }
      cell.split(hash, neighbours);
    }
    write(neighbours, writer);
    writer.finish();
  }

  private static void write(List<StoredCell> cells, RunWriter writer) throws IOException {
    Collections.sort(cells);
    for (CellCursor cursor = CellCursor.over(cells.iterator()); cursor.next(); ) {
      writer.add(cursor);
    }
    cells.clear();
  }
}
