package dev.reprise.connect;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.TableRow;
import dev.reprise.effects.TableClient;
import dev.reprise.formats.Formats;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.manifest.OutputRows;
import java.io.IOException;
import java.util.List;

/** Gives a lookup's questions to a connector as typed values. */
record LookupTable(RowFinder finder, StagedRows questions) implements TableClient.Table {
  static StagedRows rowsOf(Class<?> type) {
    OutputRows rows = Formats.rows(Format.json(), type);
    if (rows == null) {
      throw new IllegalArgumentException(type.getSimpleName() + " has no fields to name columns");
    }
    return new StagedRows(rows);
  }

  @Override
  public List<String> find(byte[] question) throws IOException {
    TableRow row;
    synchronized (questions) {
      row = questions.read("", Message.of(question));
    }
    return finder.find(row.values());
  }

  @Override
  public void close() throws IOException {
    finder.close();
  }
}
