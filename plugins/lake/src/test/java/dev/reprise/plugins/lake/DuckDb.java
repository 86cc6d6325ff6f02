package dev.reprise.plugins.lake;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;

/** Another implementation of Parquet, to judge ours. It loads no extension. */
final class DuckDb {
  private DuckDb() {}

  /** Runs a statement, and returns its rows, with bars between the columns. */
  static List<String> run(String statement) throws SQLException {
    var settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    List<String> rows = new ArrayList<>();
    try (var database = DriverManager.getConnection("jdbc:duckdb:", settings);
        var query = database.createStatement()) {
      var result = query.execute(statement) ? query.getResultSet() : null;
      while (result != null && result.next()) {
        var row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
