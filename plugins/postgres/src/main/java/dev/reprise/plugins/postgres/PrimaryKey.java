package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a table's rows are read.
 *
 * @param parameters a row of one {@code ?} for each column, with its type and collation
 */
record PrimaryKey(List<String> columns, String parameters) {
  static PrimaryKey of(Connection connection, PostgresTable table) throws SQLException {
    List<Map.Entry<String, String>> found =
        Sql.query(
            connection,
            """
            SELECT attname, '?::' || format_type(atttypid, atttypmod)
              || coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, '')
            FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
            WHERE conrelid = ?::oid AND contype = 'p' ORDER BY array_position(conkey, attnum)\
            """,
            row -> Map.entry(row.getString(1), row.getString(2)),
            table.oid());
    if (found.isEmpty()) {
      throw new IllegalArgumentException("the table " + table.name() + " needs a primary key");
    }
    return new PrimaryKey(
        found.stream().map(Map.Entry::getKey).toList(),
        found.stream().map(Map.Entry::getValue).collect(joining(", ", "(", ")")));
  }

  String quoted() {
    return columns.stream().map(Sql::quote).collect(joining(", "));
  }

  /** A row's key. {@code names} are those of the row's columns. */
  List<String> in(List<String> names, List<@Nullable String> row) {
    if (!names.containsAll(columns)) {
      throw new IllegalArgumentException("the table's key has changed while its rows were read");
    }
    return columns.stream().map(it -> requireNonNull(row.get(names.indexOf(it)))).toList();
  }

  /** Only the database knows its collations. */
  boolean isAtMost(Connection connection, List<String> key, List<String> bound)
      throws SQLException {
    Object[] both = Stream.concat(key.stream(), bound.stream()).toArray();
    return Sql.query(
            connection,
            "SELECT " + parameters + " <= " + parameters,
            row -> row.getBoolean(1),
            both)
        .getFirst();
  }
}
