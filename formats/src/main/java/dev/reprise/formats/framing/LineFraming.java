package dev.reprise.formats.framing;

import static dev.reprise.formats.TextLines.afterByteOrderMark;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import dev.reprise.formats.TextLines;
import dev.reprise.formats.decoding.UnreadableLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lines of text, or rows of CSV, in whose quotes a line feed ends nothing. Each line feed in quotes
 * adds a blank line, so that records keep their numbers in the file. The header is passed on too,
 * so that it is checked even if no row follows. An {@link OptionalHeader} becomes blank lines.
 */
final class LineFraming implements Framing {
  static final char NO_SEPARATOR = '\n';

  private static final int INCOMPLETE = -1;

  private final char separator;
  private final boolean hasHeader;
  private final BitSet droppedReturns = new BitSet();
  private byte[] header = {};

  /** Where the file's first record starts. */
  private int headerEnd;

  private final @Nullable OptionalHeader optionalHeader;

  /** {@code columns} are the names in a header that files may have, or null. */
  LineFraming(char separator, boolean hasHeader, @Nullable List<String> columns) {
    this.optionalHeader = columns == null ? null : new OptionalHeader(separator, columns);
    this.separator = separator;
    this.hasHeader = hasHeader;
  }

  @Override
  public boolean readHeader(Bytes start, boolean last) {
    byte[] array = start.array();
    for (int from = start.from(); hasHeader && header.length == 0; ) {
      int end = endOfRow(array, from, start.to(), last);
      if (end == INCOMPLETE) {
        return false;
      }
      int text = afterByteOrderMark(array, from, end);
      header = Arrays.copyOfRange(array, text, withoutReturn(array, text, end));
      from = Math.min(end + 1, start.to());
      headerEnd = from - start.from();
      if (from == start.to() && last) {
        break;
      }
    }
    return true;
  }

  @Override
  public byte[] context() {
    return header;
  }

  @Override
  public byte[] droppedReturns() {
    return droppedReturns.toByteArray();
  }

  @Override
  public boolean isLines() {
    return true;
  }

  @Override
  public int cut(Bytes bytes, long offset, boolean last, int limit, ByteWriter lines) {
    byte[] array = bytes.array();
    int from = bytes.from();
    droppedReturns.clear();
    OptionalHeader.Found top =
        offset == 0 && optionalHeader != null
            ? optionalHeader.in(firstLines(bytes, last))
            : OptionalHeader.Found.NONE;
    for (int count = -top.lines(), line = 1; count < limit && from < bytes.to(); count++, line++) {
      int end = endOfRow(array, from, bytes.to(), last);
      if (end == INCOMPLETE) {
        break;
      }
      int textEnd = withoutReturn(array, from, end);
      if (textEnd < end) {
        droppedReturns.set(line);
      }
      if (count == -1 && top.fault() != null) {
        UnreadableLine.write(top.fault(), new Bytes(array, from, textEnd), lines);
      } else if (count < 0) {
        lines.writeByte('\n');
      } else if (header.length > 0
          && textEnd - from >= header.length
          && offset + (from - bytes.from()) >= headerEnd
          && Arrays.equals(
              array, afterByteOrderMark(array, from, textEnd), textEnd, header, 0, header.length)) {
        UnreadableLine.write(
            "it repeats the header; give each table a file of its own",
            new Bytes(array, from, textEnd),
            lines);
      } else if (separator == NO_SEPARATOR) {
        boolean first = offset == 0 && from == bytes.from();
        int text = first ? afterByteOrderMark(array, from, textEnd) : from;
        if (text > from) {
          droppedReturns.set(BYTE_ORDER_MARK_BIT);
        }
        writeText(array, text, textEnd, lines);
      } else {
        TextLines.writeLine(array, from, textEnd, lines);
      }
      for (int at = lineFeed(array, from, end); at < end; at = lineFeed(array, at + 1, end)) {
        lines.writeByte('\n');
        line++;
      }
      from = Math.min(end + 1, bytes.to());
    }
    return from - bytes.from();
  }

  @Override
  public boolean needsNeighbours(Bytes excerpt, long firstLine) {
    if (optionalHeader == null || firstLine > OptionalHeader.MOST_LINES) {
      return false;
    }
    List<String> lines = firstLines(excerpt, true);
    return optionalHeader.in(lines).lines() > 0 ? firstLine > 1 : optionalHeader.mayBeATitle(lines);
  }

  /** A header is sought in the lines that the file has so far, so that no row waits for more. */
  private List<String> firstLines(Bytes start, boolean last) {
    byte[] array = start.array();
    List<String> top = new ArrayList<>();
    int from = afterByteOrderMark(array, start.from(), start.to());
    while (top.size() < OptionalHeader.MOST_LINES && from < start.to()) {
      int end = endOfRow(array, from, start.to(), last);
      if (end == INCOMPLETE) {
        break;
      }
      top.add(new String(array, from, withoutReturn(array, from, end) - from, UTF_8));
      from = end + 1;
    }
    return top;
  }

  /** Only a file starts with a byte order mark. In a message, that character is safe. */
  private static void writeText(byte[] array, int from, int to, ByteWriter lines) {
    if (afterByteOrderMark(array, from, to) > from) {
      MessageLines.writeValue(array, from, to, lines);
    } else {
      TextLines.writeLine(array, from, to, lines);
    }
  }

  /** A quote that is never closed spoils only its own line. */
  private int endOfRow(byte[] array, int from, int to, boolean last) {
    int end = TextLines.find(array, from, to, '\n', separator == NO_SEPARATOR ? '\n' : '"');
    if (end < to && array[end] == '"') {
      end = unquotedLineFeed(array, from, to);
    }
    if (end == INCOMPLETE) {
      int firstFeed = lineFeed(array, from, to);
      return last || (to - from >= Records.MAX_BYTES && firstFeed < to) ? firstFeed : INCOMPLETE;
    }
    return end < to || last ? end : INCOMPLETE;
  }

  /** As to the parser, a quote opens only at the start of a cell, or right after one closes. */
  private int unquotedLineFeed(byte[] array, int from, int to) {
    boolean quoted = false;
    boolean mayOpen = true;
    for (int at = afterByteOrderMark(array, from, to); at < to; at++) {
      if (array[at] == '"' && (quoted || mayOpen)) {
        quoted = !quoted;
        mayOpen = true;
      } else if (array[at] == '\n' && !quoted) {
        return at;
      } else {
        mayOpen = array[at] == separator;
      }
    }
    return quoted ? INCOMPLETE : to;
  }

  private static int withoutReturn(byte[] array, int from, int end) {
    return end > from && array[end - 1] == '\r' ? end - 1 : end;
  }

  private static int lineFeed(byte[] array, int from, int to) {
    return TextLines.find(array, from, to, '\n', '\n');
  }
}
