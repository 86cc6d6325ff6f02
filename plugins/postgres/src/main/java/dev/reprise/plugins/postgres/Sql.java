package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs statements, and quotes the names in them. */
final class Sql {
  interface RowMapper<T> {
    T map(ResultSet row) throws SQLException;
  }

  private Sql() {}

  static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String literal(Connection connection, String text) throws SQLException {
    return "'" + connection.unwrap(PGConnection.class).escapeLiteral(text) + "'";
  }

  /** Formats each column's quoted name and its type. */
  static String each(List<PostgresTable.Column> columns, String format, String separator) {
    return columns.stream()
        .map(it -> format.formatted(it.quoted(), it.type()))
        .collect(joining(separator));
  }

  /** Runs statements that have no parameters. */
  static void run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns how many rows it changed. */
  static int update(Connection connection, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return bind(statement, values).executeUpdate();
    }
  }

  /** Of several statements, which are one transaction at least, it gives the last one's rows. */
  static <T> List<T> query(Connection connection, String sql, RowMapper<T> mapper, Object... values)
      throws SQLException {
    if (!connection.getAutoCommit()
        || connection.unwrap(PGConnection.class).getPreferQueryMode() != PreferQueryMode.SIMPLE
        || !sql.contains(";")) {
      return lastRows(connection, sql, mapper, values);
    }
    // In that mode the driver would send each as a transaction of its own.
    connection.setAutoCommit(false);
    try {
      List<T> found = lastRows(connection, sql, mapper, values);
      connection.commit();
      return found;
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  private static <T> List<T> lastRows(
      Connection connection, String sql, RowMapper<T> mapper, Object[] values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, values).execute();
      ResultSet rows = statement.getResultSet();
      while (statement.getMoreResults(Statement.KEEP_CURRENT_RESULT)) {
        rows = statement.getResultSet();
      }
      List<T> found = new ArrayList<>();
      while (rows.next()) {
        found.add(mapper.map(rows));
      }
      return found;
    }
  }

  /** The first column of each row. */
  static List<String> texts(Connection connection, String sql, Object... values)
      throws SQLException {
    return query(connection, sql, row -> row.getString(1), values);
  }

  private static PreparedStatement bind(PreparedStatement statement, Object[] values)
      throws SQLException {
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  /**
   * Cancels the statement of a connection that has timed out or been interrupted. The server does
   * not notice a closed socket while it waits for a lock or a standby, and would keep the session.
   */
  static void cancelIfLost(Connection connection) throws SQLException {
    if (connection.isClosed()) {
      boolean interrupted = Thread.interrupted(); // It would close the request's socket too.
      try {
        ((BaseConnection) connection).getQueryExecutor().sendQueryCancel();
      } finally {
        if (interrupted) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }

  /** The first two characters of a failure's SQLSTATE. */
  static String errorClass(SQLException failure) {
    String state = failure.getSQLState();
    return state == null || state.length() < 2 ? "" : state.substring(0, 2);
  }

  /** The server's words without their details, which quote the whole row. */
  static String reason(SQLException failure) {
    ServerErrorMessage said =
        failure instanceof PSQLException it ? it.getServerErrorMessage() : null;
    return String.valueOf(said == null ? failure.getMessage() : said.getMessage());
  }
}
