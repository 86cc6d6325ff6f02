package dev.reprise.connect.rewind;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.data.json.BadLine;
import dev.reprise.formats.table.StagedRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a table which of its rows each value's key names. */
final class RowNames implements TableDifference.Namer {
  private static final int ROWS_AT_ONCE = 5_000;
  private static final int BYTES_AT_ONCE = 2 << 20;

  private final Sink sink;
  private final StagedRows staged;

  private RowNames(Sink sink, StagedRows staged) {
    this.sink = sink;
    this.staged = staged;
  }

  /** Null if the table holds every key as it is given. */
  static @Nullable RowNames of(Sink sink, StagedRows staged) throws IOException {
    return sink.storedKeys(staged.schema(), List.of()) == null ? null : new RowNames(sink, staged);
  }

  @Override
  public void name(KeyValueFile values, boolean held, Named taker) throws IOException {
    List<KeyValue> batch = new ArrayList<>();
    long[] bytes = {0};
    values.forEach(value -> {
      batch.add(value);
      byte[] row = value.message().value();
      bytes[0] += value.key().remaining() + (row == null ? 0 : row.length);
      if (batch.size() == ROWS_AT_ONCE || bytes[0] > BYTES_AT_ONCE) {
        ask(batch, held, taker);
        bytes[0] = 0;
      }
    });
    ask(batch, held, taker);
  }

  private void ask(List<KeyValue> batch, boolean held, Named taker) throws IOException {
    List<TableRow> rows = new ArrayList<>();
    for (KeyValue value : batch) {
      TableRow row = read(value, held);
      rows.add(
          held ? new TableRow(TableRow.Change.INSERT, row.id(), row.key(), row.values()) : row);
    }
    var names = requireNonNull(sink.storedKeys(staged.schema(), rows));
    for (int i = 0; i < batch.size(); i++) {
      taker.take(batch.get(i), names.get(i));
    }
    batch.clear();
  }

  /** A held row that does not fit the output's columns is named by its key alone. */
  private TableRow read(KeyValue value, boolean held) {
    try {
      return staged.read(value.id(), value.message());
    } catch (BadLine e) {
      if (!held) {
        throw e;
      }
      return staged.read(value.id(), value.deletion().message());
    }
  }
}
