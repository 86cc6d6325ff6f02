package dev.reprise.engine.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import dev.reprise.api.Format;
import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.codec.Codec;
import java.io.StringWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a record as a row of CSV. A null is an empty cell, and an empty string is two quotes. */
final class CsvEncoder<T> implements Encoder<T> {
  private final Codec<T> codec;
  private final List<CsvColumn> columns;
  private final @Nullable String[] cells;
  private final ByteWriter encoded = new ByteWriter();
  private final ByteReader in = new ByteReader();
  private final StringWriter text = new StringWriter();
  private final CsvWriter writer;

  CsvEncoder(Format.Csv format, Codec<T> codec) {
    this.codec = codec;
    this.columns = CsvColumn.of(codec);
    this.cells = new String[columns.size()];
    this.writer =
        CsvWriter.builder()
            .fieldSeparator(format.separator())
            .quoteStrategy(QuoteStrategies.EMPTY)
            .lineDelimiter(LineDelimiter.LF)
            .autoFlush(true)
            .build(text);
  }

  String header() {
    for (int i = 0; i < cells.length; i++) {
      cells[i] = columns.get(i).field.jsonName();
    }
    return row();
  }

  @Override
  public void encode(T value, ByteWriter out) {
    encoded.clear();
    codec.write(value, encoded);
    in.reset(encoded.array(), 0, encoded.size());
    for (int i = 0; i < cells.length; i++) {
      cells[i] = columns.get(i).print(in);
    }
    out.write(row().getBytes(UTF_8));
  }

  private String row() {
    StringBuffer row = text.getBuffer();
    row.setLength(0);
    writer.writeRecord(cells);
    // A lone null would be a blank line, which readers pass over.
    return row.length() == 1 ? "\"\"" : row.substring(0, row.length() - 1);
  }
}
