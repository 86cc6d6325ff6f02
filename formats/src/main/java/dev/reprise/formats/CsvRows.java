package dev.reprise.formats;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.RecordType;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.Records;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts rows into cells. Making a parser costs more than a row does, so one is fed row by row. */
public final class CsvRows {
  private final char separator;
  private final List<@Nullable String> cells = new ArrayList<>();
  private @Nullable Iterator<?> parser;
  private String row = "";
  private int fed;
  private boolean starved;

  public CsvRows(char separator) {
    this.separator = separator;
  }

  /** A row's cells, until the next call. An empty one is null, unless it has quotes. */
  public List<@Nullable String> split(String text) {
    Iterator<?> rows = parser == null ? open() : parser;
    parser = null; // One that throws is not used again.
    // After a quoted cell that has a lone CR, FastCSV passes over a bare LF as that CR's other
    // half.
    row = text + "\r\n";
    fed = 0;
    starved = false;
    try {
      rows.next();
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() instanceof CsvParseException inner ? inner : e;
      throw new BadLine("it is not CSV: " + cause.getMessage());
    }
    if (starved) {
      throw new BadLine("it has a quote that is never closed");
    }
    if (endsEarly(text)) {
      throw new BadLine(
          "it has a line end outside quotes; end rows with LF or CRLF, one a message");
    }
    parser = rows;
    return cells;
  }

  /** Every line end of a single row is in one of its cells. */
  private boolean endsEarly(String text) {
    return (text.indexOf('\r') >= 0 || text.indexOf('\n') >= 0)
        && lineEnds(text) != cells.stream().mapToLong(CsvRows::lineEnds).sum();
  }

  private static long lineEnds(@Nullable String text) {
    return text == null ? 0 : text.chars().filter(c -> c == '\r' || c == '\n').count();
  }

  private Iterator<?> open() {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .skipEmptyLines(false)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .maxBufferSize(2 * Records.MAX_BYTES)
        .build(new Cells(), new Feed())
        .iterator();
  }

  private final class Feed extends Reader {
    @Override
    public int read(char[] into, int offset, int length) {
      int count = Math.min(length, row.length() - fed);
      starved = count == 0;
      row.getChars(fed, fed + count, into, offset);
      fed += count;
      return starved ? -1 : count;
    }

    @Override
    public void close() {}
  }

  private final class Cells extends CsvCallbackHandler<Object> {
    @Override
    protected void beginRecord(long line) {
      cells.clear();
    }

    @Override
    protected void addField(char[] chars, int offset, int length, boolean quoted) {
      cells.add(length == 0 && !quoted ? null : new String(chars, offset, length));
    }

    @Override
    protected void setEmpty() {
      cells.add(null);
    }

    @Override
    protected void setComment(char[] chars, int offset, int length) {}

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return cells.size();
    }

    @Override
    protected Object buildRecord() {
      return cells;
    }

    @Override
    protected void terminate() {}
  }
}
