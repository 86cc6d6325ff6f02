package dev.reprise.history.lines;

import dev.reprise.data.bytes.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Lists the keys of tables that a repair meets. Only a table knows which of those are one row. */
final class MetKeys implements Closeable {
  private final KeyTable table;

  /** Each key of a table, once. */
  private final Spool met;

  private long metKeys;
  private final List<String> tables = new ArrayList<>();

  /** It adds a row to {@code table} for each key. */
  MetKeys(KeyTable table, Spool met) {
    this.met = met;
    this.table = table;
  }

  /** Takes a line of either side. A trial that writes no corrections gives only empty lines. */
  void note(KeySpace space, OutputKey key, Bytes line) throws IOException {
    Bytes text = space.form() == KeySpace.Form.COLUMNS ? OutputKey.bytesOf(line) : null;
    if (text != null) {
      meet(space.table(), key.ofWholeRow(space), text);
    }
  }

  private void meet(String place, OutputKey key, Bytes text) throws IOException {
    KeyTable.Row row = table.select(new OutputKey(key.high(), ~key.low()));
    if (!row.hasValue) {
      row.hasValue = true;
      table.put(row);
      if (!tables.contains(place)) {
        tables.add(place);
      }
      met.out().writeInt(tables.indexOf(place));
      met.out().writeInt(text.length());
      met.out().write(text.array(), text.from(), text.length());
      metKeys++;
    }
  }

  /** Lists, for each of these outputs, every key of the table that it is mapped to. */
  void write(Map<String, String> outputs, Path file) throws IOException {
    met.close();
    try (var in = met.open();
        var out = new CorrectionWriter(file)) {
      for (long i = 0; i < metKeys; i++) {
        String place = tables.get(in.readInt());
        byte[] key = in.readNBytes(in.readInt());
        for (var output : outputs.entrySet()) {
          if (output.getValue().equals(place)) {
            out.key(output.getKey(), key);
          }
        }
      }
      out.commit();
    }
  }

  @Override
  public void close() throws IOException {
    met.close();
  }
}
