package dev.reprise.history.lines;

import dev.reprise.data.bytes.Bytes;

/**
 * Finds the keys that were written in several ways which a table may take for one. Only the table
 * knows whether it does.
 */
final class KeySpellings {
  private final KeyTable table;

  /** It adds a row for each {@linkplain OutputKey#folded folded} key, with its last spelling. */
  KeySpellings(KeyTable table) {
    this.table = table;
  }

  /** Takes a line of either side. */
  void note(KeySpace space, OutputKey key, Bytes line) {
    OutputKey folded = OutputKey.folded(space, line);
    if (folded != null) {
      KeyTable.Row row = table.select(folded);
      row.unknown |= row.hasValue && row.was != key.low();
      row.hasValue = true;
      row.was = key.low();
      table.put(row);
    }
  }

  boolean areSeveral(KeySpace space, Bytes line) {
    OutputKey folded = OutputKey.folded(space, line);
    return folded != null && table.select(folded).unknown;
  }
}
