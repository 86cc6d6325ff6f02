package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Loads an epoch that the table would not take whole, and finds the rows that it refuses. Tasks
 * have no order, so a row that others may stand in the way of is tried again after them.
 */
final class RowSieve {
  private static final int MOST_HELD_BYTES = 16 << 20;
  private static final int OBJECT_BYTES = 32;

  /**
   * What other rows can cause: a breach of uniqueness, exclusion or a foreign key, or a trigger's
   * objection.
   */
  private static final Set<String> CLASHES =
      Set.of("23505", "23P01", "23503", "23001", "P0001", RowLoader.SPREADS);

  private final Connection connection;
  private final RowLoader loader;
  private final RowBatches.Refusal refusal;
  private final Spellings.Epoch epoch;
  private final boolean rewinds;
  private final List<TableRow> held = new ArrayList<>();
  private long heldBytes;

  private enum Pass {
    IN_ORDER,
    GIVEN_UP,
    SIFTING
  }

  private Pass pass = Pass.SIFTING;

  /** The deletions that are the last of their keys' rows. */
  private final Map<@Nullable String, TableRow> lasting = new HashMap<>();

  /**
   * Each of the others is half of an update, which must neither cost the key its row nor spread.
   */
  private final Map<@Nullable String, TableRow> outlived = new HashMap<>();

  /** Each key's last row, if it has clashed. */
  private final SequencedMap<@Nullable String, TableRow> waiting = new LinkedHashMap<>();

  RowSieve(
      Connection connection,
      RowLoader loader,
      RowBatches.Refusal refusal,
      Spellings.Epoch epoch,
      boolean rewinds) {
    this.rewinds = rewinds;
    this.connection = connection;
    this.loader = loader;
    this.refusal = refusal;
    this.epoch = epoch;
  }

  void load() throws SQLException, IOException {
    epoch.all().readInto(this::noteDeletion);
    if (replace(List.copyOf(outlived.values()), epoch.last()) || loadInOrder()) {
      return;
    }
    loadAll();
    for (int before = Integer.MAX_VALUE; !waiting.isEmpty() && waiting.size() < before; ) {
      before = waiting.size();
      // A row that clashed with a later one has waited for it.
      loadByHalves(List.copyOf(waiting.sequencedValues().reversed()), true);
      if (waiting.size() == before && !replaceTogether()) {
        for (TableRow row : stillWaiting(false)) {
          makeWayFor(row);
        }
      }
    }
    for (TableRow deletion : stillWaiting(true)) {
      String reason = deleteSparingTheWaiting(deletion);
      if (reason != null) {
        refusal.of(deletion, reason);
      }
    }
    loadByHalves(stillWaiting(false), false);
  }

  private void loadAll() throws IOException {
    epoch.all().readInto(this::hold);
    loadHeld();
  }

  /**
   * Loads all the rows as they came, with those of the outlived deletions that the table allows, or
   * none.
   */
  private boolean loadInOrder() throws SQLException, IOException {
    if (outlived.isEmpty() || !loader.ownsItsRows()) {
      return false;
    }
    Sql.run(connection, "SAVEPOINT trial");
    pass = Pass.IN_ORDER;
    loadAll();
    boolean loaded = pass == Pass.IN_ORDER;
    pass = Pass.SIFTING;
    return endTrial(loaded);
  }

  private boolean loadsInOrder(List<TableRow> rows) throws SQLException, IOException {
    if (tryToLoad(rows, true) == null) {
      return true;
    }
    return rows.size() == 1
        ? isOutlived(rows.getFirst())
        : loadsInOrder(rows.subList(0, rows.size() / 2))
            && loadsInOrder(rows.subList(rows.size() / 2, rows.size()));
  }

  private boolean isOutlived(TableRow row) {
    TableRow end = lasting.get(row.key());
    return deletes(row) && (end == null || !end.id().equals(row.id()));
  }

  static boolean deletes(TableRow row) {
    return row.change() == TableRow.Change.DELETE;
  }

  private List<TableRow> stillWaiting(boolean deletions) {
    return waiting.values().stream().filter(it -> deletes(it) == deletions).toList();
  }

  private void noteDeletion(TableRow row) {
    TableRow earlier = deletes(row) ? lasting.put(row.key(), row) : lasting.remove(row.key());
    if (earlier != null) {
      outlived.put(row.key(), earlier);
    }
  }

