package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives one spelling to the keys that the database takes for equal, as it does 1.0 and 1.00. */
final class KeySpellings {
  private static final String TABLE = "pg_temp.reprise_spellings";
  private static final int BATCH_KEYS = 5_000;

  private final Connection connection;
  private final ColumnFit fit;
  private final Set<TableRow> batch = new LinkedHashSet<>();
  private final Map<@Nullable String, String> usual = new HashMap<>();

  KeySpellings(Connection connection, ColumnFit fit) {
    this.connection = connection;
    this.fit = fit;
  }

  /** Asks the database about these parts' keys. */
  void learn(List<Sink.Part> parts) throws SQLException, IOException {
    if (fit.key().isEmpty()) {
      return;
    }
    createTable();
    for (Sink.Part part : parts) {
      part.readRows(this::add);
    }
    flush();
    for (String[] alike :
        Sql.query(
            connection,
            "SELECT array_agg(DISTINCT reprise_key) FROM %s GROUP BY %s HAVING count(DISTINCT reprise_key) > 1"
                .formatted(TABLE, names(fit.key())),
            row -> (String[]) row.getArray(1).getArray())) {
      for (String spelling : alike) {
        usual.put(spelling, alike[0]);
      }
    }
    Sql.run(connection, "DROP TABLE " + TABLE);
  }

  /** As {@link Sink#keyHashes}. */
  List<@Nullable Long> hashes(List<TableRow> keys) throws SQLException, IOException {
    createTable();
    for (TableRow key : keys) {
      add(key);
    }
    flush();
    List<String> parts = new ArrayList<>();
    for (Column column : fit.key()) {
      parts.add(
          "hash_array_extended(ARRAY[%s%s], 0)"
              .formatted(column.quoted(), hasSeveralTexts(column) ? "" : "::text"));
      if (column.typeName().equals("numeric")) {
        parts.add(column.quoted() + " < 0"); // Its own hash leaves the sign out.
      } else if (column.typeName().equals("jsonb")) {
        // So does this one, and brackets too. Equal values differ only as 1 and 1.0 do.
        parts.add("translate(%s::text, '0.', '')".formatted(column.quoted()));
      }
    }
    Map<@Nullable String, Long> found = new HashMap<>();
    Sql.query(
            connection,
            "SELECT reprise_key, hashtextextended(concat_ws(' ', %s) COLLATE \"C\", 0) FROM %s"
                .formatted(String.join(", ", parts), TABLE),
            row -> Map.entry(row.getString(1), row.getLong(2)))
        .forEach(it -> found.put(it.getKey(), it.getValue()));
    Sql.run(connection, "DROP TABLE " + TABLE);
    List<@Nullable Long> hashes = new ArrayList<>();
    keys.forEach(it -> hashes.add(found.get(it.key())));
    return hashes;
  }

  /**
   * Whether equal values may print differently. Others are hashed as texts, since a type's own hash
   * may be missing, or may fold 64 bits into 32.
   */
  private static boolean hasSeveralTexts(Column column) {
    return column.typeName().matches("numeric|float[48]|interval|jsonb|citext");
  }

  private void createTable() throws SQLException {
    Sql.run(
        connection,
        "CREATE TEMP TABLE %s (LIKE %s, reprise_key text)".formatted(TABLE, RowLoader.STAGING));
  }

  /** Whether the row's key has other spellings too. */
  boolean areSeveral(TableRow row) {
    return usual.containsKey(row.key());
  }

  /** The row with the usual spelling as its {@link TableRow#key}, and its own values. */
  TableRow usual(TableRow row) {
    return areSeveral(row)
        ? new TableRow(row.change(), row.id(), usual.get(row.key()), row.values())
        : row;
  }

  private static String names(List<Column> columns) {
    return columns.stream().map(Column::quoted).collect(joining(", "));
  }

  private void add(TableRow row) throws IOException {
    List<@Nullable Object> values =
        Arrays.<@Nullable Object>asList(new @Nullable Object[row.values().size()]);
    fit.schema().key().stream()
        .map(fit.schema()::indexOf)
        .forEach(i -> values.set(i, row.values().get(i)));
    batch.add(new TableRow(TableRow.Change.DELETE, "", row.key(), values));
    if (batch.size() == BATCH_KEYS) {
      flush();
    }
  }

  private void flush() throws IOException {
    try {
      copyByHalves(List.copyOf(batch));
    } catch (SQLException e) {
      throw new IOException(Sql.reason(e));
    }
    batch.clear();
  }

  /** A key that its column can't hold equals no other, and is left out. */
  private void copyByHalves(List<TableRow> keys) throws SQLException, IOException {
    var own = new ColumnFit(fit.schema(), fit.columns().subList(0, fit.schema().columns().size()));
    Sql.run(connection, "SAVEPOINT keys");
    try {
      CopyWriter.copy(
          connection,
          "%s (%s, reprise_key)".formatted(TABLE, names(own.columns())),
          RowSieve.each(keys),
          (row, copy) -> {
            copy.add(row, own);
            copy.add(row.key());
          });
      Sql.run(connection, "RELEASE keys");
    } catch (SQLException e) {
      if (!RowErrors.include(e)) {
        throw e;
      }
      Sql.run(connection, "ROLLBACK TO keys; RELEASE keys");
      if (keys.size() > 1) {
        copyByHalves(keys.subList(0, keys.size() / 2));
        copyByHalves(keys.subList(keys.size() / 2, keys.size()));
      }
    }
  }
}
