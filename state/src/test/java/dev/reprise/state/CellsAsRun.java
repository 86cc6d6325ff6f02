package dev.reprise.state;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.run.CellCursor;
import dev.reprise.state.run.PartKeys;
import dev.reprise.state.run.RunWriter;
import dev.reprise.state.run.StoredCell;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.TreeSet;

/** Writes a run without a task. */
public final class CellsAsRun {
  private CellsAsRun() {}

  public static byte[] encode(int keyGroups, Iterable<Cell> cells) {
    var stored = new TreeSet<StoredCell>();
    for (Cell cell : cells) {
      long hash = Runs.hash(cell.key());
      stored.add(StoredCell.of(hash, cell.key(), cell.value(), cell.wake()));
      for (Cell.Part part : cell.parts()) {
        var key = new ByteWriter();
        PartKeys.key(cell.key(), 0, cell.key().length, part.id(), key);
        stored.add(
            StoredCell.of(
                PartKeys.hash(hash, key), key.toArray(), part.bytes(), KeyedState.NO_WAKE));
      }
    }
    var out = new ByteArrayOutputStream();
    try {
      var writer = new RunWriter(out, keyGroups, CompactionPolicy.filterBits(1, 1), true);
      for (CellCursor cursor = over(stored.iterator()); cursor.next(); ) {
        writer.add(cursor);
      }
      writer.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private static CellCursor over(Iterator<StoredCell> cells) {
    return new CellCursor() {
      @Override
      public boolean next() {
        if (!cells.hasNext()) {
          return false;
        }
        StoredCell cell = cells.next();
        hash = cell.hash();
        wake = cell.wake();
        bytes = cell.bytes();
        keyLength = cell.keyLength();
        valueLength = cell.valueLength();
        return true;
      }
    };
  }
}
