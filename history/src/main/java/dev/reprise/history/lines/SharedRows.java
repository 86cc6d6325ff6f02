package dev.reprise.history.lines;

import dev.reprise.data.bytes.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the rows in which outputs that set different columns have met: one deleted the row, or two
 * set one column. No order holds between outputs, so their own last lines don't give such a row.
 */
final class SharedRows {
  private final KeyTable table;
  private final Map<String, List<KeySpace>> byTable = new HashMap<>();

  /** It adds a row for each whole row, whose {@code was} has a bit for each space that wrote it. */
  SharedRows(KeyTable table) {
    this.table = table;
  }

  /** Takes a line of either side. */
  void note(KeySpace space, OutputKey key, Bytes line) {
    if (!space.sharesRows() || line.length() == 0) {
      return;
    }
    List<KeySpace> all = byTable.computeIfAbsent(space.table(), _ -> new ArrayList<>());
    if (!all.contains(space)) {
      all.add(space);
    }
    int own = all.indexOf(space);
    KeyTable.Row row = table.select(key.ofWholeRow(space));
    row.unknown |=
        OutputKey.isDeletion(line)
            || IntStream.range(0, all.size())
                .anyMatch(
                    it -> it != own && (row.was & 1L << it) != 0 && all.get(it).overlaps(space));
    row.was |= 1L << own;
    table.put(row);
  }

  boolean haveMet(KeySpace space, OutputKey key) {
    return space.sharesRows() && table.select(key.ofWholeRow(space)).unknown;
  }
}
