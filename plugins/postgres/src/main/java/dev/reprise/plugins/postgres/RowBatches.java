package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Row;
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
  private static final int MOST_BYTES = 16 << 20;
  private static final int OBJECT_BYTES = 32;

  /**
   * The classes of error that a row's values can cause: bad data, a constraint, a view's check, a
   * value past a limit, and what a trigger raises.
   */
  private static final Set<String> CAUSED_BY_ROWS = Set.of("22", "23", "44", "54", "P0");

  interface Refusal {
    void of(Row row, String reason) throws SQLException;
  }

  private final Connection connection;
  private final RowLoader loader;
  private final Refusal refusal;
  private final List<Row> rows = new ArrayList<>();
  private long bytes;

  RowBatches(Connection connection, RowLoader loader, Refusal refusal) throws SQLException {
    this.connection = connection;
    this.loader = loader;
    this.refusal = refusal;
    // A constraint that failed only at the commit would not say which row broke it.
    Sql.run(connection, "SET CONSTRAINTS ALL IMMEDIATE");
  }

  /** Returns whether the batch is now full. */
  boolean add(Row row) {
    rows.add(row);
    bytes += heapBytes(row.values());
    return bytes >= MOST_BYTES;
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

  /** Loads the batch, and returns how many rows it had. */
  int flush() throws SQLException {
    int count = rows.size();
    if (count > 0) {
      load(rows);
    }
    rows.clear();
    bytes = 0;
    return count;
  }

  /**
   * Halves a batch that fails. So a row is refused only if it fails alone, after all before it, and
   * not because the batch left out a key's earlier values.
   */
  private void load(List<Row> batch) throws SQLException {
    Sql.run(connection, "SAVEPOINT batch");
    try {
      loader.load(batch);
      Sql.run(connection, "RELEASE batch");
    } catch (SQLException e) {
      if (!CAUSED_BY_ROWS.contains(Sql.errorClass(e))) {
        throw e;
      }
      Sql.run(connection, "ROLLBACK TO batch; RELEASE batch");
      if (batch.size() == 1) {
        refusal.of(batch.getFirst(), Sql.reason(e));
      } else {
        load(batch.subList(0, batch.size() / 2));
        load(batch.subList(batch.size() / 2, batch.size()));
      }
    }
  }
}
