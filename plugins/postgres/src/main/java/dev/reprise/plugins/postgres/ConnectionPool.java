package dev.reprise.plugins.postgres;

import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** The connections that all of a node's tasks share for one lookup. */
final class ConnectionPool {
  private static final Map<Object, ConnectionPool> OPEN = new HashMap<>();

  /** A statement that the server kept would keep its parameters' types when a column's changed. */
  private static final Map<String, String> OPTIONS =
      Map.of(
          "stringtype",
          "unspecified",
          "prepareThreshold",
          "0",
          "targetServerType",
          "preferPrimary");

  private static final String SETTINGS =
      "SET timezone = 'UTC'; SET extra_float_digits = 1; SET bytea_output = hex; SET array_nulls ="
          + " on";

  interface Query<T> {
    T on(Connection connection) throws SQLException;
  }

  private final TableUrl url;
  private final Semaphore permits;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
  private final AtomicInteger users = new AtomicInteger();

  private ConnectionPool(TableUrl url, int size) {
    this.url = url;
    permits = new Semaphore(size, true);
  }

  /** The caller must {@link #leave} it. */
  static ConnectionPool join(TableUrl url, int size) {
    synchronized (OPEN) {
      ConnectionPool pool =
          OPEN.computeIfAbsent(url.connectionKey(), _ -> new ConnectionPool(url, size));
      pool.users.incrementAndGet();
      return pool;
    }
  }

  <T> T run(Query<T> query) throws SQLException, InterruptedIOException {
    try {
      permits.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      Connection kept = idle.poll();
      Connection connection = kept != null ? kept : url.connect(OPTIONS, SETTINGS);
      try {
        return query.on(connection);
      } finally {
        // After a restart of the server all are broken, and each would fail a try of its own.
        boolean broken = connection.isClosed();
        Sql.cancelIfLost(connection);
        idle.add(connection);
        if (broken || users.get() == 0) {
          closeIdle();
        }
      }
    } finally {
      permits.release();
    }
  }

  void leave() throws SQLException {
    synchronized (OPEN) {
      if (users.decrementAndGet() > 0) {
        return;
      }
      OPEN.remove(url.connectionKey());
    }
    closeIdle();
  }

  private void closeIdle() throws SQLException {
    for (Connection next; (next = idle.poll()) != null; ) {
      next.close();
    }
  }
}
