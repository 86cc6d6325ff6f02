package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Takes a row that ends with the separator. With {@code ignoring}, it also fills up a row that has
 * too few cells, and passes over any other bad one. What may be several rows is left for the parser
 * to refuse.
 *
 * @param figures how many of the first columns are numbers, dates or times
 */
public record CsvMender(char separator, int columns, int figures, boolean ignoring)
    implements Function<byte[], byte @Nullable []> {
  /** The text of a cell that a row lacked. */
  static final String MISSING = "\0missing";

  /** It has every number, date and time that a cell can give. */
  private static final Pattern FIGURE =
      Pattern.compile(
          "[\\s\"+.-]*(\\p{Nd}[\\P{L}\\p{XDigit}xptz]*|(NaN|Infinity)[\\s\"]*)",
          Pattern.CASE_INSENSITIVE);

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

  @Override
  public byte @Nullable [] apply(byte[] bytes) {
    // With a character for each byte, those that are not UTF-8 reach the parser as they were.
    String row = new String(bytes, ISO_8859_1).replaceAll("\\A\\xEF\\xBB\\xBF|[\r\n]+\\z", "");
    int cells = 1;
    boolean inQuotes = false;
    boolean sound = true;
    boolean valued = false;
    int start = 0;
    for (int at = 0; at < row.length(); at++) {
      char each = row.charAt(at);
      boolean quoted = row.charAt(start) == '"';
      if (quoted && each == '"') {
        inQuotes = !inQuotes;
      } else if (!inQuotes && (each == '\r' || each == '\n')) {
        return bytes;
      } else if (!inQuotes && each == separator) {
        valued = valued || givesValue(cells, row.substring(start, at));
        cells++;
        start = at + 1;
      } else if (!inQuotes && quoted) {
        sound = false;
      }
    }
    sound &= !inQuotes;
    valued = valued || givesValue(cells, row.substring(start));
    if (sound && cells == columns + 1 && row.charAt(row.length() - 1) == separator) {
      return row.substring(0, row.length() - 1).getBytes(ISO_8859_1);
    }
    if (!sound || cells != columns) {
      refuseOtherSeparators(row);
    }
    if (ignoring && sound && cells < columns && (!valued || endsWithinACharacter(row))) {
      return null;
    } else if (ignoring && sound && cells <= columns) {
      return (row + (separator + MISSING).repeat(columns - cells)).getBytes(ISO_8859_1);
    }
    return ignoring && !row.contains("\n") ? null : bytes;
  }

  /** A few columns may fit another separator by chance, so it must then be in the first cell. */
  private void refuseOtherSeparators(String row) {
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

  /** A short line in which no cell does is a title or a comment. The first cell's number is 1. */
  private boolean givesValue(int number, String cell) {
    // A value in UTF-16 or in another form must reach the parser, which stops at it.
    String narrow = cell.replaceAll("[\\x00\\xFE\\xFF]", "");
    String text = new String(narrow.getBytes(ISO_8859_1), UTF_8);
    return number > figures
        || FIGURE.matcher(text).matches()
        || OtherForms.include(text.replace("\"", ""));
  }

  private static boolean endsWithinACharacter(String row) {
    return new String(row.getBytes(ISO_8859_1), UTF_8).matches("[^\uFFFD\n]*\uFFFD");
  }
}
