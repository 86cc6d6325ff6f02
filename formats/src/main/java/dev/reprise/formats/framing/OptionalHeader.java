package dev.reprise.formats.framing;

import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldSpelling;
import dev.reprise.formats.CsvRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the header of a CSV file that need not have one, by its table's column names. */
record OptionalHeader(char separator, List<String> columns) {
  /** How far down in a file it may be. */
  static final int MOST_LINES = 32;

  /**
   * A file's header.
   *
   * @param lines how many of the file's first lines are the header and a title above it
   * @param fault null unless it shows that the cells are not in their columns' places
   */
  record Found(int lines, @Nullable String fault) {
    static final Found NONE = new Found(0, null);
  }

  /** A line that could be a whole row is no title, and so nothing after it is at the top. */
  Found in(List<String> top) {
    var rows = new CsvRows(separator);
    List<String> wanted = columns.stream().map(FieldSpelling::plain).toList();
    List<List<String>> above = new ArrayList<>();
    for (String line : top) {
      List<String> cells = cells(rows, line);
      List<String> names =
          cells.stream().filter(it -> !it.isEmpty()).map(FieldSpelling::plain).toList();
      if (isHeader(names, wanted)) {
        return above.stream().allMatch(it -> isTitle(it, names.size()))
            ? new Found(above.size() + 1, isInPlace(cells) ? null : misplaced())
            : Found.NONE;
      }
      above.add(cells);
    }
    return Found.NONE;
  }

  /** Whether these lines would be a title, if a header came after them. */
  boolean mayBeATitle(List<String> lines) {
    var rows = new CsvRows(separator);
    return !lines.stream().allMatch(String::isBlank)
        && lines.stream().allMatch(it -> isTitle(cells(rows, it), columns.size()));
  }

  private static boolean isHeader(List<String> names, List<String> wanted) {
    return names.equals(wanted)
        || (Math.min(Set.copyOf(names).size(), wanted.size()) > 1
            && (wanted.containsAll(names) || names.containsAll(wanted)));
  }

  /**
   * A header may leave columns unnamed, as pandas does its index, and an old file the last ones.
   */
  private boolean isInPlace(List<String> cells) {
    return IntStream.range(0, cells.size())
        .filter(i -> !cells.get(i).isEmpty())
        .allMatch(i ->
            i < columns.size()
                && FieldSpelling.plain(cells.get(i)).equals(FieldSpelling.plain(columns.get(i))));
  }

  private String misplaced() {
    return "this header does not have just the columns %s in that order; a table reads cells by their position, so declare it as the file has them"
        .formatted(String.join(", ", columns));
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
