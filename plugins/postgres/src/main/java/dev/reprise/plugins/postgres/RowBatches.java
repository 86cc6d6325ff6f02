package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  /** What another row can cause: a breach of uniqueness or exclusion, or a trigger's objection. */
  private static final Set<String> CLASHES = Set.of("23505", "23P01", "P0001");

  interface Refusal {
    void of(TableRow row, String reason) throws SQLException;
  }

  private final Connection connection;
  private final RowLoader loader;
  private final Refusal refusal;
  private final List<TableRow> held = new ArrayList<>();
  private long heldBytes;

  /** Each key's last deletion in the epoch, until a later row of that key is loaded. */
  private final Map<@Nullable String, TableRow> deletions = new LinkedHashMap<>();

  /** The ids of the rows that follow each of those deletions. */
  private final Map<@Nullable String, Set<String>> outlived = new HashMap<>();

  RowBatches(Connection connection, RowLoader loader, Refusal refusal) throws SQLException {
    this.connection = connection;
    this.loader = loader;
    this.refusal = refusal;
    // A constraint that failed only at the commit would not say which row broke it.
    Sql.run(connection, "SET CONSTRAINTS ALL IMMEDIATE");
  }

  /** Rows stream through, and are held in memory only to find one that is refused. */
  void load(List<List<Sink.Part>> epochs) throws SQLException, IOException {
    int usual = connection.getNetworkTimeout();
    for (int to = 0; to < epochs.size(); ) {
      int from = to;
      long rows = 0;
      for (; to < epochs.size() && rows < ROWS_A_STATEMENT; to++) {
        rows += epochs.get(to).stream().mapToLong(Sink.Part::records).sum();
      }
      connection.setNetworkTimeout(
          Runnable::run,
          usual == 0 ? 0 : Math.clamp(usual + rows * MILLIS_A_ROW, 1, Integer.MAX_VALUE));
      List<List<Sink.Part>> batch = epochs.subList(from, to);
      SQLException refused =
          tryToLoad(receiver -> {
            for (List<Sink.Part> epoch : batch) {
              for (Sink.Part part : epoch) {
                part.readLastRows(receiver);
              }
            }
          });
      if (refused != null) {
        for (List<Sink.Part> epoch : batch) {
          sift(epoch);
        }
      }
    }
    connection.setNetworkTimeout(Runnable::run, usual);
  }

  /** Returns why the database refused some row, and then has loaded none. */
  private @Nullable SQLException tryToLoad(CopyWriter.Rows rows) throws SQLException, IOException {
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
      return e;
    }
  }

  private @Nullable SQLException tryToLoad(List<TableRow> rows) throws SQLException, IOException {
    return tryToLoad(receiver -> {
      for (TableRow row : rows) {
        receiver.accept(row);
      }
    });
  }

  /**
   * Loads one epoch's rows in order, but its deletions last. A deletion that its key outlives is
   * half of an update, which must neither cost the key its row nor spread to others.
   */
  private void sift(List<Sink.Part> parts) throws SQLException, IOException {
    for (Sink.Part part : parts) {
      part.readRows(row -> {
        if (row.change() == TableRow.Change.DELETE) {
          deletions.put(row.key(), row);
          outlived.remove(row.key());
          return;
        }
        if (deletions.containsKey(row.key())) {
          outlived.computeIfAbsent(row.key(), _ -> new HashSet<>()).add(row.id());
        }
        held.add(row);
        heldBytes += heapBytes(row.values());
        if (heldBytes >= MOST_HELD_BYTES) {
          loadHeld();
        }
      });
    }
    loadHeld();
    List<TableRow> lasting =
        deletions.values().stream().filter(it -> !outlived.containsKey(it.key())).toList();
    deletions.clear();
    outlived.clear();
    loadByHalves(lasting);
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
    SQLException refused = tryToLoad(rows);
    if (refused != null && rows.size() > 1) {
      loadByHalves(rows.subList(0, rows.size() / 2));
      loadByHalves(rows.subList(rows.size() / 2, rows.size()));
      return;
    }
    for (TableRow row : rows) {
      if (refused != null && !(CLASHES.contains(refused.getSQLState()) && makeWayAndLoad(row))) {
        refusal.of(row, Sql.reason(refused));
      } else if (outlived.getOrDefault(row.key(), Set.of()).contains(row.id())) {
        outlived.remove(row.key());
        deletions.remove(row.key());
      }
    }
  }

  /** Runs just those of the waiting deletions that the row needs. Returns false if none helps. */
  private boolean makeWayAndLoad(TableRow row) throws SQLException, IOException {
    List<TableRow> waiting = List.copyOf(deletions.values());
    if (waiting.isEmpty() || !wouldLoadAfter(waiting, row)) {
      return false;
    }
    for (int enough = waiting.size(); enough > 0; enough--) {
      for (int tooFew = 0; enough - tooFew > 1; ) {
        int middle = (tooFew + enough) >>> 1;
        if (wouldLoadAfter(waiting.subList(0, middle), row)) {
          enough = middle;
        } else {
          tooFew = middle;
        }
      }
      if (tryToLoad(List.of(waiting.get(enough - 1))) == null && tryToLoad(List.of(row)) == null) {
        return true;
      }
    }
    return false;
  }

  private boolean wouldLoadAfter(List<TableRow> deleted, TableRow row)
      throws SQLException, IOException {
    Sql.run(connection, "SAVEPOINT trial");
    boolean loads = tryToLoad(deleted) == null && tryToLoad(List.of(row)) == null;
    Sql.run(connection, "ROLLBACK TO trial; RELEASE trial");
    return loads;
  }
}
