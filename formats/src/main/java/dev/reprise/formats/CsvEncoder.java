package dev.reprise.formats;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.record.Rule;
import java.util.Arrays;
import java.util.List;

/** Writes a record as a row of CSV. A null is an empty cell, and an empty string is two quotes. */
final class CsvEncoder<T> implements Encoder<T> {
  private final Codec<T> codec;
  private final boolean exact;
  private final boolean refusesHalves;
  private final char separator;
  private final List<CsvColumn> columns;
  private final ByteWriter encoded = new ByteWriter();
  private final ByteReader in = new ByteReader();

  CsvEncoder(Format.Csv format, Codec<T> codec, int rules) {
    this.exact = Rule.ENCODING.isIn(rules);
    this.refusesHalves = Rule.WHOLE_CHARACTERS.isIn(rules);
    this.codec = codec;
    this.separator = format.separator();
    this.columns = CsvColumn.of(codec, rules, FieldDefaults.NONE);
  }

  String header() {
    var out = new ByteWriter();
    for (CsvColumn column : columns) {
      int start = out.size();
      Utf8.encode(column.field.jsonName(), out);
      quoteIfNeeded(start, out, false);
      out.writeByte(separator);
    }
    return Utf8.decode(out.array(), 0, out.size() - 1);
  }

  @Override
  public void encode(T value, ByteWriter out) {
    encoded.clear();
    codec.write(value, encoded);
    int row = out.size();
    in.reset(encoded.array(), 0, encoded.size());
    for (CsvColumn column : columns) {
      int start = out.size();
      // A lone null would be a blank line, which readers pass over.
      if (column.print(in, out) || columns.size() == 1) {
        if (exact) {
          makeWellFormed(start, out);
        }
        quoteIfNeeded(start, out, exact && start == row);
      }
      out.writeByte(separator);
    }
    out.size(out.size() - 1);
  }

  private void makeWellFormed(int start, ByteWriter out) {
    Bytes cell = TextLines.wellFormed(new Bytes(out.array(), start, out.size()));
    if (cell.length() != out.size() - start) {
      if (refusesHalves) {
        throw WholeCharacters.refusal("a cell");
      }
      out.size(start);
      out.write(cell.array(), cell.from(), cell.length());
    }
  }

  /** At the start of a row, readers take U+FEFF for a byte order mark. */
  private void quoteIfNeeded(int start, ByteWriter out, boolean first) {
    byte[] array = out.array();
    int end = out.size();
    boolean plain =
        end > start && !(first && TextLines.afterByteOrderMark(array, start, end) > start);
    for (int at = start; at < end; at++) {
      byte next = array[at];
      plain &= next != separator && next != '"' && next != '\n' && next != '\r';
    }
    if (plain) {
      return;
    }
    byte[] cell = Arrays.copyOfRange(array, start, end);
    out.size(start);
    out.writeByte('"');
    for (byte next : cell) {
      if (next == '"') {
        out.writeByte('"');
      }
      out.writeByte(next);
    }
    out.writeByte('"');
  }
}