  private void hold(TableRow row) throws IOException {
    if (pass == Pass.SIFTING && isOutlived(row)) {
      return;
    }
    held.add(row);
    heldBytes += heapBytes(row.values());
    if (heldBytes >= MOST_HELD_BYTES) {
      loadHeld();
    }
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
      if (pass == Pass.SIFTING) {
        loadByHalves(held, true);
      } else if (pass == Pass.IN_ORDER && !loadsInOrder(held)) {
        pass = Pass.GIVEN_UP;
      }
    } catch (SQLException e) {
      throw new IOException(Sql.reason(e));
    }
    held.clear();
    heldBytes = 0;
  }

  /**
   * A row is refused only if it fails alone, and not because a batch left out a key's earlier
   * values.
   */
  private void loadByHalves(List<TableRow> rows, boolean mayWait) throws SQLException, IOException {
    SQLException refused = tryToLoad(rows, !mayWait);
    if (refused != null && rows.size() > 1) {
      loadByHalves(rows.subList(0, rows.size() / 2), mayWait);
      loadByHalves(rows.subList(rows.size() / 2, rows.size()), mayWait);
      return;
    }
    for (TableRow row : rows) {
      if (refused == null) {
        waiting.remove(row.key());
      } else if (mayWait && row.key() != null && CLASHES.contains(refused.getSQLState())) {
        waiting.putLast(row.key(), row);
      } else if (deletes(row) || !lasting.containsKey(row.key())) {
        waiting.remove(row.key(), row);
        refusal.of(row, Sql.reason(refused));
      }
    }
  }

  /** A rewind has only each key's earlier row, and not the steps by which values were swapped. */
  private boolean replaceTogether() throws SQLException, IOException {
    List<TableRow> rows =
        stillWaiting(false).stream()
            .filter(it -> rewinds || outlived.containsKey(it.key()))
            .toList();
    return replace(
            rows.stream().map(it -> outlived.getOrDefault(it.key(), deletionOf(it))).toList(),
            each(rows))
        && waiting.keySet().removeAll(rows.stream().map(TableRow::key).collect(Collectors.toSet()));
  }

  private TableRow deletionOf(TableRow row) {
    RowSchema schema = loader.fit.schema();
    List<@Nullable Object> key = new ArrayList<>(row.values());
    for (int i = 0; i < key.size(); i++) {
      if (!schema.key().contains(schema.columns().get(i).name())) {
        key.set(i, null);
      }
    }
    return new TableRow(TableRow.Change.DELETE, row.id(), row.key(), key);
  }

  /**
   * Rows that swap unique values can all be deleted and added again, if nothing could tell that
   * from an update.
   */
  private boolean replace(List<TableRow> deleted, CopyWriter.Rows rows)
      throws SQLException, IOException {
    if (deleted.isEmpty() || !loader.ownsItsRows()) {
      return false;
    }
    Sql.run(connection, "SAVEPOINT trial");
    return endTrial(tryToLoad(deleted, true) == null && loader.tryToLoad(rows, true) == null);
  }

  private boolean endTrial(boolean keep) throws SQLException {
    Sql.run(connection, keep ? "RELEASE trial" : "ROLLBACK TO trial; RELEASE trial");
    return keep;
  }

  /** Runs a deletion that may spread, or says why it can't be run. */
  private @Nullable String deleteSparingTheWaiting(TableRow deletion)
      throws SQLException, IOException {
    CopyWriter.Rows spared = each(stillWaiting(false));
    long before = loader.countPresent(spared);
    Sql.run(connection, "SAVEPOINT trial");
    SQLException refused = tryToLoad(List.of(deletion), true);
    if (endTrial(refused == null && loader.countPresent(spared) == before)) {
      waiting.remove(deletion.key());
      return null;
    }
    return refused == null
        ? "deleting it would also delete a row that the epoch can't move away first"
        : Sql.reason(refused);
  }

  /** Loads a row after just those of the waiting deletions that it needs, if any help. */
  private void makeWayFor(TableRow row) throws SQLException, IOException {
    List<TableRow> deletions = stillWaiting(true);
    if (deletions.isEmpty() || !wouldLoadAfter(deletions, List.of(row))) {
      return;
    }
    loadByHalves(List.of(row), true);
    for (int enough = deletions.size(); enough > 0 && waiting.containsKey(row.key()); enough--) {
      for (int tooFew = 0; enough - tooFew > 1; ) {
        int middle = (tooFew + enough) >>> 1;
        if (wouldLoadAfter(deletions.subList(0, middle), List.of(row))) {
          enough = middle;
        } else {
          tooFew = middle;
        }
      }
      if (deleteSparingTheWaiting(deletions.get(enough - 1)) != null) {
        return;
      }
      loadByHalves(List.of(row), true);
    }
  }

  private boolean wouldLoadAfter(List<TableRow> deleted, List<TableRow> rows)
      throws SQLException, IOException {
    Sql.run(connection, "SAVEPOINT trial");
    boolean loads = tryToLoad(deleted, true) == null && tryToLoad(rows, true) == null;
    endTrial(false);
    return loads;
  }

  private @Nullable SQLException tryToLoad(List<TableRow> rows, boolean maySpread)
      throws SQLException, IOException {
    return rows.isEmpty() ? null : loader.tryToLoad(each(rows), maySpread);
  }

  static CopyWriter.Rows each(List<TableRow> rows) {
    return receiver -> {
      for (TableRow row : rows) {
        receiver.accept(row);
      }
    };
  }
}
