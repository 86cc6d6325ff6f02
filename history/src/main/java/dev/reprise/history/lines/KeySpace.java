package dev.reprise.history.lines;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collections;
import java.util.List;

/**
 * The lines that replace one another if they have the same key.
 *
 * @param table the same for all the outputs that write one place
 * @param columns those that the lines set, if outputs side by side set different ones; or else
 *     empty
 */
record KeySpace(String table, Form form, List<String> columns) {
  enum Form {
    /** Each line is an event, whose key only chooses a partition. */
    APPENDED,

    /** Keys are the same if their bytes are, as in a topic. */
    BYTES,

    /** Keys are the same if their columns have the same values, in any order or spelling. */
    COLUMNS
  }

  boolean sharesRows() {
    return !columns.isEmpty();
  }

  /** Whether a line of either sets a column that one of the other sets too. */
  boolean overlaps(KeySpace other) {
    return !Collections.disjoint(columns, other.columns);
  }

  long salt() {
    long salt = Hashing.wyhashFinal4().hashCharsToLong(table);
    for (String column : columns) {
      salt = Hashing.wyhashFinal4(salt).hashCharsToLong(column);
    }
    return salt;
  }

  /** The space of the table's whole rows. */
  KeySpace whole() {
    return new KeySpace(table, form, List.of());
  }
}
