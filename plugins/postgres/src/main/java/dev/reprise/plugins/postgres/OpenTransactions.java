package dev.reprise.plugins.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** The server's transactions that had written something at one moment. */
record OpenTransactions(Connection connection, String newest) {
  private static final Duration PAUSE = Duration.ofMillis(100);

  static OpenTransactions now(Connection connection) throws SQLException {
    return new OpenTransactions(
        connection, Sql.texts(connection, "SELECT pg_current_xact_id()").getFirst());
  }

  boolean endWithin(Duration patience) throws SQLException, InterruptedException {
    long began = System.nanoTime();
    while (Sql.texts(
            connection, "SELECT 1 WHERE pg_snapshot_xmin(pg_current_snapshot()) > ?::xid8", newest)
        .isEmpty()) {
      if (System.nanoTime() - began > patience.toNanos()) {
        return false;
      }
      Thread.sleep(PAUSE);
    }
    return true;
  }
}
