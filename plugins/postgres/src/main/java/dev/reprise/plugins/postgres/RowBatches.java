package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Loads rows in batches of a bounded size, and finds those that the database refuses. */
final class RowBatches {
  private static final int ROWS_A_STATEMENT = 1_000_000;
  private static final int MOST_HELD_BYTES = 16 << 20;
  private static final int OBJECT_BYTES = 32;

  /** How much longer the server may be silent for each row of a statement. */
  private static final int MILLIS_A_ROW = 5;

  /**
   * The classes of error that a row's values can cause: bad data, a constraint, a view's check, a
   * value past a limit, and what a trigger raises.
   */
  private static final Set<String> CAUSED_BY_ROWS = Set.of("22", "23", "44", "54", "P0");

  interface Refusal {
    void of(TableRow row, String reason) throws SQLException;
  }

  private final Connection connection;
  private final RowLoader loader;
  private final Refusal refusal;
  private final List<TableRow> held = new ArrayList<>();
  private long heldBytes;

  RowBatches(Connection connection, RowLoader loader, Refusal refusal) throws SQLException {
    this.connection = connection;
    this.loader = loader;
    this.refusal = refusal;
    // A constraint that failed only at the commit would not say which row broke it.
    Sql.run(connection, "SET CONSTRAINTS ALL IMMEDIATE");
  }

  /** Rows stream through, and are held in memory only to find one that is refused. */
  void load(List<Sink.Part> parts) throws SQLException, IOException {
    int usual = connection.getNetworkTimeout();
    for (int to = 0; to < parts.size(); ) {
      int from = to;
      long rows = 0;
      for (; to < parts.size() && rows < ROWS_A_STATEMENT; to++) {
        rows += parts.get(to).records();
      }
      connection.setNetworkTimeout(
          Runnable::run,
          usual == 0 ? 0 : Math.clamp(usual + rows * MILLIS_A_ROW, 1, Integer.MAX_VALUE));
      List<Sink.Part> batch = parts.subList(from, to);
      String reason =
          tryToLoad(receiver -> {
            for (Sink.Part part : batch) {
              part.readLastRows(receiver);
            }
          });
      if (reason != null) {
        sift(batch);
      }
    }
    connection.setNetworkTimeout(Runnable::run, usual);
  }

  /** Returns why the database refused some row, and then has loaded none. */
  private @Nullable String tryToLoad(CopyWriter.Rows rows) throws SQLException, IOException {
    Sql.run(connection, "SAVEPOINT batch");
    try {
      loader.load(rows);
      Sql.run(connection, "RELEASE batch");
      return null;
    } catch (SQLException e) {
      if (!CAUSED_BY_ROWS.contains(Sql.errorClass(e))) {
        throw e;
      }
      Sql.run(connection, "ROLLBACK TO batch; RELEASE batch");
      return Sql.reason(e);
    }
  }

  private void sift(List<Sink.Part> parts) throws IOException {
    for (Sink.Part part : parts) {
      part.readRows(row -> {
        held.add(row);
        heldBytes += heapBytes(row.values());
        if (heldBytes >= MOST_HELD_BYTES) {
          loadHeld();
        }
      });
    }
    loadHeld();
  }

  private static long heapBytes(@Nullable Object value) {
    long total = OBJECT_BYTES;
    if (value instanceof String text) {
      total += text.length();
    } else if (value instanceof byte[] array) {
      total += array.length;
    } else if (value instanceof Number) {
      return total;
    } else if (value instanceof Collection<?> values) {
      for (Object each : values) {
        total += heapBytes(each);
      }
    } else if (value instanceof Map<?, ?> map) {
      total += heapBytes(map.keySet()) + heapBytes(map.values());
    }
    return total;
  }

  private void loadHeld() throws IOException {
    try {
      loadByHalves(held);
    } catch (SQLException e) {
      throw new IOException(Sql.reason(e));
    }
    held.clear();
    heldBytes = 0;
  }

  /**
   * A row is refused only if it fails alone, after all before it, and not because a batch left out
   * a key's earlier values.
   */
  private void loadByHalves(List<TableRow> rows) throws SQLException, IOException {
    String reason =
        tryToLoad(receiver -> {
          for (TableRow row : rows) {
            receiver.accept(row);
          }
        });
    if (reason != null && rows.size() == 1) {
      refusal.of(rows.getFirst(), reason);
    } else if (reason != null && !rows.isEmpty()) {
      loadByHalves(rows.subList(0, rows.size() / 2));
      loadByHalves(rows.subList(rows.size() / 2, rows.size()));
    }
  }
}
