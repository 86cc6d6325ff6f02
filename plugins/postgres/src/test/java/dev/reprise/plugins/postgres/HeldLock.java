package dev.reprise.plugins.postgres;

import dev.reprise.fixtures.PostgresServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Keeps a table locked, as a migration would. */
final class HeldLock implements AutoCloseable {
  private final Connection connection;

  HeldLock(PostgresServer server, String table) throws SQLException {
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres?user=postgres");
    connection.setAutoCommit(false);
    Sql.run(connection, "LOCK " + table);
  }

  void awaitWaiters(int count) throws SQLException, InterruptedException {
    while (Sql.texts(connection, "SELECT pid FROM pg_locks WHERE NOT granted").size() != count) {
      Thread.sleep(5);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
