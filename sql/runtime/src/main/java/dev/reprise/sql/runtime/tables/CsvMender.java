package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a row that ends with the separator. With {@code ignoring}, it also fills up a row that has
 * too few cells, and passes over any other bad one. A short line in which no cell has a value is a
 * title or a comment. What may be several rows is left for the parser to refuse.
 *
 * @param parsers for each column, what gives a cell's value, or null if it has none
 */
public record CsvMender(char separator, List<Parser> parsers, boolean ignoring)
    implements Function<byte[], byte @Nullable []> {
  /** Reads a cell as the table reads those of a whole row. */
  @FunctionalInterface
  public interface Parser {
    @Nullable Object parse(String cell);
  }

  /** The text of a cell that a row lacked. */
  static final String MISSING = "\0missing";

  /** A cell's text, or null if its row lacked it. */
  public static @Nullable String cell(String text) {
    // UTF-16 and UTF-32 have a zero byte beside each separator.
    if (text.equals(MISSING)) {
      return null;
    } else if (text.startsWith("\0") && text.endsWith("\0")) {
      throw Misdeclared.encoding();
    }
    return text;
  }

  /** Whether a cell has its column's name, perhaps after another file's byte order mark. */
  public static boolean isName(@Nullable String cell, String column) {
    return cell != null
        && (cell.startsWith("\uFEFF") ? cell.substring(1) : cell).strip().equalsIgnoreCase(column);
  }

  /** Returns true, or else refuses the line. */
  public static boolean requireRow(boolean differsFromHeader) {
    if (!differsFromHeader) {
      throw new IllegalArgumentException(
          "this line repeats the table's header; give each table a file of its own, or pass over"
              + " such lines with 'csv.ignore-parse-errors' = 'true'");
    }
    return true;
  }

  @Override
  public byte @Nullable [] apply(byte[] bytes) {
    // With a character for each byte, those that are not UTF-8 reach the parser as they were.
    String row = new String(bytes, ISO_8859_1).replaceAll("\\A\\xEF\\xBB\\xBF|[\r\n]+\\z", "");
    int columns = parsers.size();
    List<String> found = new ArrayList<>();
    boolean inQuotes = false;
    boolean sound = true;
    int start = 0;
    for (int at = 0; at < row.length(); at++) {
      char each = row.charAt(at);
      boolean quoted = row.charAt(start) == '"';
      if (quoted && each == '"') {
        inQuotes = !inQuotes;
      } else if (!inQuotes && (each == '\r' || each == '\n')) {
        return bytes;
      } else if (!inQuotes && each == separator) {
        found.add(row.substring(start, at));
        start = at + 1;
      } else if (!inQuotes && quoted) {
        sound = false;
      }
    }
    sound &= !inQuotes;
    found.add(row.substring(start));
    int cells = found.size();
    if (sound && cells == columns + 1 && row.charAt(row.length() - 1) == separator) {
      return row.substring(0, row.length() - 1).getBytes(ISO_8859_1);
    }
    if (!sound || cells != columns) {
      refuseOtherSeparators(row);
    }
    if (ignoring && sound && cells < columns && (!hasValue(found) || endsWithinACharacter(row))) {
      return null;
    } else if (ignoring && sound && cells <= columns) {
      return (row + (separator + MISSING).repeat(columns - cells)).getBytes(ISO_8859_1);
    }
    return ignoring && !row.contains("\n") ? null : bytes;
  }

  /** A few columns may fit another separator by chance, so it must then be in the first cell. */
  private void refuseOtherSeparators(String row) {
    int columns = parsers.size();
    String bare = row.replaceAll("\"[^\"]*\"", "");
    for (char other : ",;\t|".toCharArray()) {
      if (other != separator
          && columns > 1
          && bare.chars().filter(it -> it == other).count() == columns - 1
          && (columns > 4 || bare.lastIndexOf(separator, bare.indexOf(other)) < 0)) {
        throw new Misdeclared(
            "the row has another separator than its table; give that 'csv.field-delimiter' = '%s'"
                .formatted(other == '\t' ? "\\t" : other));
      }
    }
  }

  private boolean hasValue(List<String> cells) {
    for (int i = 0; i < cells.size(); i++) {
      String text = new String(cells.get(i).getBytes(ISO_8859_1), UTF_8);
      String bare =
          text.startsWith("\"") ? text.substring(1, text.length() - 1).replace("\"\"", "\"") : text;
      // UTF-16, or a value in another form, must reach the table, which stops at it.
      try {
        if (bare.contains("\0") || parsers.get(i).parse(bare) != null) {
          return true;
        }
      } catch (Misdeclared _) {
        return true;
      }
    }
    return false;
  }

  private static boolean endsWithinACharacter(String row) {
    return new String(row.getBytes(ISO_8859_1), UTF_8).matches("[^\uFFFD\n]*\uFFFD");
  }
}
