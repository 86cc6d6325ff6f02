package dev.reprise.plugins.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that a pipeline reads. One that its changes lack would be null in each. */
record ExpectedColumns(List<String> names) {
  private static List<String> logged(PostgresTable table) {
    return table.columns().stream()
        .filter(it -> !it.generated())
        .map(PostgresTable.Column::name)
        .toList();
  }

  void check(PostgresTable table) {
    for (String column : names) {
      if (!logged(table).contains(column)) {
        throw new IllegalArgumentException(
            "the changes of %s have no column '%s'; they have %s. Case counts, and generated columns are left out"
                .formatted(table.name(), column, logged(table)));
      }
    }
  }

  /**
   * Gives the expected names to the columns that some changes have under others. Returns why those
   * changes can't be read, or null if they can.
   */
  @Nullable String rename(List<String> inLog, PostgresTable table, Connection connection)
      throws SQLException {
    List<String> all = logged(table);
    for (String column : names.stream().filter(it -> !inLog.contains(it)).toList()) {
      int place = all.indexOf(column);
      if (!keptItsPlace(place, table, connection)) {
        if (!all.containsAll(inLog)) {
          return "the next changes have the columns %s, and nothing shows whether one of those is '%s'. Read them with a version that does not use it, or rename it back"
              .formatted(inLog, column);
        }
      } else if (place < inLog.size()) {
        inLog.set(place, column);
      }
    }
    return null;
  }

  /** Only the dropping of a column moves the later ones. */
  private static boolean keptItsPlace(int place, PostgresTable table, Connection connection)
      throws SQLException {
    return !Sql.query(
            connection,
            "SELECT attisdropped FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND"
                + " attgenerated = '' ORDER BY attnum LIMIT ?::int",
            row -> row.getBoolean(1),
            table.oid(),
            place + 1)
        .contains(true);
  }
}
