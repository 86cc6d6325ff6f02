package dev.reprise.formats.framing;

import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldSpelling;
import dev.reprise.formats.CsvRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Finds the header of a CSV file that need not have one, by its table's column names. */
record OptionalHeader(char separator, List<String> columns) {
  /** How far down in a file it may be. */
  static final int MOST_LINES = 32;

  /**
   * How many of a file's first lines are its header and a title above that, or 0. A line that could
   * be a whole row is no title, and so nothing after it is at the top.
   */
  int linesIn(List<String> top) {
    var rows = new CsvRows(separator);
    List<List<String>> above = new ArrayList<>();
    for (String line : top) {
      List<String> cells = cells(rows, line);
      if (isHeader(cells)) {
        int width = Math.min(cells.size(), columns.size());
        return above.stream().allMatch(it -> isTitle(it, width)) ? above.size() + 1 : 0;
      }
      above.add(cells);
    }
    return 0;
  }

  /** An old file may lack the last columns, and any line may end with the separator. */
  private boolean isHeader(List<String> cells) {
    int named = cells.size() - (!cells.isEmpty() && cells.getLast().isEmpty() ? 1 : 0);
    return named >= Math.min(2, columns.size())
        && named <= columns.size()
        && IntStream.range(0, named)
            .allMatch(
                i -> FieldSpelling.plain(cells.get(i)).equals(FieldSpelling.plain(columns.get(i))));
  }

  /** A spreadsheet pads a title with separators. */
  private static boolean isTitle(List<String> cells, int width) {
    long filled = cells.stream().filter(it -> !it.isEmpty()).count();
    return cells.size() < width || filled < Math.min(2, width);
  }

  /** A line that is not CSV has none. */
  private static List<String> cells(CsvRows rows, String line) {
    try {
      return rows.split(line).stream().map(it -> Objects.toString(it, "").strip()).toList();
    } catch (BadLine _) {
      return List.of();
    }
  }
}
